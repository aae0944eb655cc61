# Shedding by scheduling

This replaces the controller of [overload-controller.md](overload-controller.md). The weights and limits there remain.

## Problem

The controller measured a capacity in one saturated period and computed a cutoff from it. A stall measures a capacity near
zero, so streams stayed shed afterwards, and a split of threads had to reset it. It could not serve a link, whose capacity
changes unseen. With the CPU at a quarter of the demand it lost 9 and 26% of the audio, with gaps of 3 and 7 s (simulated), because
2,000 copies per round are 4 ms only on a whole processor.

## Decision

`RankScheduler` serves low ranks first, and a missed deadline sets the cutoff. The capacity is never estimated. A wrong guess
upwards harms only the ranks that it admits.

| Option | Result |
|---|---|
| Always serve by rank | Not built. A wave of keyframes that is 140 ms of work takes 470 ms to drain at 70% load. In arrival order nobody waits over 140 ms, and by rank the last stream waits all 470 and is shed. So ranks apply only once a packet has waited for 200 ms. The price is a first cutoff that is too low, for some 300 ms. |
| Every missed deadline lowers the cutoff | Not built. After a pause the lowest rank misses too. Time in which nothing was served does not count. |
| Reset the doubling step whenever the queue is long | Under a CPU quota the queue is long every 100 ms, and streams were still shed after 5 s (model). |
| Wait 500 ms after every miss | It only spares keyframes after a failed attempt to admit streams, so a first miss waits 100 ms. In the model, every stream is back 0.9 s after a pause. |
| Hold packets for 20 ms from their forwarding, as before | Not built. Enqueueing is cheap and the send comes later, so the round's budget would limit nothing. |
| No hold, or a 12 ms tick that the simulator did not model | 49% of the video instead of 63% (simulated, `all-overloaded`, 9 calls, speed 0.06). Deadlines on a 20 ms grid give 60%. |

The copies per round are now the previous round's, scaled by 25 ms over the sockets' wait. In the simulated case above no audio is
lost, and its longest gap is under 50 ms.

Notices used to get a fixed share of the work, and so covered only some shed packets. They are now merged per stream for 50 ms,
which covers all packets with 20 records per second.

## Results

Measured with `listcast-bench trial --duration 5`, three alternated runs on one core of a machine with a load average of 30.

| Load | Measure | Controller | Scheduler |
|---|---|---|---|
| 100 calls | Delivered packets per second | 283, 368, 268 thousand | 318, 398, 324 thousand |
| | Audio p99, ms | 77, 112, 44 | 47, 40, 47 |
| | p99 of all packets, ms | 237, 237, 145 | 105, 42, 90 |
| 35 calls | Cores used | 0.53, 0.48, 0.50 | 0.48, 0.55, 0.48 |

## Relay links

The session's window and pacer decide what a link takes, and its queue is the signal. Feeding the session "while its queue is young" was
not built: an empty queue is young, and would take the whole backlog. It gets twice the bytes that it sent in the last 10 ms.
All figures are simulated.

- **Serving a burst in arrival order cut too deep, again and again.** With constant streams at 0.95 of the rate, the pacer's limit ended, a
  queue built up, and 11 of 20 streams stopped for 0.9 s in every 3 s. Links now always serve by rank, and 3 or 4 streams take the shortage.
- **Weights rose for 8 s after a track began**, so all streams crossed the cutoff together once. The average now covers only the track's age.
- **The shed packets made the healthy sender "lossy".** They are now a `congestion` verdict on the link.
- **Routing around a queue is unstable.** `shared-links.json`, its remote calls during the 15 s of the fault, seed 1:

| A link is slow, and bypassed | Changes of slowness | Offered over the rate | Audio | Keyframe requests |
|---|---|---|---|---|
| From 60 ms of queue | 164 | 4.1 | 99.61% | 541 |
| If that lasts 800 ms | 90 | 2.0 | 99.63% | 631 |
| If the neighbor is backlogged, or the round trip is steady without loss | 0 | 1.03 | 99.96% | 222 |

In seed 5 the congestion's loss still made links avoided, with 2.9 times the rate on the detour. A link that sheds more than it loses is no longer avoided, and
one with a long queue is not suspect. Six seeds then offer 1.01 to 1.06 times the rate, and deliver 99.89 to 99.96% of the audio. The price is that a
congested link does not use a detour that has room.

That rule shed a small call's video behind a delay that rose steadily, which looks like a queue. Counting a round trip that did not fall within 300 ms
as slow did not help, and offered 1.1 to 1.6 times the rate. A link under 2 Mbit/s cannot congest its detour, so it is bypassed from 60 ms as before.
