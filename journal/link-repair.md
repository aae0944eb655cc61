# Hop-by-hop repair in the link layer

Release 0.2.0 never retransmitted, so 1% loss left a quarter of the video frames decodable. The goals at a 30 ms round
trip are a frame delay at p99 of 40 ms (1% loss), 80 ms (Wi-Fi: 2.5% in bursts of 3, 15 ms of jitter) and 130 ms (10%).
One repair takes 30 ms, so the first goal leaves 10 ms to find a loss, also that of a frame's last datagram.

## Who decides that a datagram is lost

| Option | Outcome |
|---|---|
| The sender, with RACK and a probe timeout as in QUIC | Not built. Its timeout includes the acknowledgement delay, so 10 ms needs an acknowledgement per batch: about 100 more datagrams per second from each client. It also retransmits into a growing queue. |
| The receiver, which sends final results | Chosen. The sender has no loss timer and resolves its buffer in order. A header bit announces a successor, so the receiver finds a lost tail with no extra datagram. |

Repairing whole datagrams under their old counter would need no record ids, but fails when the MTU shrinks and cannot copy
audio alone. Repairing whole records would resend two records per lost datagram. So fragments are repaired.

The replay window and the record ids are gap lists, not bitmaps: a relay link would need 65,536 bits for one second, while a
list is empty without loss and is already the acknowledgement's ranges.

## Each addition alone

Simulated with `LossyLinkTest` for 1,800 s: one camera over one link. Each cell is video p99 / p99.9, audio p99 (ms of added
delay), and wire bytes over plain UDP. "Muted" receivers send only feedback.

| Addition | 1% | Wi-Fi | Wi-Fi, muted | 10% | 10%, muted | Kept |
|---|---|---|---|---|---|---|
| None: retransmission only | 31/37, 30, 1.06 | 78/130, 73, 1.15 | 81/219, 75, 1.15 | 89/126, 70, 1.17 | 96/155, 84, 1.16 | |
| Feedback every 11 ms during a suspicion | the same | 76/132, 73, 1.15 | 79/166, 73, 1.15 | 90/126, 70, 1.17 | 96/151, 86, 1.16 | Yes |
| The tail timeout decays by 1/512, not 1/32 | the same | 80/130, 73, **1.08** | 85/217, 75, 1.08 | the same | the same | Yes |
| A loss report is sent twice | 31/33, 30, 1.06 | 75/127, 72, 1.15 | 80/163, 73, 1.15 | 90/126, 69, 1.17 | 88/127, 70, 1.16 | Yes |
| A second retransmission rides again on the next batch | 31/34, 30, 1.06 | 77/132, 73, 1.16 | 80/180, 74, 1.15 | **66/96**, 70, 1.18 | 93/129, 83, 1.18 | Yes |
| Audio rides again on the next batch | 31/34, **0**, 1.08 | 76/129, 67, 1.17 | 81/200, 68, 1.17 | 92/126, **34**, 1.20 | 96/141, 37, 1.19 | Yes |
| A tail probe 4 ms after a retransmission | the same | 76/134, 72, 1.15 | 85/225, 75, 1.15 | 85/126, 70, 1.17 | 96/141, 84, 1.16 | No gain |
| A tail probe 4 ms after every batch | 31/32, 31, 1.08 | 72/118, 69, 1.16 | 76/192, 72, 1.16 | 78/126, 68, 1.20 | 94/138, 72, 1.19 | No: 85% more sends |
| The five together | 31/33, 0, 1.08 | 79/128, 67, 1.11 | 79/133, 66, 1.11 | 66/93, 34, 1.21 | 66/96, 36, 1.20 | |

Sending every first retransmission twice was the worst idea: the copies used up the repair budget, and frames were lost for
good on Wi-Fi and at 10%. A copy now needs a budget that can still repair everything in flight.

Wi-Fi has the least margin. Its bursts are counted in packets, so a burst that takes a frame's tail also takes the
next audio packets, 20 ms apart, and no copy helps. With three senders (`call-quality.json`) the p99 is 73 ms.
No block code was built. [link-cost.md](link-cost.md) says why lightly lossy links get no redundancy.

## Loss bursts looked like failures

With a fixed silence timeout of 150 ms, a muted Wi-Fi receiver's session was reported down 301 times in 30 minutes (both ends
counted), because three feedback datagrams in a row were lost. Faster feedback during a suspicion gave 265. Doubling the
timeout on a home link with recent loss gives 2 to 4 in 5 minutes. Failover does not wait for it, since a suspicion starts after 60
to 105 ms. The loss of an outage is kept out of that measure, or the next failure would be found later.

Two older faults showed up. Media that started during an unanswered liveness probe restarted its timeout, which added up to
150 ms. And a relay that resumed from a pause was declared up by an echo from before the pause.

## The pacer

Sessions that share the endpoint's pacer take turns in a list. Reserving send times in advance would need no list, but needs
an unbounded deficit, which was a fault of the old pacer: after a flood of priority records, video waited until the whole excess
was paid. The deficit is now 100 ms at most.

## A stream transport

Nothing but the datagram boundary depends on UDP. Over TLS, each datagram gets a length prefix. No counter is then ever missing,
and without a sender timer nothing is retransmitted on top of TCP.
