# P5, P2 and P8: gateways that are cut off in part

**Found by** `listcast-sim --gateways`: 16 of 3,000 fresh seeds failed. Figures are simulated unless they name a browser.

## A gateway that does not hear its browsers (10 of the 16)

The page waited for 6 unheard ticks, and then opened a new connection, because "an old standby sends too little to show that its own uplink works". That took 1.0 to 1.2 s.

**The simulator was too kind.** Its WebSocket kept delivering heartbeats in one direction. Real TCP stops at its first timeout, so a real page never saw 6 unheard ticks:
Chromium needed 15.2 s, the signaling timeout (measured). The lab's WebSocket now stalls 210 ms and a round trip after its acknowledgements end, which is Linux's shortest timeout.
Without the round trip, seed 301702 got no heartbeat with two unheard ticks, so the rule has little margin beyond the tail loss probe.

| Option | Result |
|---|---|
| The gateway stops sending when it hears nothing | Not built. A short outage of the home uplink would silence the downlink too, and look like a dead gateway. |
| The standby's gateway sends an ICE check, to prove that uplink | Not built. ICE-lite sends none, and the page needs the verdict on the *active* gateway first. |
| Ask the standby over its WebSocket after 2 unheard ticks, and move after 5 | 0.55 s in Chromium and 0.50 s in Firefox (measured, one run each). But where a firewall blocks outgoing UDP, the move was in vain: 1.5 and 1.3 s instead of 1.1 and 0.9. |
| **The same, only if the heartbeats have stalled** | Continuing heartbeats prove that TCP arrives, and lead to a new connection as before. |

The page asks both gateways, and waits 175 ms after the standby's answer. After an outage of the home uplink, the request to the active one carries the acknowledgements that restart its heartbeats.

**A false move, found by an independent tester.** At 10% loss, a muted page moved in 4 of 48 periods of 12 s. It sends one datagram per tick or fewer, so one or two losses caused the doubt, and one lost TCP segment the stall.
The short timeout now needs media in three of the last five ticks. Any RTP counted at first, and one move in 24 periods remained, since a muted microphone sends pairs of
tiny packets. A tick now needs 100 bytes, and 24 periods had no move. Other pages wait for 3 s, and move at once if they begin to speak.

**Left.** Behind a proxy that terminates TCP, a gateway that loses only incoming UDP is left by the slower path.

## A second loss of the relays (seed 20370, 2.8 s)

The limit of one move in 10 s protects against rooms that overload each gateway in turn, but also held rooms on a gateway without relays. The health `bad` is now `slow` or `no_relay`, and only the first is limited.

## Video after a move from a gateway without relays (seeds 101927, 202430, 301449)

The pages moved after 0.50 to 0.58 s, and video returned after 1.00 to 1.07 s. A sender gives one keyframe per 300 ms, and each of these took the first: a page that had moved 60 ms earlier,
or the old gateway's direct fallback, which starts at about the same time. Three changes, measured only together, give 0.59 to 0.60 s:

- The search for another relay starts after one silent tick, not two, so `no_relay` comes after 0.3 s.
- A standby is `good` only within 150 ms of a relay's answer, or a failure of all relays would now look like one gateway's.
- All sessions send their heartbeat at once when the health becomes `no_relay`. Their phases had spread the moves over 100 ms.

Sending a keyframe from the sender's history was rejected: a resumed receiver discards what its old gateway may have delivered.

## A source join on a gateway without the directory (2 of the 16; seed 183)

Senders listed a receiver only by its *saved* filter. The filter belongs to the receiver, so its peer state now says when it admits a sender that the roster's copy excludes. Grants still come from the roster.
This also works in a full outage, and for the SDK. The flag stays set until the next source leave: the receiver can get the new roster before the sender, and clearing it then would interrupt the flow.
Moving the browser was rejected: it takes 2 s, and does nothing in a full outage.

## A leave that only another gateway can save (seeds 34121 and 201583)

If all remaining members are on a gateway without the directory, nobody brings them the roster.

