# A long queue hid lost audio from browsers (P4)

**Found** in a collapsed run on 74 machines: 123,971 audio packets were missing without a gap in the RTP sequence numbers. A run on two cores reproduced it with a full history.
Each of its 12 hidden gaps came with a change of the delay by over 5 s, such as from 14.2 to 0.7 s.

**Cause.** `StreamRewriter` takes a timestamp that is 5 s off the arrival time for a restart of the encoder, and a restart continues the sequence numbers. It recognized a stall only
if no packet was missing when the delay rose.

**Fix.** A restart that only the timestamp suggests leaves one number missing if the input's numbers skip. A real restart with the same SSRC can thus look like one lost packet. The sender's gateway
or bridge detects such restarts earlier, from the numbers, and is not affected.

**Wrong guess:** that the lab's browser drops packets before they get a number.

**Test:** `LossStaysVisibleWhenTheDelayChangesBySeconds`.
