# Where a relay's time goes

Measured with `bench/peer/profile_relays.py`, one run per column, in percent of the relays' CPU time. No relay uses a disk. The reference workload has 1,000 participants on six relays, on loopback.

| | Reference, 0.5.0 | Reference, 65585013 | Reference, 8d87d825 with its profile | veth with offload, 65585013 |
|---|---|---|---|---|
| Host | Zen 3, quiet | Zen 3, quiet | Zen 3, disturbed | Zen 5, busy |
| Receivers' stack, which only loopback charges to the relay | 24.9 | 27.2 | 26.4 | |
| The relay's receive stack (NAPI) | | | | 25.3 |
| Kernel send | 18.6 | 18.8 | 20.5 | 24.4 |
| Kernel receive | 7.9 | 8.7 | 8.9 | 13.9 |
| AES-GCM | 13.0 | 14.5 | 13.3 | 8.5 |
| Own code | 29.1 | 23.1 | 21.5 | 19.5 |
| Copies | 2.4 | 3.6 | 2.6 | 3.1 |
| Sleep and wakeup | 2.3 | 2.4 | 4.3 | 4.2 |
| Other kernel, page faults | 1.7 | 1.8 | 2.5 | 1.2 |
| **CPU time per participant and second** | 4.35 ms | 3.73 ms | 4.05 ms | 2.12 ms |
| **The limit with UDP sockets and this cipher** | | 2.58 ms | 2.80 ms | 1.53 ms |

The first two times are from runs without the profiler. The limit is the sum of the first five rows, so it is a relay with no code of its own, and the relay is within 1.45 times of it.

## Waiting

| Quiet host, 65585013 | |
|---|---|
| The ten forwarding threads of the reference workload | 29 to 59% busy, with 4,400 wakeups per second in all. They sleep until their next tick. |
| Waiting for a CPU | 0.21 cores, beside 4.25 of running |
| A packet's added delay | 9.1 to 9.2 ms at p99, and 19 to 21 ms at most. One profiled run had 131 ms. Behind veth, on the busy host, the median is 5.5 ms and p99 9.0. |
| The same without holds | 2.7 ms at p99, and 17 ms at most, for 2.9 times the CPU time |

So the slowest 1% are slow because of the hold. They are the first packets of their batches, which wait up to 8 ms and then for their turn in a round. The maximum is the same without holds, so it comes from the host or a burst.

## What stands in the way

The kernel and the cipher are 69 to 72%. The own code is flat: no function exceeds 1%, and the largest ones are prefetches and first accesses.

| Lever | Gain | Result |
|---|---|---|
| A profile for the compiler | 0.6 to 1.7% on Zen 5, measured | [In the default build](relay-cache-misses.md) |
| AES-GCM with VAES on Zen 3 | About 7%, from the profile and a microbenchmark | [An experiment](aead-backend.md); Debian 12 has no such library |
| At most two threads per relay | None: 267 against 267, measured once | |
| Transit packets without a second copy | 0.3%, computed | Not built. The 11% of transit are its additional datagrams. |
| Reassembly in the final buffer | 0.2%, computed | Not built |
| Transit sends in every second round | 1%, computed | Not built. The egress relay would lose that part of its hold. |
| Deleting `SendQueue` | None | Clients, the directory, relay links and paced downlinks need it. |
| Fewer acknowledgements and feedback frames | At most 2%, computed | Not built. They already share datagrams with media, and failure detection depends on their rate. |
| Connected sockets | At most 1.8%, the route lookup's share | Not built. [No gain](kernel-interface.md) was measured before. |

A larger step needs fewer trips through the kernel, as with AF_XDP, which cannot be measured without a physical interface.

## The reference workload at the end

Shortened runs alternated with release 0.5.0:

| Run | Relays | Participants per core | Added delay at p99, ms | Worst gap at a relay's failure, ms | Largest relay's memory at the end, MiB |
|---|---|---|---|---|---|
| A quiet host, 12 s without the failure | Commit `65585013` | 242, 268, 267 | 9.1 to 9.2 | | 107 to 114 |
| | Release 0.5.0 | 209, 229, 230 | 9.2 to 9.6 | | 80 to 85 |
| A disturbed host, 13 s with it | This version | 274, 287\*, 139\* | 9.2, 9.6, 64 | 280, 290, 3,312 | 103, 106, 209 |
| | Release 0.5.0 | 184\*, 183\*, 231\* | 12.1, 12.3, 11.2 | 551, 482, 321 | 142, 160, 129 |

\* Invalid, because the load generator was late: by 66 ms in the worst run, and by 3 to 4 ms in the others. These runs give no ratio. The first quiet run of each was profiled.

On that disturbed host the whole scenario passed every check, with 247 participants per core, 9.96 ms, a gap of 218 ms and 116 MiB.

Two more sets of three alternated runs used each version's `make build` and its own lab:

| Host | Commit | This version | Release 0.5.0 |
|---|---|---|---|
| Overloaded; every run invalid, with added delays of 18 to 296 ms. Only ours followed a WebRTC scenario. | `e04269e6` | 142, 161, 179 | 198, 205, 180 |
| Quiet | `eddc4eba` | 267, 271, 258 | 244, 243, 234 (invalid) |

The quiet ratio is 1.10. Whether this version suffers more from withheld CPU time was not traced.
