# A slide that changed just after a relay's failure was up to 2.2 s late (T28-6)

**Found by** an independent tester on real processes, in calls without audio.

**Cause.** A hop's budget for replays grows with its recent traffic, so a static source got 6 kB or nothing. The viewer learned of the loss from the pause, 500 ms later.
The sender then ignored its request, because the lost keyframe counted as on its way for 800 ms.

**Fix.** A sender that fails over requests a keyframe of each static video that it may have lost. A request that follows the announced pause is always granted, and an isolated frame's pause is announced after 100 ms.

| Option | Result |
|---|---|
| Replaying without the backlog check, also after the viewer's move | No change, since the budget is the limit |
| A larger budget on relay links | Not built: a replay would leave none for repairs |
| A keyframe after the viewer's move | No gain, and needless keyframes in 3 of 20 seeds of another test |
| The fix without the earlier pause | 15 of 40 slides over 1 s at a round trip of 200 ms, up to 1.06 s |
| The fix | 0 of 252 over 1 s at 80 to 340 ms; at most 0.90 s (measured) |

**Tests.** `KeyframeTest.LostKeyframeOfAStaticSourceIsReplacedAtTheFirstRequest` and `DistantKeyframeTest.SlideThatFollowsARelayFailureArrivesWithinOneSecond`.

**Cost.** One keyframe per failover that closely follows a slide. The loss of the viewer's whole site took 1.5 s at 340 ms before the earlier pause (simulated); P5 does not cover it.
