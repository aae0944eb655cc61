# A topic that was cut inside an emoji lost other reliable messages

**Found by** an independent tester: Firefox sent one message with the topic `"\ud800"`, and then 60 of 16 KiB across a paused and a drained gateway. Two of the 60 never arrived.

**Cause.** The gateway's JSON parser refuses an unpaired surrogate, and with it the whole batch. The message had no result, so the client repeated it at the next gateway, in one batch with the two that were in transit.
`checkText` returns a repaired text, but `sendData` and `updateProfile` dropped that result. The latter then blocked all later updates.

**Fix.** Every signaling message is repaired where it is serialized, so no caller can forget it. Repairing only in `sendData` also delivered all 60, but left profiles.

**Test.** `test_text_that_is_cut_inside_an_emoji_blocks_no_message_or_update`.
