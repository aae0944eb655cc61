# 37 of 15,000 seeds had a verdict that P7's check rejects

**Found by** the simulator's seeds from 3,000,000, at commit `6603554`. Each was traced with every link sample and every drop printed.
Seeds from 4,000,000 are later finds, on the first fixes.

| Verdict and seeds | Cause | Fix | Test |
|---|---|---|---|
| `congestion` of a free downlink: 6 (3001317) | The client's own video queues in its uplink. Its feedback is late, the relay's window closes, and video expires. | The session compares the queue delays of both directions at each drop. The verdict names the direction that caused most drops. | `VideoThatWaitsForQueuedFeedbackIsCongestionOfTheUplink` |
| The same: 7 of about 1,400 (4000436), only under the stricter check | Video expired while a spare session was down, or one that failed between two samples. | The session counts those drops apart. | `VideoForAnIdleClientWhoseUplinkIsDownIsNoCongestion` |
| `slow`: most of 15 (1240620) | A site's only relay took a bottleneck towards the other sites for its own host. | A host adds at most the shortest round trip of its clients. Gateways do not count, since one may share the host. | `RelayWhoseClientsSeeNoDelayIsNotSlow` |
| `slow` (3000889, 3007883) | After a repeated handshake the first RTT is an estimate that is up to 250 ms too high, on all links to a site that returns. | The delay is at most that of the latest measurement. | `RttEstimatesOfRepeatedHandshakesAreNoDelay` |
| `unreachable` downlink (3002562, 3013466) | The client's probe waited in its uplink, and so did its reports that no answer came. | A report is as old as its queue delay. | `SilenceReportsFromAnUplinksQueueAreNoOutageOfTheDownlink` |
| `unreachable` relay link (4002525) | At 340 ms, the recovery from one timeout spans two samples. | The silence must exceed one retry and two round trips. | `DistantNeighborGetsTheTimeOfOneRetry` |
| `loss` (3002046) | Datagrams were overtaken by over 500 ms, and had all arrived at the next sample. | Only those that are still missing count. | `SettledGapThatIsFilledBeforeTheSampleIsNoLoss` |
| `loss`, 20 s late (3006388) | A gap from a relay's pause opened in the second sample after it. | Gaps are discarded until datagrams have arrived in two samples. | `GapThatOpensInTheSecondSampleAfterAPauseIsNoLoss` |
| The same (3012228) | A gap that settles late keeps its date, but only home links checked that. | All links do. | `GapThatSettlesLateProlongsNoVerdictOnARelayLink` |
| The same (4006683) | A probe's last datagrams were lost, and a failover opened the gap 10 s later. | A gap after a pause that misses no record is dated before the pause. Asking for no new record at all left that seed failing. | `GapThatAKeepaliveOpensIsDatedAtThePreviousDatagram` |

**The check was wrong** for the other 11 `congestion` seeds (and 1240346). Those that were traced had a full downlink of 0.2 or 1 Mbps, and the relay did drop video for it.
Rate control had kept the link itself from dropping, or the link had dropped only other peers' datagrams. A home link's `congestion` now needs a drop, a fault or a queue of 45 ms
**in its own direction**; before, anything in either direction sufficed. That found the second row. A downlink's drop may be from any relay, because a client
carries its rate to the next one (4003144). A queue of 0.9 s also justifies `unreachable` in its direction (3009037, whose downlink delivered nothing of that relay for 1.2 s).

Each test fails without its fix. Afterwards, none of 10,000 fresh seeds from 5,000,000 failed P7's check.

An independent tester once saw `congestion` outlast a downlink's loss by 18 s. That run was not repeated. In 4003144 the client kept asking for 150 kbps after the loss had ended,
so the relay still dropped video 1.6 s later, and a verdict is listed until 14 s after its last drop.

**Rejected.**

- No verdict for video that waits for feedback: the receiver does lose it.
- Keeping the window open while only the inbound delay rises would save that video too, but changes the data path of every session. It was not tried.
- A baseline per client for `slow`: a client that attaches during the delay would have it in its baseline. The whole round trip needs none.
- A second loss window per client broke the limit of `MemoryStaysFlatUnderChurnWhileEveryFlowIsLossy` (32.9 of 32 MiB). One decaying sum replaces it, and an unused window is gone.
  That test's counters claimed more lost datagrams than expected ones, which no feedback frame can, and now count both.

**Cost.** About 64 bytes per session, and a few instructions per datagram; not measured. A relay whose separate peer interface delays packets without dropping any is no longer `slow`
while it has nearby clients. Loss in about the first second after a relay's pause is not counted. A 0.4.0 relay still names the downlink.

## The wider check is undone

An independent tester reviewed it, and refused the queues as sufficient evidence on a downlink: one keyframe causes 45 ms, and a queue is no silence. A downlink's `congestion` now has to pass both the
earlier check and the new one, and a queue no longer justifies `unreachable`. So the figures above overstate the fix. `congestion` of a full downlink that drops nothing stays open, with seed 3009037.
Asking for a drop in the downlink's own direction also failed seed 172, which the earlier check accepts.
