# rtc-node stops sending if its WebSocket closes while it publishes again (open)

**Found by** an independent tester. After a rebuild whose new WebSocket closed during the negotiation, rtc-node reported two publications, and nobody got its media in 46 s, 5 times of 5.

**Cause, inferred from a trace.** The SDK's `AddTrackRequest`s get no answer. It resumes 10 s later, repeats neither, and has no outbound stream left.

**Test.** `test_rtc_node_sends_within_5_s_of_a_close_during_its_republication` is expected to fail. It passes if its proxy does not close.
