# T30-2, T30-3: a short downlink loss left a browser on the previous slide

**Found by** an independent tester, with 200 ms of loss: 3 of 4 slides were missing after 10 s.

**Causes.** Only a later packet revealed a loss to the gateway. And a slide that Chromium drops before its encoder, just after a keyframe, is never sent.

**Fix.** The gateway retransmits a video's newest packet every 500 ms while its feedback is 500 ms overdue, and asks for a keyframe after 5 attempts. Padding would reveal nothing if the feedback was lost.
That alone still missed 7 of 12 slides: the receiver decoded the sender's last frame, which had the old slide. So the room also repeats the frame of a source that pauses with more unencoded
frames than at its previous pause. With both, the tester's script missed 0 of 8, and the slowest took 5 s.

**Tests.** `LastPacketOfAStaticSourceIsRepeatedUntilFeedbackReportsIt`, seen failing, and `web/test/idle_source.test.ts`.

**Cost.** A browser that sends no feedback causes a static source a keyframe about every 4 s. One more frame after a drop.

## T30-3: a static canvas sent a keyframe every 3 s

Chromium requests one 3 s after its last frame, and since the room repeats frames, the answer restarts that timer: 10 keyframes and 145 to 170 kB in 30 s, against none in 0.4.0.
A receiver whose decoder has failed, or whose decryption key is late, sends the same request, but earlier: only a decoded frame restarts its timer.

**Fix.** The gateway ignores a request that arrives 3 to 4 s after a keyframe which has arrived and is the last frame. Chromium then sends no other.
The first version passed its test and changed nothing in Chromium, because the source's sender reports counted as later frames. The test now includes them.

**Measured** in Chromium at round trips of 4 and 200 ms, one run each: one keyframe after each slide and then none, against one every 3 s. A transform that dropped all frames for 12 s got its picture afterwards, at the start and in mid-call.

**Tests.** `ReceiverOfAStaticSourceCausesNoKeyframeLoop`, seen failing, and `ReceiverThatCannotDecodeAStaticSourceGetsKeyframes`. **Cost.** The one keyframe per pause remains; it also repairs a lost slide.
