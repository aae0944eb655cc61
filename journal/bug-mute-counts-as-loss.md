# T40-5: a browser's mute appeared as packet loss

**Found by** an independent tester: after a mute of 8 s, receivers missed 39 audio and 80 video sequence numbers. **Video is open.**

**Cause.** The gateway numbers a packet before the muted track refuses it.

**Fix.** A refused audio packet frees its number. For video the gap also tells decoders that the frames before the next keyframe lack their references. Closing it needs the gateway to withhold those frames,
and a mistake there would freeze the video for good. That was not tried.

**Tests.** `MutedAudioLeavesNoSequenceGap`, seen failing. `MutedVideoLeavesNoSequenceGap` is expected to fail. **Cost:** none.
