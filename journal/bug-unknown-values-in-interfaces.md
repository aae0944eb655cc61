# Interfaces that reported what nobody knew

**Found by** the known issues of 0.5.0 and by the lab's WebRTC participants. Each test below fails without its fix.

**Packets before an answer.** Confirmation was optional, so the unsafe order was the default. `confirms_answer` is gone. A timeout for clients that never
confirm would only make the fault rarer. Test: `PacketDoesNotOvertakeTheAnswerOfAClientThatConfirmsNone`.

**A gap of 2^32 packets.** One field was both the width of the range and the number of packets. Now `next_sequence` ends the range, and the count is unknown if the
range crosses an epoch. That also holds for the *skipped* gap of a later joiner, which had the same false count. `std::optional` would have broken every C++
program that reads `count`, and the C structure can only grow, so both use 0, which no gap has otherwise. Python has `None`. The bridge has a separate
event, so that a sum over `loss` events still works. Test: `GapOfAResumptionCountsOnlyPacketsThatWereSent`.

**Muted video counted as lost.** The sequence gap was deliberate: it told decoders that references were missing. Now the gateway withholds the video until a keyframe starts, and
numbers only what the track has accepted. Taking numbers back in the rewriter, as audio did, left the gaps of packets that were lost during the mute, so
the numbering moved to the output. A stream that has forwarded nothing yet withholds nothing, so a failover is as fast as before. Tests:
`MutedVideoLeavesNoSequenceGap`, `UnmutedVideoResumesAtTheStartOfAKeyframe`.

**The reverse: loss that was hidden.** A skipped range closed the sequence gap, on the assumption that a sender lists a receiver again only at a keyframe. After an outage it does so at
any frame, and it skips audio too. In a lab run with a cut of 2 s, 302 audio and 358 video packets were missing without a sign; now none is. The translator waits for the keyframe itself. Tests:
`WithheldVideoResumesAtAKeyframeOrShowsAGap`, `ShowsSkippedAudioAsLoss`.

**Order in an encoded transform** stays as it is ([the reason](bug-transform-order.md)). The docs now define P4 at the decoder.
