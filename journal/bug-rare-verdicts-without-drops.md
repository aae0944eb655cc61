# P7: 21 of about 23,000 seeds had a verdict that the check rejects (partly open)

**Found by** the simulator's seeds from 6,000,000 at `9affd80`, and seeds 1012 and 3009037. Each was traced with every link sample, expiry, drop and queue.

| Verdict and seed | Cause | Fix | Test |
|---|---|---|---|
| `loss` of a relay link (6005441) | A relay paused for 1 s. The first datagram that it then read settled two gaps, whose datagrams were 200 ms late and waited in its socket. | Gaps settle by arrival time, not by read time. | `ReorderedDatagramThatWaitsInTheSocketIsNotLost` |
| `loss` of a downlink, 20 s late (1012) | A meter detects its relay's pause from the time between its samples, which says nothing for an idle session. | The relay's own stall discards that session's pending gaps. | `GapOfAnIdleSessionInAPauseIsNoLoss`, `sim.seed_1012` |
| `slow` (6009193) | The clients' thread sampled just before one round and just after the next, so no client's round trip bounded the host's delay. | The previous round's samples count too. | `ClientSampleThatMissesARoundStillBoundsTheHostsDelay` |
| `congestion` of a free relay link (6003652) | Four records were replayed with under 1 ms of their lifetime left, and expired before the flush. | A replay has at least 10 ms. | `sim.seed_6003652` |

Each test fails without its fix.

**Cost.** A host's delay is named 0.5 s later while the relay has clients. A spare session that wakes within 2 s of its relay's stall is not measured for about 1 s.

## Open

| Verdict and seeds | What happened |
|---|---|
| `congestion` of a downlink: 15, and 3009037 | That downlink was full: its own queue reached 200 to 1,000 ms, in 13 of the 16 over 500 ms. The relay dropped video for it, but the link dropped nothing of that relay. |
| The same (6022432) | The downlink had no queue. The client had asked for 178 kbps after loss from two other relays, and two records expired. |
| `unreachable` uplink (6006673) | Its queue held the client's datagrams for 0.95 s, so it was silent for over 1 s. |
| `loss` of a downlink (6011269) | Three datagrams stayed missing at a client during reordering. Why was not found, and the seed no longer fails. |

In the first row the verdict names the hop that costs the receiver its video, so leaving it out would hide real loss (P6). The check rejects it because it also wants a drop or a fault in the
client's *uplink*. It is [unchanged](bug-verdicts-beside-queues.md#the-wider-check-is-undone).

## A verdict 20 s after the last drop (seed 14017374 at `70b5cf48`)

A relay link had a `loss` verdict for 3 datagrams, 20.1 s after its last drop. A trace of the link's samples showed 78 gaps, of which 75 settled within 5 s and 3 only after 10 s.
A link's counters are the sum of its sessions, and a session's gaps settle only with its next datagram, which an idle data session sends when it closes. Two faults followed:

- `GapLog` abandons a gap after eight samples. When an abandoned gap settled after all, it looked like a new one, and got the current date.
- `LossWindow` put settled loss into its newest bucket whatever its date, so the window kept it for 12 s from then.

Settled gaps are now taken from the abandoned ones first, and loss goes into a bucket that leaves the window within 15 s of the drop. Putting all loss into the bucket of its
drop was rejected without a trial: the newest second would never show loss, and link avoidance reads short sums. `LossLeavesTheWindowWithin15SecondsHoweverLateItSettles` fails without the fix.

## A reordered datagram dated the drops of an old partition (seed 16010165)

A downlink had a `loss` verdict for 2 datagrams, 20.1 s after their drop. A trace of the meter's samples showed the cause. The relay had sent the two into a partition, and nothing more for 8 s.
The client's next report missed three datagrams, of which the third was only reordered. Gaps are dated by the earliest time at which the last can have been sent, so three gaps got the
current date, and kept it when the third was filled.

A range of gaps now keeps the date of each smaller number of gaps, and takes it when gaps are filled. No loss is discarded, so P6 is unaffected. One range per sample of send times was rejected
without a trial: it would split the periods of ordinary loss, and fill the log that abandons gaps. `sim.seed_16010165` fails without the fix.

## A delayed packet after a NAT rebinding (gateway seeds 31801 and 31039)

A gateway discards what comes from a new address until an ICE check proves it, and then restarted the arrival log with the *next packet*. That was a packet from the old address, delayed by 294 ms in one seed
and read late by a paused gateway in the other, so the discarded ones became a gap again.

| Option | Assessment |
|---|---|
| Restart whenever the route of a packet changes | A reordered packet from the *new* address opens the same gap. |
| Count nothing for 500 ms | The gap opens with the next packet, which a paused or muted browser sends later. |
| **Count a gap only if the packet before it arrived 500 ms or more after the new route** | Covers both. It ignores half a second of loss per new route, and a connection's first routes cost nothing. |

`DelayedPacketAfterARestartOpensNoGap` and both seeds fail without the fix.

## A lost correction (gateway seed 205642)

A downlink only reordered, and its *uplink* lost 40%. The browser reported a packet as missing, and the feedback that reported its arrival was lost. Feedback has a counter, so the gateway now notices that,
and forgets the packets that the lost feedback could have corrected: those of the previous feedback, and older ones as far as this link has been seen to reorder.
Forgetting all 500 ms of open gaps was rejected by arithmetic: with 10% loss in both directions it hides two thirds of the loss. This rule hides a ninth
(`LostFeedbackMakesNoReorderedPacketLostAndHidesLittleLoss`).

Seed 205109 looked like an unreported gap (P4), and was the lab's fault. A browser got one packet of a stream, changed its gateway, and got the second sequence number of the same SSRC there.
The format counts a change of the receiver's connection as a report, and the lab had inferred that change from the SSRC.

## The end of a delay on a browser's downlink (gateway seeds 1012093, 406444 and 1012937)

When 280 ms of added delay ended, over 200 packets overtook the delayed ones. `ArrivalLog`, which the lab's browser shares with the gateway, kept only 200, so it never reported their arrival.
It now keeps 1,000, and splits the feedback. In seed 1012937 the packets overtook the last flight of DTLS, and the browser had no keys for them, as a real one has none.
A packet that was sent before the connection's first feedback now counts only if it has arrived.

Seed 406341 (P4) had a gap of 242 packets with contiguous RTP numbers, after a gateway's pause. `StreamRewriter` took the jump of the timestamps for a restart; `LossStaysVisibleWhenTheDelayChangesBySeconds` covers the fix.

Seed 2001608 (P4, invalid deliveries) was the simulator's fault. After two NAT rebindings, a new connection had an address of the old one, which repeated its last flight. The simulated DTLS took the keys from it without any check.
