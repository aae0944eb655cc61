# A static screen stayed stale after a long link fault (T12-4)

**Found by** an independent tester on real processes. The screen changed while a viewer's uplink was down for 5 s.

**Cause.** A receiver asked a paused source three times, and never again.

**Fix.** While the picture is stale it goes on asking: 3 s after a request that got no answer, and 15 s after one whose keyframe did not arrive whole.
Renewing the attempts when a path recovers was not built, because it misses faults on the sender's side and partial loss.

**Tests.** `KeyframeTest.RequestsAreLostInAnOutageOfTheViewersUplink` and `RequestedKeyframesAreLostForSeveralSeconds`.

**Second fix.** The 15 s left a screen stale for 16 s after loss. They guarded against keyframes that are too large, which [now arrive](bug-downlink-pacer-cuts-frames.md).
The delay is now 3 s, or five times as long as the last frame took to arrive. `RequestedKeyframesAreLostForSeveralSeconds` allows 5 s instead of 16, which was an expected failure.
Exponential backoff was not built: it leaves a screen stale for as long as the fault lasted.

**Cost.** A viewer under lasting heavy loss causes a keyframe every 4 s. `RequestsAreRareIfAKeyframeExceedsTheLongestQueueDelay` bounds the requests of one whom no keyframe fits.
