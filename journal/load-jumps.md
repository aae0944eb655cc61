# A load that jumps

## Threads

A saturated thread gave half of its slots away per report, and its first report came up to 100 ms late. A thread now reports as soon as its backlog has grown by 8 ms. Its CPU time over
the span of the arrivals that it has handled is the number of threads that it needs. Above 1.5 it shares its slots with that many, at 75% each, and they hold packets from their start.
Spreading to every CPU was rejected: merging takes seconds, and threads never end.

Measured on a 32-vCPU EPYC virtual machine: 920 participants start at once on an idle relay with four cores. The first 2 s, in two alternated rounds:

| Relay | Loss | p99 |
|---|---|---|
| 0.5.0 | 38.7%, 16.3% | 438, 258 ms |
| The new send path, halving only | 31.4%, 0.24% | 333, 205 ms |
| And the split by demand | 0.003%, 0.004% | 160, 218 ms |

The delay of the first backlog remains. With 1,840 participants on eight cores the generator fell 12 to 52 ms behind, and every variant lost over half, so that is not measured.

Splitting at 88% and merging at 72%, instead of 75% and 60%, gave 292 and 290 participants per core of the reference workload, against 289 and 287. One percent does not pay for the lost
room for keyframes, so the thresholds stay. The guess had been 20%.

## Threads that exchange slots

A trace of that jump on Zen 3 showed two more faults. A burst enters the video queue at one instant, so the queue's delay grows by a second per second, and the measured demand is 16. Once all threads were in use, that number still
set their loads, so they moved slots in nearly every report, with both locked. The demand now only decides how many threads to start. And after a second, the first pass for huge pages coincided with a stall of about 300 ms; page faults wait for
such a pass, so it now ends after 10 ms of CPU time.

The jump is not solved. On a disturbed Zen 3 host, on which 920 participants need 80% of the four cores, three alternated rounds gave:

| Relay | Loss | p99, ms | The generator's lateness at p99, ms |
|---|---|---|---|
| 0.5.0 | 52, 44, 32% | 554, 457, 356 | 6.7, 5.2, 0.6 |
| With both changes | 0.06, 32, 16% | 227, 623, 293 | 2.2, 13.7, 6.2 |

Before them, one run on a quiet host lost 16% with a p99 of 452 ms. Neither change was measured by itself, and these runs do not show a gain from them. The first report that shows the jump comes after 20 ms, when the oldest packet is
already 40 ms late, and the threads have little spare time to work that off.

## Memory

Starting threads by demand raised the largest relay of the reference workload from 83 to 114 MiB, without its failure. With at most two threads it had 69 MiB. A thread that has merged again keeps its malloc arena, and kept up to 8,192
payloads of each size.

| Three runs each, on a disturbed host | MiB |
|---|---|
| At most 1,024 pooled payloads of a size | 75, 88, 114 |
| And two malloc arenas for all threads | 78, 73, 78 |

## One of six relays fails at 80%

These are the first attempts. [nearly-full-site.md](nearly-full-site.md) has the solution.

`scenarios/relays/failure-at-80-percent.json` has one site, so its five other relays need 96% each. A relay accepts calls only up to 85%, so one that the failover has overloaded cannot pass any on, and
sheds video. Audio resumes within 0.25 s.

| Run | Worst gap of a video |
|---|---|
| Real processes, 1,500 participants, relays at about 80%, one run | 1.06 s |
| Simulated at a fifth of the speed and 65%, five seeds | 0.18 to 0.38 s |
| The same at 79%, six seeds | 3.5 to 4.5 s |
| With a last resort: accept a full relay's calls up to 97%, four seeds | 1.6 to 3.6 s |
| With all video readmitted once calls have moved, six seeds | 1.4 to 4.5 s |
| With both, four seeds | 0.8 to 2.8 s |

Neither change was kept. The first fails `NothingMovesWhenEveryRelayIsOverloaded`, with 13 moves instead of 10. The second shortened the worst gap of `full-site.json` in five of twelve seeds and
lengthened it in one, and made `hot-relay.json` exceed 1 s. A simulated relay has a fixed cost per datagram, whereas a real one batches more as it fills, so the simulation is the harder case.

**Correction.** The simulated gaps of 3.5 to 4.5 s after a failure at 80% load came from a run that ended 5 s after the fault. With the original 10 s, which is restored, one video stops for 9.4 s and has not returned when the run ends.
