# Recovering from a stall, and leaving a capped relay

## Problem

After a 2 s stall of a busy host, delivery from 3 s later was 97.2 to 100%, and up to 292 members stayed in another site. A relay with a
capped CPU stopped video for over 1 s. [call-placement.md](call-placement.md) and [bounded-traffic.md](bounded-traffic.md) have the earlier steps.

The method was one trace line per change of a client's relays and limits, and one per 100 ms and relay thread, summed per half second.

## The stall

Measured on two 8-vCPU virtual machines. On the slower one, whose speed also varied by a third between runs, 75 calls keep 6.5 cores busy and the
load generator's four threads 93% busy. 0.2.0 delivers 99.66 and 99.72% there. The changes were not measured one by one, but in groups.

| Cause | Change |
|---|---|
| A backlog of 10 ms for 750 ms made a relay slow, although the backup was in a site 22 ms away. Any later backlog renewed that, so members never returned. Up to 129 had left before the stall. | A backlog counts only between relays of one site. |
| A thread that shed looked idle, took another thread's slots, and shed again for 1.5 s. | A thread that is behind merges with none. |
| One interval without room reset the cutoff's doubling step, and a starved sibling thread counted as no room. | It halves the step, and only the thread's own saturation counts. |
| The cutoff that the backlog had set took 1 to 2 s to rise, on a thread that was 30% busy. | After a stall its first rise admits all. |
| Up to 43 downlinks and 6 uplinks took the stall for a link of 150 to 950 kbps, for 3.5 to 5 s. | No rate samples for 1 s after a late timer or read. |
| Two short outages made a relay slow without a recorded pause, which is a hold-down of 5 to 20 s. | An outage is a pause. |
| A thread that waited for a CPU made its relay full, which sent a call to another site although nothing was late. | It must also be behind. |

| 75 calls on the slower machine | Delivery 3 to 8 s later, % | Runs with displaced members |
|---|---|---|
| Before | 91.98, 92.12, 93.49, 98.04, 99.29 | All, with up to 318 |
| Backlog, merging and step | 98.57, 99.99 | 0 |
| And the cutoff, and no samples after a late read | 99.79, 99.82, 99.84, 99.98, 100, 100 | 1 |
| And none after a late timer | 97.47, 98.63, 99.97, and 100 five times | 2 |
| And full only while behind | 99.77, and 100 five times | 0 |
| And direct copies within a lower bound (2e9c9ff); five of the runs on the other machine | 99.98 to 100 in 12 runs | 0 |

The 99.77% was one uplink that a stalled relay's feedback had limited to 308 kbps, and that took 8 s to rise. It has not recurred, and its cause was not
changed on purpose. Five more runs without the trace, on b8ec9a3, gave 99.99 to 100%. With 90 calls on the other machine, three runs gave 99.86, 99.90 and 100%.

Wrong guess: the read delay alone would show a client its host's stall. While the relays are stalled too, nothing arrives that could be read late,
and 1 to 10 downlinks still got a limit. The timers show it.

What remains is the host. Up to 215 of 370 clients start a fallback, because peers answer while the relays do not. They keep its uplink limit and
search for more, and every readmitted stream sends a keyframe, so the clients' datagrams are up to 25% above normal 2 to 4 s after the stall.

The simulated scenario passes with its churn on five seeds at 30 calls. At 10 calls the churn of 90 doubles a relay's work, beyond the CPU that the
simulation gives it, and 4 of 6 seeds fail.

## The cap

Simulated. `overload-3105` took 1.22 s: 0.31 s to notice, and 0.28 s each for the offer, the members' probes and the detour.

| Change | Result |
|---|---|
| Members do not wait for their probe of a distant standby, and the relay does not wait for an answer from over 150 ms away. It prefers the members' backup, which needs no handshake. | 721 ms, and seed 7312 from 1,150 to 645 ms. But 11 of the 40 seeds from 7300 on failed, with up to 5.5 s. |
| At a cap of 10%, the relay's own backlog made input wait for 200 ms, which counted as a stall, so it never evacuated. A stall is now 200 ms without a read. | 4 of those 11 failed, with up to 1.9 s. |
| Offers began one interval before the evacuation, at 50 times the calls' cost, and reserved the neighbors. The meter now judges the whole saturated period, and needs no second interval. | 1 failed, with 1,058 ms. |
| Members addressed each other at the old relay until its news had crossed the detour. For a second they use the new one, and duplicate on the old path. | All 40 pass: median 556 ms, maximum 929 ms. |

