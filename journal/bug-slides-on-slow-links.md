# Slides on slow or lossy links (T24-4, T27-3, the rest of T26-3)

**Found by** independent testers on real processes. A slide often never reached a 500 kbps downlink, an oversized one was requested every few seconds, and one sent during uplink loss came over 8 s late.

| Cause | Fix | Failing of 20 seeds |
|---|---|---|
| A burst that overflowed a queue gave a capacity only from 1 Mbps | It also counts if it was sent at over twice its delivery rate | Slow downlink: 5 to 0 |
| One lost packet hid that a frame had been cut | Seven eighths of the run suffice | Oversized: 20, as before |
| A paused video was no demand, so the downlink forgot its limit after 2 s | It keeps the limit until that expires | 11 |
| A receiver requested keyframes of a track that it had declined, and measured two frames as one | It requests none, and a keyframe starts a measurement | 0 |
| A keyframe that was requested during an overload was dropped, and no later frame requested another | The request waits for the overload's end | Uplink loss: 11 to 4 |
| The mean rate was far below a stale uplink limit, so nothing probed it while it cut every slide | An overload counts as a restriction | 0 |
| One slide was announced as a high rate, which stayed while the source paused. The viewer declined it for good, or accepted it in turns, each with a keyframe | A source with only isolated or requested frames announces at most 100 kbps | With audio: 20 to 0 |

An overload can also begin between a request and its frame (2 of 20 seeds after a change of timing), so a pause after a dropped frame requests a keyframe too.
The last cause showed only on real processes at first: the tests' presenter had no audio, so it counted as silent, with a rate of 0.

**Tests** in `KeyframeTest`: `LargeSlidesReachAVerySlowDownlink`, `LargeSlidesOfASpeakerReachAVerySlowDownlink`, `RequestsForAnOversizedKeyframeAreRareBesideLoss`, `SlideThatChangesDuringUplinkLossArrivesSoonAfterIt`.

**Measured** with the testers' scripts: 8 of 8 slides arrive at 500 kbps, with no later request (before, 15 of 36). An oversized slide gets 2.8 requests in 40 s (before, 5.9).
242 kB at 800 kbps never arrives, because it is at the relay's limit of 2.7 s.

**Cost.** A limited receiver accepts the first two slides of a show of any rate, which delay its other videos. At first it accepted [all](bug-slide-show-rate.md). Layers keep their measured rates.
