# T35-5, open: behind a full uplink, the `degraded` row names the downlink

**Found by** an independent tester, in 12 of 12 calls, beside a correct `congestion` row of the uplink. 0.4.0 names the downlink too.

**Cause.** `Attribution::measure_downlink` adds all expired video to the downlink, whichever direction delayed it.

No fix was tried: that hop also holds the downlink's own loss, and a trace has no hop for the receiver's uplink. `DegradationByQueuedFeedbackNamesTheUplink` is expected to fail.