On real processes `overload-3105` then took 820 and 1,162 ms. A capped round lasts up to 300 ms, and its load reached the core one round later, when the
links already looked degraded. Ending the reads after 25 ms gave 809 and 966 ms, and was wrong: sending then took nearly all the quota, and a capped relay that its
clients could not leave delivered 73% of the audio instead of 95%. A load now applies in its own round: 807, 856 and 950 ms (measured).

Forty new seeds, from 7400 on, then all passed: median 517 ms, maximum 964 ms (simulated).

Two faults then remained on real processes (all figures measured, on 8-vCPU virtual machines).

**Seed 7333 stopped one video for 1.2 s.** At a cap of 10% the relay runs one round in 500 ms, so its clients fail over as from a dead one, all at once.
That saturated the load generator's two threads: 74 to 84% of their events were late in that second, and the traced runs were invalid. The lab now plans for twice
the packets in a scenario with a cap. One trace also showed a fault of the client. After a single late answer from the capped relay, the standbys' answers belonged to the
earlier silence, and the client waited 86 ms for a second one. It now leaves a silent primary for any distant standby that is not overdue.

| Seed 7333 | Longest gap, ms |
|---|---|
| Two generator threads | 818, 860, 1,031 |
| The same with a trace, cut to 5 s | 820 to 1,807; 8 of 16 runs over 1,000 |
| Four threads, cut to 5 s, product unchanged | 745 to 801 in 6 runs |
| Four threads and the client's change, whole scenario | 800 to 803 in 12 valid runs; 804 and 890 in 2 invalid ones on the other machine |

Wrong guess: that the missing evacuation caused the gap. The threads explain the difference; these runs do not show the effect of the client's change.

**Seeds 7302, 7305 and 7338 had a verdict on the capped relay that the lab called false.** The verdict was true. The relay's counters showed 1,795 expired and 673 shed
packets 1.5 s after the cap (7302), and 6,190 and 1,248 by its end (7305). Replays hid them from every flow. The lab now reads those two counters every second, and
both checkers accept a rise under a cap as a drop, as the simulator did. Rejected: accepting any verdict on a capped relay, which could not fail; the verdict's own evidence, which would
vouch for itself; and the counters of uncapped relays, for which the lab has independent evidence. Two runs of each seed then had no false blame.

The 40 scenarios from 7300 on were then simulated with `--seed 1`. Three miss P5, by the same amounts with and without the client's change: 7317 (1,216 ms, 4.6 s after the cap),
7329 (1,037 ms) and 7338 (1,101 ms). With the earlier build that showed the two faults, only 7338 does. None was traced.

Left, on real processes:

- Clients return to a relay that is still capped, since it looks healthy once they have left. Most of the longest gaps come 2 to 8 s after the cap, and last the 800 ms for which a receiver
  waits for a repair. One invalid run of seed 7302 had 994 ms.
- Clients whose own thread is saturated during the failover can still miss the second.
- A relay at a cap of 40% that its clients cannot leave delivers 95% of the audio, as before these changes.

Not built: never waiting for an answer. When all relays are capped at once, they would exchange their calls. That can now happen between sites over 150 ms apart.

## Twice the capacity

`hot-relay` failed five seeds of five at its own 200 calls, with 99.4 to 99.7% of the video (simulated); 40 calls on slower relays had passed.
While it shed, the relay was 57% busy, and subtracting the moved calls gave a load of 0, so it offered nothing for 0.8 s at a time. Shed work is
also cheap, so the meter learned a low usual cost, and took the next saturation for a cap: all 200 calls left. The load is now the utilization
times the demand ratio, and intervals with shedding teach no cost. That gave 99.7 to 99.9%, until offers within the site also stopped waiting
for the utilization to return. Now `hot-relay`, `full-site`, `all-overloaded` and `balance` pass seeds 1 to 5 at their own load.

## Moves

| Seed | Cause | Change |
|---|---|---|
| 45167, 99443 | The target had just moved its own members of the call, and had told the standby attachments too. | A moving member discards that request, and a relay refuses a call that is leaving it. |
| 39403 | Only a muted member remembered the last move. | Idle attachments pin a call too. |
| 27225, 17407 | Just after a move over 300 ms, a duplicate took a short path and overtook the packet before it. | Duplicates keep the old path during a move. |

The seeds shift with every change. Each was examined on the commit where it failed; the causes of the last two rows are inferred from the relays in use.
Afterwards 30,442 `directory_faults` seeds, between 1 and 175,000, passed.
