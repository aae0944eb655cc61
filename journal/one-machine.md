# Fitting 600 relays and 200,000 clients on one machine

`full-scale.json` collapsed on 32 vCPUs, even with `--reduced`. Figures are measured on virtual machines, one
run each unless a range is given. "Quarter" is 160 relays, 50,000 clients and 375 joins per second on 8 vCPUs.
Current results are in [docs/scale.md](../docs/scale.md#one-machine).

## Was a change lost?

The guess was that the saved-change check had failed because the final state was unreadable. That does happen,
and is now reported as such. But two collapsed quarter runs of 0.1.0 read every call and still lacked 121 and
113 members. Each was missing from a *later* version of the same call instance, so nothing had been rolled back.
The generator was up to 25 s behind and dropped about 90% of its input, and in the second run the directory
counted 152 expiries of members that it had not heard for 60 s. The check is right to fail when a running
member expires, and such a run is invalid anyway. The expiries were not matched member by member, and the
history of the first failure no longer exists.

## Budget

| Unit | Cost |
|---|---|
| Waking a process on an idle vCPU | 10 µs for the sender, and more for the sleeper |
| One datagram of an idle client, in the generator | 12 to 20 µs, mostly cache misses and the kernel |
| An attachment's handshake, both ends | 175 to 270 µs |
| A join: six handshakes and about 90 datagrams | 3.4 ms in the generator, 2.7 ms in the directory, 2 ms in relays |
| Memory of a client, its history included | 52 KiB |

| Source at full size | Client datagrams/s | Cores now |
|---|---|---|
| 600,000 attachments every 10 s; 600,000 directory polls every 15 s; idle links; monitor | 200,000 | About 8 (estimated) |
| 100 canary calls on relays too idle to batch | 230,000 | About 10 (estimated) |
| **Steady state** | 430,000 | **18** |
| With 1,500 joins and 500 leaves per second | 520,000 | 24 |
| With the site's loss as well | 655,000 | 26 |
| During the site's return | 600,000 | 26 |

The aim of a steady state under 10 cores is missed. What is left is one kernel send per datagram and one wakeup
per canary packet. Holding packets at low load would save the wakeups, at the cost of the 1 ms delay goal.

## Full-size runs

Each row adds to the previous one, and also includes other work on [relays](scale.md) and the
[directory](directory-load.md). Lateness is p99, generator and proxy.

| Version | CPUs: generator, proxy, nodes | Lateness, ms | Result |
|---|---|---|---|
| Bounded relay control traffic | Shared | Far over | Collapses in the join burst. 18 generator threads get 9 cores while up to a fifth of the machine is idle. |
| Pinned emulators, jemalloc | 16, 3, 13 | Far over | Collapses at the loss, to 1.3 million datagrams/s. Up to 20% steal. |
| Time slices, premapped memory, cheaper failover without tracks, relays at nice +12 | 16, 3, 13 | 1.0, 5.9 | Fails at the return: gap 4.2 s |
| Relays at nice +4, allowed on the generator's CPUs | 16, 3, 13 to 29 | 47, 1.3 | Gap 6.5 s |
| Relays at nice +4 on their own CPUs | 14, 3, 15 | 1.1, 1.6 | Valid; gap 1.3 s at the return |
| Return spread over 30 s, nice +3 | 14, 3, 15 | 2.6, 3.0 | Every check passes. 8% steal. |
| The same with the default four workers | 14, 3, 15 | 1.0, 12 | One more relay core and 50% more proxy datagrams; gap 1.4 s. So relays keep one worker. |
| One worker; calls with media also return later. Three runs. | 14, 3, 15 | 0.7 to 0.9, 0.6 to 0.8 | Valid, and every check passes. At most 2% steal. |

## The lab

- **Time slices.** A handshake occupies a thread for hundreds of microseconds, and delayed every datagram behind
  it. Participants without media now get 200 µs for datagrams and 200 µs for timers per tick. With premapped memory,
  the late share during the initial joins fell from 12-29% to 0.5%, though on a quieter host.
- **Memory.** The first touch of a page faults in the host too. glibc's huge page option made lateness worse
  (2-5% to 4-15% late while joining) and saved nothing. jemalloc without huge pages changed nothing; with them the
  generator's steady state fell from 1.95 to 1.8 cores at a quarter. Premapping at first only added to the memory,
  because jemalloc does not split a free block for an allocation under 1/64 of its size.
- **Scheduling.** Pinning the emulators, `SCHED_BATCH`, one CPU per relay, and two CPUs for all relays each
  changed relay CPU by at most 20% and the emulators' hardly at all. Pinning matters only near saturation.
  With equal priority, the relays then starved the directory, and its requests rose from 14,000 to 58,000 per second.
- **Reference calls** gain little. With 250 participants, in three alternated pairs, the generator went from
  2.46-2.53 to 2.28-2.35 cores, and neither lateness nor relay CPU changed.

## Members without tracks

A trace of 2,000 members counted their datagrams. A member of the lost site sent 40 to dead relays, made four
handshakes within 2 s, and told every peer of each change of standbys. Any member's message makes its whole call
check, so this all fell into about 9 s.

| Change | Gain |
|---|---|
| A silent relay is retried at the idle interval; new standbys are announced after 10 s | 173 to 150 datagrams per member of the site and minute; an unaffected member has 65 |
| Standbys are replaced after 10 to 20 s while one relay works | Not measured alone. libsodium had 18% of the machine at the peak. |
| A failed relay is retried every 30 s, and a replacement does not become the primary at once | Changes of primary in the 7 s after the return: 10,100 to 112 |

The price is that such a member can depend on one announced relay for up to 50 s. If that fails too, it tells the
directory at once. Publishing a track ends every delay. Attaching to only one relay would have saved far more, but the
scenario would then no longer hold 600,000 attachments.

HMAC was expected to be a quarter of a handshake, and moved from libsodium to OpenSSL for the SHA extensions. It went
only from 0.83-1.32 to 0.61-0.66 µs, which a benchmark of whole handshakes cannot resolve. OpenSSL's X25519 was
slower than libsodium's (50 against 40 µs).

## What still fails

- The machine is 80% busy at the peak, so a host that withholds CPU time makes the run invalid.
- The quarter scale no longer collapses on 8 vCPUs, but is invalid at 7.4 ms.
- `--reduced` keeps 600 relays and every canary call, and needs 13 cores. On 8 it collapses.
- A direct fallback of 176 participants is 3.9 ms late on 8 vCPUs, with the four threads that the generator may use.
  On 32 it is 0.4 ms late.
- Members without tracks move back 15 to 60 s after a restart, which is after the scenario ends. That load was not
  measured on one machine.