| Option | Assessment |
|---|---|
| The leaver passes the roster on | The directory tells a removed member nothing, on purpose. |
| Health includes the directory, and all browsers leave such a gateway | Also covers kicks. But at the end of a full outage, every browser whose standby notices first would move. |
| **`partitioned` while the roster lists a member that has announced its leave** | After 0.5 s, then at intervals that grow fivefold, since a full outage triggers it in every call with a leave. The existing search moves a room only if another gateway reaches the cluster and its own does not. |

With 0.7 s and a probe of 1.2 s, seed 201583 took 2.28 s. A probe now has four rounds of 200 ms. A kick still reaches such a call only when its gateway has the directory again, as `docs/guarantees.md` allows.

## Video that never returned after heavy loss (2 of the 16; seed 101740)

After 40% loss, a downlink's rate was at its minimum of 150 kbit/s, below the 200 kbit/s of the call's audio. Audio is not paced, but it is charged to the pacer, whose debt grew without a bound.
Every probe was thus requested and none sent; a trace showed 17 packets in each, all audio. A probe now starts with a new pacer.

## Video that waited although its keyframe had arrived

The gaps of 0.9 to 1.04 s were first all blamed on the keyframe interval. Traces of each keyframe showed three other causes.

| Cause | Fix | Own gain, ms |
|---|---|---|
| A sender moved in the middle of a frame, so the first packet of its keyframe counted as a part of that frame, and the keyframe was dropped. | An interruption ends the open frame. | Seeds 1004647 and 301455: 1,001 → 669 and 977 → 645 |
| A moved browser's first keyframe comes from its encoder's start, but used up the request of those 300 ms. | It frees that request. | Seed 1014425: 1,037 → 971 |
| After lost packets, one more frame of the old gateway was forwarded. The lab's jitter buffer waited 400 ms for the gap before it, and held back the keyframe. A real one would skip to the keyframe, so it gains less. | A loss of two or more packets stops the video at once, not only at the browser's NACK. | Seeds 408803, 202162 and 403731: 1,008 → 731, 933 → 560 and 934 → 534 |

## What is left

After all these changes, seeds 4,000,000 to 4,009,999 had no failure. Before those of the previous section, about one seed in 4,000 failed P5, and three such seeds still do.
Earlier, seeds 400,000 to 409,999 had 7 failures: three of the causes in `bug-rare-verdicts-without-drops.md`, and two of each of these.

| Promise | Cause | What a fix needs |
|---|---|---|
| P5, video only, 1.00 to 1.04 s (seeds 1010589, 406275) | Pages sample every 100 ms, so a call's members leave a silent gateway up to 100 ms apart. The first takes the keyframe, and the last waits 300 ms, because browsers ignore earlier requests. With round trips of 80 to 110 ms that exceeds 1 s. | The sender holds the request while other members of the failed gateway are still silent. It cannot tell them from muted ones yet, so that would delay most failovers by the hold. |
| P2, 2.3 to 3.0 s (seed 409336) | All members are on a gateway without the directory, and somebody joins through another gateway and leaves before the roster has been passed on. | A gateway that notices the loss of the directory without a pending change. See the table above for its risk. |

**Those seeds had other causes too**, and each passes with one change. The second keyframe remains, and the sender holds no request.

| Seed | Cause | Gap before; after, ms |
|---|---|---|
| 1010589 | The standby had stayed in a site 74 ms away since an earlier failure. The page now probes for a better one. | 1,011; 870 |
| 2007771 | A lost keyframe request was repeated after 620 ms, because an earlier one, which had been answered, counted toward the backoff. | 1,107; 774 |
| 406275 | The lab's browser applied its limit of one keyframe in 300 ms to the first frame of a new connection. A browser has a new encoder there. This corrects the model, not the product. | 1,034; under 940 |

**The rate after 20% loss toward a relay stays open.** `RandomMovesFiltersAndLossKeepOrderUniquenessAndLeaves` fails 15 of 240 seeds, which need video within 2 s. In four traces the limit was a loss test's or a
search's, just below the demand. Recovery then takes the rest of that test or search interval, up to 2 s, and a search whose last probe lasts 1.1 s to empty a policer's bucket. Ending a test without loss
after 0.5 s instead of 2 s left 13 failures, and was not kept. A fix has to use a rate before the long probe has proved it, which C5 forbids behind a policer.
