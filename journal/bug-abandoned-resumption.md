# A page's abandoned `resume` ended its newer connection

**Found by** an independent tester, with a killed gateway beside a TCP stall of 3.6 s: in 5 of 21 rounds media returned only 5.0 to 5.5 s after the stall. Release 0.6.0 does the same.

**Cause.** The page gave up its first attempt and resumed on a new WebSocket. TCP then delivered the first request, and the last arrival took the identity's entry.

**Fix.** An entry keeps the epoch of its resumption, and an earlier one gets `superseded`. A leave is exempt.

**Test.** `AbandonedResumptionDoesNotSupersedeALaterOne` fails without the fix. **Cost.** None.

## Open, from the same tester

| Finding | Why it is open |
|---|---|
| A mute that is lifted while the page's WebSocket stalls reopens its devices, for good if that gateway then dies. | Only the page latches a mute. The gateway has to keep the source muted until the page has seen that roster, and the roster has to carry the version of the last mute for the next gateway. Not built yet. |
| A drain beside a stalled standby stops media for up to 6 s. | The page closes the draining connection after 2.5 s, also while it still resumes. |
| A move from a gateway of 0.6.0 can change a track's id. | That gateway ignores the page's ids, and the page never learns the ones that it chose. |
