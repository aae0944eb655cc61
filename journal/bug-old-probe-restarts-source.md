# T30-4: a gateway delivered an old packet of a static screen again

**Found by** an independent tester: 7 duplicates and 10 keyframes in 75 s of a shared tab from Chromium.

**Cause.** Chromium probes its uplink with RTX copies. The sequencer takes a passed packet whose timestamp is over 5 s old for a restart of the encoder.

**Fix.** A retransmission reaches the sequencer only if it is awaited, as redundant audio already did. The tester's script then had 0 duplicates and 2 keyframes.

**Test.** `RetransmissionOfAnOldPacketIsNoRestart`, seen failing. **Cost:** none.
