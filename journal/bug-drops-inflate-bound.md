# A series of drops that random loss began set the bound too high (K35)

**Found by** simulator seed 930254: 1.035 times a 1 Mbps policer with 1% loss.

**Cause.** A series of drops proves its delivered rate only if the bucket was empty at its start. The bound took 1,042 kbps from one that began earlier, and kept
that when the next probe passed only 953.

**Fix.** The part of the bound that rests on drops is replaced when a series of 200 ms or more is offered more than the bound and passes less.

**Test.** `CapacityBoundTest.ALongerSeriesOfDropsRefutesOneThatRandomLossBegan`. The seed now offers 0.94 times the rate.

**Open.** Until that probe the bound is too high. One such burst gives the same samples as a policer with a small bucket, so
`RandomLossInABurstThatTokensPayForProvesNoRate` is still expected to fail.

**Cost.** Heavy random loss during a probe can lower a policer's bound.
