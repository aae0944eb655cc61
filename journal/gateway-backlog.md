# A gateway's backlog made its overload worse

**Problem.** One trial in six with 96 browsers lost 27% of its packets, on a core that usually carried 102. The benchmark now prints the delivery per 250 ms and the gateway's drop reasons, and
`--stall-ms` stops the gateway. Every collapse was the video scheduler's `overload`, after a backlog that began with the start of the media or a slow second of the host.

## Causes

1. **The first cut had no relation to the excess.** `RankScheduler` serves low ranks first once a packet has waited 400 ms, and cuts at the rank that then misses the deadline. The low ranks' backlog takes
   the whole service meanwhile, so that is about the middle. In the scheduler's model, 5% too much load shed 26 of 50 browsers. On real processes, 162 browsers got everything for 2.5 s, then 48%, then 26%.
2. **A queued packet cost more than a direct one.** It took a list node and two tree lookups per receiver, and the queue served all receivers a few packets at a time. A backlog thus lowered the capacity that should drain it.
3. **Shedding saved little.** Receivers got their ranks in the order of their first video, so every call kept a few, and all senders and passes remained. Audio no longer shared the video's sends. With 180 browsers the thread was 96% busy
   and delivered 120,000 packets per second, against 159,000 with 138.
4. **The browsers' socket held 110 ms of a full core's input.** A longer stall overflowed it, which added NACKs, retransmissions and keyframes. Its read delay never reached the scheduler.

## Design

| Cause | Change |
|---|---|
| 1 | The scheduler counts what each receiver's layer is offered. After three intervals of 100 ms in which the backlog has not shrunk, it keeps the lowest ranks that sum to 90% of the share that it has served in the best of them. A shrinking backlog sheds nothing, however long it is, up to 900 ms. |
| 2 | Each receiver has its own queue, and a turn delivers up to 48 of its packets, which leave in a few large batches. |
| 3 | Ranks follow the order of the joins. While video is shed, calls are held for 16 ms instead of 6. |
| 4 | The buffer is 16 MiB instead of 4. |

| Browsers that are limited at some time, of 50 (simulated, four videos each) | Load 1.05 | 1.2 | 1.4 |
|---|---|---|---|
| Before | 26 | 32 | 37 |
| Bound of `OverloadShedsInProportionFromItsStart`, which now passes | 10 | 20 | 30 |

## What failed

- **No scheduler at all.** I expected longer rounds to batch enough. With 180 browsers the socket overflowed for good, 41% were lost, audio too, and p99 was 950 ms.
- **The mean of the three intervals.** On a busy host they served 12,385, 3,344 and 3,936 packets, and 97 of 162 browsers lost their video for a second. The best interval shows the capacity, and a cut that is too small repeats 300 ms later.
- Intervals in which the socket's own backlog is read do not count. After a stall they look like an overload, because more arrives and less is served.
- The readmission repeated its probe of four layers before the first had shown its cost, and delayed audio by 130 ms at six times the capacity. It now waits.
