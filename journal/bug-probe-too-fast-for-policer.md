# A camera stayed at the rate of a policer's dip (T33-2)

**Found by** an independent tester; [bug-mixed-call-dip.md](bug-mixed-call-dip.md) has the first attempt, which blamed the direct copy.

**Cause.** After the dip to 1 Mbps, refuting a policer with a bucket of 1 s takes about 140 kB, which is the whole budget of a probe. At 10 to 12 Mbps, such a probe emptied the 64 kB bucket of the
recovered 5 Mbps link just before its end. Those drops prevented the refutation, and were too brief to give a rate. The search repeated the same probe for ever.

**Fix.** After such brief drops far above the bound, a recovery search repeats its probe at two thirds of the rate.

At first that applied only to drops without an estimate. Drops of 43 to 48 ms give one but raise no bound, and kept a fixed source at the dip's rate for a minute in 1 of 24 seeds, and now in none
(`LargeKeyframesRecoverBehindAPolicerThatKeepsItsBucket`).

**Test.** `MixedCallTest.AdaptiveCameraRecoversBehindAPolicerThatKeepsItsBucket`, formerly expected to fail. The camera has its full rate from 40 s after the dip in 22 of 24 seeds, instead of 1 of 16.
The other two average 1.40 and 1.42 of 1.5 Mbps over the next 20 s. The tester's script no longer exists, so this is only simulated.

**Tried and dropped.** Half of the rate gave 13 of 16 seeds instead of 14. Waiting 0.5 s longer for the budget changed nothing.

**Open.** Each probe waits over 2 s for its budget, so the recovery is slow. `AdaptiveCameraRecoversSoonBehindAPolicerThatKeepsItsBucket` is expected to fail.
