# T21-2: a reordered packet of a B-frame counted as an encoder's restart

**Found by** an independent tester, with x264 at 5 frames/s (`bridge_b_frame_reordering.py`). The bridge dropped a packet, moved its timeline and forgot the parameter sets. Release 0.4.0 does not have it.

**Cause.** [The rule for restarts](bug-bridge-restart-and-diagnostics.md) assumed that no B-frame is over 250 ms old and follows a gap. It assumed the same of a DTMF event.

**Fix.** An earlier timestamp is a restart only within one payload type, and for H.264 only at a keyframe. The script passes, also with `--drop`.

**Tests.** `OnlyAKeyframeRestartsASourceWithBFrames` and `LongDtmfEventAfterALossIsNoRestart` fail without the fix.

**Cost.** An H.264 restart with the same SSRC and slightly later sequence numbers looks like loss, as in 0.4.0, if its first packet is a lone delimiter or SEI.
