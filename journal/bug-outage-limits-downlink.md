# An outage limited a downlink to 150 kbps (T19-5)

**Found by** an independent tester on real processes. After an outage of 9 to 32 s, a static screen stayed stale for 34 s.

**Cause.** A receiver gives every lost datagram the send time of a later one, so the rate controller's test for an outage never applied to a downlink. A session that resumed
after another one reported its whole outage as a burst of loss.

**Fix.** The link reports no losses for a gap whose neighbors were sent over 150 ms apart, which is its own timeout for a silence. Loss counters and repair are unchanged.

**Test.** `KeyframeTest.OutageOfTheViewerSetsNoDownlinkLimit` had limits of about 165 kbps in 4 of 4 seeds.

**Cost.** None known.
