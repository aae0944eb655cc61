# A thin video that started in a mixed call waited 2.9 s (seed 6011706)

**Found by** the simulator at `354e4d3`, and traced there; later commits passed the seed by timing.

**Cause.** A cut between two sites had made the call mixed when a member unmuted a video of 150 kbps. Until a track is measured, 1.5 Mbps are assumed, and `DirectLimit`
kept that as its peak demand. Its first search had proven three times the real demand after 0.8 s, but withheld the direct copy until it had reached the assumed one, a window of the limit later.

**Fix.** An assumed demand counts only until a measured one replaces it. With that change alone, the seed's gap at `354e4d3` is 746 ms.

**Test.** `FallbackTest.LowRateVideoThatStartsInAMixedCallNeedsNoSearchForTheAssumedRate`: 2.9 to 3.0 s before in 10 seeds, and now under 1.5 s in 8 and 2.1 s in 2.
It needs a round trip of 200 ms, because a faster search ends before the measurement. On real processes that video started after 2.9 s in 5 of 5 calls, and now after 0.6 s in 4 and 2.6 s in 1.
In that one call the relayed receiver had a gap of 1.4 s too, which was not traced. The 4,000 seeds from 7,000,000 have the same results before and after.
