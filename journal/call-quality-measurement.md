# Measuring call quality

## Problem

Release 0.2.0 passed every home-link scenario, yet real codecs decoded a quarter of their frames at 1% loss. The lab
counted packets, not frames, and its only queue was a drop-tail FIFO. The simulator had no rates at all, and the
client's unit tests had a third link model.

## One link emulator

`emulation::Link` has no clock and does no I/O.

| Option | Result |
|---|---|
| Return the arrival time when a packet enters, as the old models did | Cannot express a fair queue, where a departure depends on later arrivals |
| Hold every packet until it departs | A second copy and a timer per datagram, in emulators that already use 8 cores on the reference workload. Not built. |
| An output callback: at once for a FIFO and a policer, at departure for a fair queue | Chosen. The price is that a rate change does not move packets already in a FIFO. |

The token bucket starts full, so a packet on an idle link no longer waits for its own serialization (0.5 ms at
20 Mbps). Delays measured before and after this change differ by that much.

A wrong guess: the first test expected every backlogged flow of a fair queue to wait at most the 200 ms limit. The
limit is shared, so the flow that fills it first waited 326 ms.

## The first keyframe

The initial calls used to start between two keyframes. With a keyframe interval of 600 s nothing would ever be
decodable. A full keyframe from all 1,000 senders within 33 ms would be a burst that no real load has. The first frame
is now marked as a keyframe and has the size of any other.

## Release 0.2.0

Measured on 8 vCPUs with the new lab built on a1859a6, seed 1, one valid run each.

`call-quality.json`:

| Case | Decodable video, Mbps | Audio delivered | Audio delay p99, ms |
|---|---|---|---|
| 1% loss at the receiver | 0.004 | 99.05% | 10 |
| Wi-Fi at the receiver | 0 | 97.46% | 37 |
| Wi-Fi at both ends | 0.0002 | 95.03% | 48 |
| 10% loss at the receiver | 0 | 89.97% | 27 |
| Uplink falls to 0.6 Mbps, and returns | 0.44, then 1.49; longest freeze 2,353 ms | | 62 |
| 1.2 Mbps with a 6,000-byte bucket | 0.19; 5% of frames on time | | |
| 1.2 Mbps policer | 0 | | |

Frame delay at p99 is infinite in the first four rows. Downlinks carry 1.07 times the delivered bytes, and 1.17 at 10%
loss. The freeze count is about 1 per minute and passes two of its checks, because the picture freezes once and never
recovers: that metric means nothing without the video rate beside it.

`reference-lossy.json` with 50 calls instead of 200: 98.5% of packets, 33% of frames decodable, 12.4 freezes per
minute, first frame after 10.6 s at p99. After the relay failure the worst gap is 287 ms and 31% of frames are
decodable.

## Scenarios on simulated time

Rate control needs many runs, and a real-time run needs an idle machine.

| Option | Result |
|---|---|
| Translate a scenario into the seed simulator's plan | Needs second copies of target selection, churn, faults, NATs and drop sampling |
| Put clock, sockets, threads and nodes behind interfaces, and run the lab itself | Chosen: about 400 lines, and every key works in both |

With 48 participants on nearly the same product, simulated time gave 97.51%, 94.93% and 89.82% of audio for the rows
above, 5.3% against 5.2% of frames behind the bucket, and 0.442 against 0.443 Mbps on the slow uplink. It took 4.5 s on
one core for 68 s. The relay's CPU model is a constant cost per datagram, so it shows whether placement and shedding
converge, not what a core carries.

`make test` runs the fault scenarios this way, with every check. On real processes a busy machine makes the emulators
late, so there a late run is judged only by its violation counts.
