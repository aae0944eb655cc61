# End-to-end repair, the receiver's wait, and keyframes

## Problem

With hop-by-hop repair, three losses remain that no link sees: packets that a relay acknowledged before it failed, packets
sent before the sender or a new receiver was attached, and packets that overtook the roster that introduces their sender.
The last two cost 15% of flows their first audio. The receiver's fixed wait of 25 ms also gave up before any repair.

## The wait

| Option | Verdict |
|---|---|
| Adapt to the delays of past repairs | The first loss of each kind is given up too early, and a lost video packet costs a keyframe |
| Every hop announces its round trip | More state on the wire, and it does not cover a failover |
| Wait long, and let whoever drops say so | Chosen. Final loss without a notice is rare, so the long wait is rarely paid. |

This replaced five mechanisms of the old receiver: the raised wait, the overdue rule, the outage rule, the reorder hint in
packets and the local path-change window.

**Wrong guess 1.** The wait was first counted from an estimate of when the missing packet was due: the later packet's arrival
minus the missing count times the packet interval. In the simulator, 2 of 500 seeds and one scripted failover then exceeded 1 s
(1,012 to 1,140 ms). After an outage the first hole can be short, so the estimate did not see the outage. The limit now
counts from the last delivery. A screen share that resumes after a minute would then have no wait at all, so the sender flags
the packets that follow a pause. The worst gap of those 500 seeds became 800 ms for one relay and 940 ms for a site.

**Wrong guess 2.** Audio first waited a round trip plus 250 ms. On a lossy direct path with a round trip of 340 ms, one lost packet
then caused 691 ms of silence (simulated), where concealing it costs 20 ms. Up to three missing packets now wait 140 ms.

**Wrong guess 3.** After a pause, the wait was the full 800 ms from the later packet's arrival. A relay that failed just at an
unmute added its outage to that: 4 of 100,000 seeds had gaps of 1,006 to 1,140 ms. A limit of 400 ms fixed three. The wait there is now
one hop repair, plus the round trip if the sender is near.

## When to ask the sender

Asking at once would repeat every hop repair over the sender's uplink, once per receiver. The receiver measures how long holes
take to fill, and asks after twice that. Samples are clamped to twice the mean, so that one outage does not delay later requests.

Eleven receivers miss the same packets when the ingress relay fails. The first request is answered for that receiver alone,
and the second for all others in one copy, so the uplink carries at most two.

## Keyframe requests

Counters in the member state were reliable, but a request that crossed a keyframe in flight caused a second one. A request now
names the sequence number from which a keyframe helps, and the sender ignores it if it has sent one since. It is repeated
only while undecodable frames keep arriving.

The old sender also dropped requests for a track that had been idle for 2 s, which is exactly a static screen share.

## Forged forwarded video

A forwarding member could send any track and sequence number in the origin's name, and one packet at 2^62 muted that track for good.

| Option | Verdict |
|---|---|
| Accept only video tracks, and sequence numbers near the current one | The forwarder can still advance the window step by step, and replace the picture |
| One MAC per receiver | Up to 160 bytes, and the list must be fixed before signing |
| One Ed25519 signature | Chosen: 64 bytes, only on forwarded packets |

## The round trip to the sender

Requests are repeated, and crossing ones ignored, by the round trip that the control channel measures. It timed any reply against
the newest message, which gave 55 ms on a path of 400 ms: each repair was sent three times, and audio waited 480 ms for a
sender that seemed near (5 of 24 seeds of the 340 ms fallback test).

| Change | That gap, 24 seeds | Video gap above 250 ms after a stall, 12 seeds |
|---|---|---|
| Echo a timestamp | 0 | 6, against 0 before |
| Also time only messages that were not repeated | 0 | 5 |
| Also repeat a request twice per round trip | 0, but more load on 2 Mbps | 0 |
| Instead, repeat it as soon as its answer is overdue (chosen) | 0 | 0 |

The underestimate had been hiding a repetition interval that was 80 ms too long.
