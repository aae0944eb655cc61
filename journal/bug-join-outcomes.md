# B32, B33, B34, B41, K1, K5: joins applied twice or out of order

**Found by** independent testers. Repeated or delayed joins revived calls and replaced newer members; cancelled ones stayed unknown.

**Cause.** Departures lasted 20 s, by a ballot counter that restarts distort.

**Fix.** Departures carry their age and last 10 min. A join applies only if the call's history reaches its start. Cost: an older join is reported as saved and removed.

**Tests.** `JoinOutcomeTest`, `LostAnswerTest`. The first cases pass. The tests were not rerun without the fix.

## Seed 40093414: that cost is a wrong answer (open)

One of 100,000 seeds reported "a removal that nothing requested". A join had an open attempt when the directory lost its majority for 129 s, and its ended call had been purged. That is the limit above, which the
simulator shortens from 10 minutes to 20 s. The checks were first changed to accept it, and then restored: nobody knows that the join was saved.
The right answer is an unknown outcome that is final. No interface has one, since every unknown outcome promises a later result, so the SDKs and the signaling protocol would have to change.

No purge happens without a majority, so a stored time of the last purge would extend the limit by each outage. It was not built: it helps only after 10 minutes without a majority, and a wrong clock could then let a refused join take effect.
