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

## Placement kept by the members

The first relay remembered each move for 12 hours, which is state per call that outlives the call. Calls that left their site never
returned, and one shedding thread of a relay at 12% sent calls 92 ms away.

| Question | Options | Choice |
|---|---|---|
| How does a joiner learn of a move? | Follow any peer's primary in its site: that makes failovers permanent, and cannot tell a moved member from one that lives in the other site. | Locators name the relay that the member was moved away from. |
| Who returns a call? | The client, on its standby's status: all calls return at once. The accepting relay, from the offer: it cannot tell guests from its own site's members of the call. | The member tells the relay its site, and the relay offers only the guests. |
| Who keeps the minute without a move? | The client alone would ignore requests, and the relay would offer the same calls again. | The member tells the relay, which keeps it with the attachment. |

With the [rank scheduler](rank-scheduler.md), a capped relay serves audio so well that its clients no longer leave it. `slow-relay` then
had video gaps of 8 s (simulated): one call was larger than the capped relay, so by that measure it fitted no neighbor. A relay now
compares its work with its own usual cost, and offers calls at that cost. The gap is 410 to 480 ms in five seeds. It also needs to be behind
on video, or every busy test machine would evacuate its relays. The evacuated relay looks idle, so it refuses calls for a minute.

## A stall is not load

After a whole machine stalled for 2 s, 144 of 450 participants were in other sites 10 s later, and stayed (measured). Traces showed four causes.

| Cause | Change |
|---|---|
| A starved relay is full with little work, which is the sign of a CPU cap, and its backlog then shows twice its capacity. Its neighbor had drained its own backlog 300 ms sooner, and accepted. | Input that waited for 200 ms is a stall: no offer and no acceptance for 3.2 s. A quota's period is 100 ms, so a capped relay still evacuates. With 2 s, one seed offered calls at 2.04 s, for the keyframes of readmitted streams. |
| The usual cost was an average over 20 s. A relay that had become slower, but still had room, evacuated at its next burst. | The average is over 1 s. |
| The backlog made the relay busy, if only for 400 ms, and clients that had failed over avoided it for a minute. | A recovering relay does not become busy, and only 4 s of being busy keep a client in another site. |
| The backlog made clients judge the relay slow, which holds it down for 5 to 10 s after the last symptom. | Symptoms that end within 3 s of a pause count as an outage, so a detour ends in 1 to 2 s. |

Not built: returning the calls early. A capped relay without calls looks healthy, so they would move every few seconds.

**The simulated `host-stall.json` fails without a stall.** It gives each relay a CPU for 1.33 times its own earlier load, for good. With 10 calls,
the churn of 90 doubles a relay's work, and then its site really is full. With a pause of 1 ms, 8 of 10 seeds displaced members. CI therefore
runs it with `--no-churn`.

| Displaced members 10 s after the stall | Before | After |
|---|---|---|
| Simulated, `--no-churn`, 10 calls: seeds of 10 with any | 7 | 1, which fails alike with a pause of 1 ms: keyframes make its smallest relay slow |
| The same with 20 calls | not run | 0 |

Starvation that leaves input waiting for under 200 ms cannot be told from a cap in the second that P5 allows, and can still move calls.

On real processes with 20 calls, beside a load average of 50 to 110 on 32 cores, the relays offered no call in two traced runs. Still 16 and 39 members
were displaced, by their own verdicts of a slow relay. In three later runs, with less competing load, none was displaced 10 s after the stall; in two of them
about 50 were at the end, when the load generator was late again. It needs a quiet machine.

At first only the excess over 90% left the site. A site's only relay then stopped video for 3.6 and 1.4 s (`overload-3105` and `-3219`,
simulated), because the demand is capped at twice the capacity and each further round waits for the previous one. Offering every call gives 1.2 and 0.7 s.
The first still misses 1 s: the offer and the members' attachment each take round trips of 280 ms.
