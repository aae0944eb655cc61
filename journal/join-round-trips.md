# A join's round trips

**Goal:** a median of 150 ms in simulated time, from 241. **Missed:** on the scenario below it fell from 200 to 160 ms, and the p99 from 487 to 374.

## Method

`scenarios/scale/generate.py webrtc --sites 5 --relays-per-site 2 --gateways 10 --calls 240 --audio-calls 20` has the counted round trips of [the earlier figure](where-the-time-goes.md), 96 ms.
That figure's own command was not recorded, and release 0.6.0 takes 208 ms here (510 joins before the fault, four seeds). For a larger sample, the runs below have only 8 muted calls, no fault,
and the steady churn for 150 s: 1,384 joins with seeds 1 to 4.

## The timeline

A round trip on a home link takes 8.5 ms (60%) or 24.5 ms. A majority answers a European replica in 18 to 22 ms, and an American one in 84 to 90. A join has no timer in it: every wait is a round trip.

| Step | Round trips | ms | Counted in the 96 ms |
|---|---|---|---|
| TCP, the upgrade, and a `join` that gets `redirect` | 3 on the home link, for half of the joins | 0, 26 or 74 | No |
| TCP, the upgrade, and `join` until `joined` | 3 on the home link | 26 or 74 | Yes |
| A poll, unless the proposer was [heard in the last second](shared-directory-sessions.md) | 1 to the proposer | 0 to 100 | No |
| The request | 1 to the proposer | 0.5 to 100 | No |
| Prepare | 1 from the proposer to its majority | 18 to 90 | No |
| Accept, and the disks' sync | The same | 20 to 92 | Yes, from the joiner's site |
| The offer, ICE and DTLS | They follow the join | 50 on average | No, and no part of the join |

The proposer was the first replica in the call's hashed order. So two fifths of the European joins crossed the Atlantic up to four times, and spent 250 to 380 ms at the directory instead of 40.

## Options

| The join's proposer | Median, ms | Mean | p90 | p99 | At the directory, mean: Frankfurt; Virginia |
|---|---|---|---|---|---|
| The call's first, as before | 200 | 211 | 355 | 487 | 109; 162 |
| The nearest of the three that the member watches | 174 | 174 | 279 | 398 | 56; 176 |
| **The one of those with the least estimated time** | 160 | 165 | 279 | 374 | 53; 154 |
| The same of all five | 158 | 158 | 259 | 343 | 44; 147 |

The estimate is the poll, the request, and two round trips to the replica's own majority, which it reports to joiners. The nearest replica was the first guess, and made American joins slower:
London with its near majority beats Virginia's own replica. All five need a third more datagrams from the gateways, and a proposer that the other members do not watch.

Only a gateway's joins choose. An SDK client knows no round trip before its handshakes, and all other requests keep the call's order, so that they do not compete. A node of release 0.6.0 reports nothing, and counts by its distance.

| Other traffic | Before: median; p99, ms | After |
|---|---|---|
| The single seeds' medians | 191, 208, 208, 197 | 138, 183, 174, 152 |
| 1,188 initial joins in 2.2 s, where a call's proposers compete; four seeds | 216; 1,088 | 174; 918 |
| 20 sites, 60 gateways and 15 joins per second; four seeds | 251; 619 | 206; 489 |
| Real processes on a busy machine, 265 joins, one run each, both invalid by the lateness rule | 247; 577 | 196; 465 |
| Chromium's `Room.connect` at each gateway of such a run in turn, without a home link; 149 and 193 joins | 291 | 185 |

**Cost.** Replicas in well-connected sites propose more joins, up to three fifths instead of one fifth. Simultaneous joins from several sites can compete: the 140 initial joins of the small runs had 374 ms at p90 instead of 319, and 569 at p99 instead of 408.

## What stands in the way

Just under half of the joins now take less than 150 ms. The median is the next group: an American on a fast link, with 26 ms at home and 132 through London, all of it round trips and the sync.

| Option | Assessment |
|---|---|
| No redirect | A median of 126 ms, measured with pages that refuse it, which [scatters the calls](gateway-placement.md). The page would have to learn the call's gateway in the lobby, through a new request. |
| The join in the upgrade request | One round trip less per connection, so about 150 ms (arithmetic). It changes the protocol, and a page that races gateways would send its join to all. |
| Keep the accept's promise for a later join | One round trip less for all but a call's first join. It stays [rejected](directory-consensus.md#join-latency-with-a-dead-replica), and a join's prepare now also confirms the kick ledger. |
| No poll | A join in an outage would be unknown instead of refused. A near proposer makes it cheap. |

**Tests.** Both of `DistantReplicaTest` fail without the choice, and the second also without the replica's report.

`scenario.stability.network-dip` depends on any shift of timing. On one commit it failed 2 of 20 seeds with this change (1 and 15), and 2 without it (15 and 18): seed 1 recovered after 11 s instead of 6.
Later changes to the gateway's holds made seed 1 pass again. That is no repair of its [slow recovery](bug-links-stay-saturated.md#still-open).
