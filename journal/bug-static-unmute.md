# T30-1: a slide that changed during a mute was never shown

**Found by** an independent tester, in 4 of 4 rounds with a canvas in Chromium.

**Cause.** Only the source's next packet caused a keyframe request, and a static source sends none.

**Fix.** The gateway requests a keyframe when it applies the unmute, so the frame cannot overtake that state. The tester's script then missed 0 of 8 slides.

**Test.** `OnlyAnUnmuteRequestsAKeyframe`, seen failing. A browser test that counted decoded frames passed without the fix, and was dropped. **Cost:** none; an unmute needs that keyframe anyway.
