# Moving calls by load

## Problem

The call hash alone chose the relay. One relay delivered 20% of its video while its siblings were idle.

## Options

| Option | Result |
|---|---|
| Clients choose by published load | Not built. They would all choose the same relay at once, and split calls. |
| The directory assigns relays | Not built. Balancing would stop with the directory, and load it during failures. |
| A relay offers whole calls to one neighbor, which accepts by its current load | **Chosen.** Stale reports cost only a refusal. |

Later members learn of a move from the relay that the hash selects, in their first status. If that relay restarts it forgets
the move, and the call is split over two relays, which costs one more hop and no packet.

## What failed

All figures are simulated. The first two items are from the model in `load_ledger_test.cc`, with 15% of noise.

- **Offering at 1.1 times the mean chased the noise:** 108 to 158 moves of 140 calls in two minutes, and a busiest relay of up to
  1.29 times the mean. With 1.12, an imbalance that lasts 1.2 s and a larger required gain, it is at most 25 moves and 1.2.
- **A reservation counted twice** once the utilization showed the call, so siblings looked full and up to 5% of the load left a
  site that had room. Reservations now fade.
- **Utilization stops at 100%.** A relay at twice its capacity took its calls for half their size, moved 10% per round and
  overfilled its siblings. A relay that sheds now reports its offered over its admitted work.
- **A flood made one small call look like the whole load**, so no neighbor took it. Invalid datagrams now count as work.

Five seeds each, with relays at a fifth of their speed. Every sender starts with a keyframe at the same moment.

| Case | Utilization only | With the demand |
|---|---|---|
| 40 calls on one relay, about twice its capacity: video from 3 s on | 99.96, 98.56, 100, 100, 100% | 99.31, 100, 100, 100, 100% |
| 48 calls on two relays, about 120%: packets from 5 s on | 99.89, 100, 100, 99.59, 100% | 100% on each |

In the seed that misses, the keyframes and repairs of the moved calls overload all three siblings for about a second.

## Results

| Case | Result |
|---|---|
| `balance.json`, five seeds (simulated) | The busiest relay has 1.05 to 1.11 times the mean. No packet is lost and no keyframe requested. |
| 40 or 80 calls of 12 that hash to one of three relays, which share three cores (measured, one run each) | All audio and video arrive from 3 s on. The 960 clients settle at 360, 300 and 300, and the first relay's count never rises. |
| 1,400 participants with four calls of 12 whose frames are simultaneous, then a relay failure (simulated, one seed, no CPU limit) | The worst gap is 184 ms, with no later loss. |
| The same with 400 participants on eight cores beside compile jobs (measured, but both runs are invalid: the generator was late) | Added delay at p99 is 29 ms against 21 ms for 0.2.0, and the worst gap 314 ms against 246 ms. It needs a quiet machine. |
