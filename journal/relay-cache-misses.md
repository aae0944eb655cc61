# Huge pages, compiler options and small changes to the relay

After [the packet log](packet-log.md) the relay's own code was still a third of its time, in a flat profile of cache misses, failed store forwarding and mispredicted
branches. All figures are speedups of the process, measured with `bench/peer/compare_relays.py` on a busy Emerald Rapids virtual machine, as medians of two or three rounds.
Differences below 1.5% are noise.

| Change | veth with offload | Loopback | Kept |
|---|---|---|---|
| The whole heap in huge pages, by glibc tunables | 1.043 | 1.036 | No: 3 MB more for every relay, idle ones too, and one arena for all threads |
| `MADV_COLLAPSE` of ranges that are seven eighths resident, once per second under load | 1.024 | | Yes: no more resident memory |
| Timer positions outside the sessions, selection of log entries without branches, and no initialization of unused branches, together | 1.015 | | Yes |
| Nonces written in place | 1.002 | | Yes |
| Prefetches into L2 instead of L1 | 1.002 | 0.997 | No |
| For a new payload: no prefetch; `prefetchw`; `rep movsb` | 0.988; 0.995; 0.968 | | No |
| 128 datagrams per `recvmmsg` and 64 runs per stage | 1.000 | 0.993 | No |
| LTO of the data path | 1.000 | | No |
| PGO and LTO | 1.05 | 1.035 | In `make build` and `make package` |

The table's profile came from a run behind veth. It needed a separate target, which users would not run, so the build now trains by itself: `bench/training` runs three relays and 132 clients on simulated
time for a second, which needs no network and gives every build the same profile. Paired on Zen 5, four rounds each, that gains 1.006 on loopback and 1.017 behind veth. The own code's share stays at 21%: what the compiler
inlines were waits for memory.

A relay that never starts to hold packets, on a host that is over 84% busy, runs one round per 8 ms and used 10 to 16% less CPU in such pairs. That spoiled several
comparisons, until the load per relay was raised. As a policy it was not tried: a round of 8 ms plus its own duration exceeds the delay limit. Two ticks instead of three gave 291 and 283
participants per core of the reference workload against 289 and 287, and a p99 of 9.8 ms against 9.2.

## What is left

| Profile | Kernel | Own code | AES-GCM | C library |
|---|---|---|---|---|
| veth with offload, Emerald Rapids | 56%, of which 20 in NAPI | 28% | 12% | 4% |
| `reference.json`, Zen 3 | 61% | 20% | 15% | 4% |

No own function exceeds 2.5%. On Zen 3, IPsec-MB 1.3 does not use VAES, so a later version of it is the largest single lever there.
