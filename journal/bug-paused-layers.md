# T40-1: a renegotiation cancelled the `maxBitrate` of a simulcast camera

**Found by** an independent tester: with a limit of 200 kbit/s, Chromium sent 1.33 Mbit/s once another member published a track.

**Cause.** Chromium activates every layer that an answer does not mark as paused, and the room applied a limit only when it changed.

**Fix.** The room marks the paused layers in each answer that it applies. The gateway could repeat the offer's marks, but they are outdated if the limit changes before the answer, and when a probe of the uplink
applies an old answer again. Restoring the parameters afterwards would start the layers briefly. Neither was tried.

**Test.** `test_bit_rate_limit_outlasts_negotiations`, seen failing. The tester's script now measures 146 to 147 kbit/s. **Cost:** none. Other signaling clients must mark the layers themselves.
