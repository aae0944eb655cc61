# T35-5: behind a full uplink, the `degraded` row named the downlink

**Found by** an independent tester, in 12 of 12 calls, beside a correct `congestion` row of the uplink. 0.4.0 names the downlink too.

**Cause.** `Attribution::measure_downlink` adds all expired video to the downlink, whichever direction delayed it.

**Fix.** If expired video exceeds the downlink's own residual loss, the row names the direction that the `congestion` verdict names. `DegradationByQueuedFeedbackNamesTheUplink` was an expected failure,
and `DegradationByAQueuedDownlinkNamesTheDownlink` is its control.

**Limit.** A trace has no hop for the receiver's uplink, and still counts that video on its last hop.
