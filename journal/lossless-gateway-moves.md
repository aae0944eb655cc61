# Moving a browser between gateways without loss

## Problem

A drain or a return closed one connection before the next carried media. Every flow lost 2 to 9 packets, and every video waited for a keyframe. Halving a site must lose none.

A lossless move has to solve three things. A relay delivers a member's packets to one session. The new connection has a new decoder, which needs a keyframe. And the
two connections have no common order.

## Options

| Design | Assessment |
|---|---|
| The old gateway stops and records its positions; the new one requests the rest from the senders' histories | Not built. The packets up to the keyframe would arrive, but at a decoder that cannot use them, so the lab would pass while the picture freezes. Members of one gateway keep no history. |
| The same, with the cut at a keyframe that the old gateway requests first | Not built. Each video stalls until the slowest sender's keyframe, which is the old freeze. |
| Senders address both hosts, and switch each track | Not built. It changes the router's path of every packet and the control channel, and senders of 0.5.0 would not follow. |
| The relay copies to the displaced session | Not built. It misses senders on the new gateway, and moves between sites. |
| An ICE restart of the same `RTCPeerConnection`, with the SRTP and stream state in the record | Not built. It would also keep the encoder and its bandwidth estimate, but needs the whole WebRTC state serialized, and a path between the gateways for what is in flight. |
| **The new gateway passes to the old one whatever precedes its start of each track** | **Chosen.** The new host already discards exactly those packets (`TrackStart`), and the old one's reorder buffer removes duplicates. Senders need no change. |

The path between the gateways goes through the relays, the only one that is known to work: direct ports may be filtered, and a shared URL does not reach a draining gateway.
The old gateway lists the member's *alias* (its id with the top bit) under the same ticket. That gives it an address, and lets it send as the member until the browser has
switched its senders. The relay's part is three lines. The records keep their media class: control records are policed to 4 Mbit/s, and would overtake the video.

Order comes from one *barrier* per track and direction. The new gateway holds the track's first packets until the old one has echoed a request, 10 ms after it arrived. By the triangle
inequality, everything earlier has then been sent. The page also ends a track on the old connection when the new one delivers it, so a fault during the move costs packets and never order.

## What the simulator found

`listcast-sim --gateways --profile drains` requires that no packet is lost. Each row is one change.

| Failing seeds | Cause, and the change |
|---|---|
| 14 of 100 | The first version |
| 8 of 200 | A second copy of audio reached the old gateway through a relay to which the new one was not attached yet. The barrier now carries the first sequence number, and the echo the old gateway's next one. And a standby had drained just before `resume`: the page now stays with the old gateway. |
| 1 of 500 | In a large call, the notice that skips earlier epochs does not fit the packet for all receivers, so some waited for a repair. A receiver now infers it. **This also lengthened failovers.** And a second move within 3 s used a stale record: a handover now issues a current one, with the old expiry. |
| 4 of 800, and 23 with a gap of 0.43 s | The new gateway preferred a relay that had just drained, and waited 333 ms for it. A resumed member now waits 50 ms. **This also cost every failover after a machine's loss.** Sending through the old gateway's relay instead was worse: a record that is queued before the handshake precedes the member list. |
| 1 of 800 | The messages now use any established session, and the echo returns there. That seed lost nothing that was expected: the lab's label named the new connection before the packets used it. |

With `--profile faulty_drains`, 7 of 300 seeds broke the order until the page ended the old track, and one repeated audio: a direct session survived at the old gateway.
It now closes those, and without an echo the new gateway discards the audio that it has held for 400 ms.

Video was exempt from that, to save a keyframe, and that was wrong. In seed 24, with the gateway's ticks on a grid of 5 ms, sender and receiver both moved to a gateway without relays. The sender moved on, the receiver's
predecessor delivered its new packets, and the held ones followed: 40 out of order. Video is now discarded too. Of 60 seeds, 2 deliver 0.3 and 0.5% less, with the same worst gap, and none of 300 fails.

## Results

| Run | Result |
|---|---|
| Simulated, `--profile drains`, seeds 1001 to 1600 | No packet is lost. A seed's longest gap is 89 ms at the median, and 395 ms at most. |
| Simulated, `--profile faulty_drains`, seeds 1001 to 1500 | No check fails. An earlier build blamed a healthy hop in seed 348. That seed passes now, and seeds 2001 to 4500 blame none. |
| Simulated, `halve-site-webrtc.json`, seeds 1 to 3 | No packet is lost. |
| **The same on real processes**, a quiet 32-core machine, valid runs | **The goal is missed.** 97, 9 and 2 packets per million are lost. The worst flows are videos, and miss 132, 27 and 7 packets. The longest gaps are 390, 147 and 140 ms. Nothing is repeated or reordered. |

That loss was not traced. The worst flows lose frames while the moves are under way. A surviving gateway that sheds video under the burst of keyframes would fit, because simulated time has no CPU cost.
A real run with 9 of the 44 calls lost nothing.

`test_browser_handover.py` numbers the encoded frames of two Chromium pages across connections. It passed four runs of four, and failed on the commit before.

## Left

- The new encoder starts at 700 kbit/s, and the new jitter buffer empty. Only the ICE restart above would avoid both.
- A video that sends no keyframe within 2 s, as after a reordered one, starts with a gap, as before.
- A move for `slow`, `no_relay` or an isolation has no handover, since the old gateway would delay it.
- LiveKit's clients have one connection, so they cannot overlap.

## Later findings

| Found by | Cause | Change |
|---|---|---|
| An independent tester: a clean drain lost up to 63 packets per flow (simulated) | A leave that takes 0.5 s makes the gateway report a possible partition. While the page searched for one, every move counted as an escape and had no handover. | Only a search that has found a partition cancels it. |
| `faulty_drains`, seed 4101: a keyframe's first packets twice | They reached both hosts, and the predecessor delivered them before the barrier. Video had ignored the echo's position, to keep its keyframe whole. | The position counts for video too. |
| Seed 3998: audio twice | Both hosts got the stream, but could not reach each other. After 400 ms without an echo, the new host started with packets that the old one delivered too. | A predecessor that has seen the sender's resumption point delivers later packets only if the new host passes them on. |
| Real processes: the second half of the drains sent calls to another site, which has a third of the gateways | A page avoided a drained gateway for 60 s, although it had restarted. | A drain clears the site's failures that are over 5 s old. |
| Real processes: a barrier had no echo while relays drained | The request or the echo was lost. Its path was not traced. | The request is repeated every 100 ms. |
| The tester: the predecessor pauses during the handover, and a distant sender's video stops for 1.6 s | The held keyframe was discarded after 400 ms, and the next request waited for the backoff of earlier ones. | The new host requests a keyframe itself, up to 200 ms before that. The gap is under 1 s. |

**Halving still loses packets.** On a quiet 32-core machine, seeds 1 to 3 of `halve-site-webrtc.json` lose 63, 1 and 0 packets per million (valid runs; 97, 9 and 2 before). One run each cannot show a gain.
The longest gaps are 307, 115 and 74 ms. The large loss is again video, of which one flow misses 74 packets, and was not traced. In smaller runs on a busy machine, the only traced loss was a packet that
a receiver still awaited when its sender's next epoch began. The new epoch skips it, and the new host has no history of it. The 10 ms before an echo are a time, not a proof, so a stall of the predecessor could cost packets too.
