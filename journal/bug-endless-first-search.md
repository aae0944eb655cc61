# A muted sender's fallback never sent video (T28-4)

**How it showed.** An independent tester cut a muted sender of a thin video from its relays, in calls of 4 to 12 across sites 200 ms apart. No video arrived in 45 s.

**Cause.** Without audio the direct paths are idle between probes, so `FeedbackMerger` did not wait for them. It released the near path's samples, and then discarded the distant
paths' as late. What remained of each probe was less than a bucket, and proved nothing. The tester found the second half: the budget shortened each probe again, so the
search never reached the duration that ends it, and a first search withholds all direct video.

**Fix.** The merger waits one round trip for each path that carries a probe. A search also ends after four probes at its highest rate that have not raised the bound.

**Test.** `FallbackTest.LowRateVideoOfAMutedSenderStartsOnLongPaths`. In the tester's `muted_fallback_search.py 100 4,6,8 120,480`, video now starts after 3.3 to 4.4 s in 12 of 12 calls.
