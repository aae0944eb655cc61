# T35-2: a repaired uplink outage gave a `degraded` row

**Found by** an independent tester. At a round trip of 200 ms, outages of about 0.6 s gave 16 of 120 calls a row without a missing packet, 12 of them above 3%. Before `62e5c8a`: 8, none above 3%.

**Cause.** That commit [dated an outage a round trip earlier](bug-understated-uplink-outage.md). Near the receiver's deadline the sender cannot know whether repair was in time, and it counts all packets or none.

**Fix.** That part is undone. `OutageDurationExcludesTheRoundTripOfThePreviousEcho` shows it. The milder false rows from before that commit were not examined.

**Cost.** Real loss in outages under 0.8 s again has no `degraded` row, and `OutageUnderTheRepairTimeoutDegradesADistantSendersReceiver` is again expected to fail. An exact count needs the receiver's report.

## Open: the milder rows

With the real cores at round trips of 176 to 224 ms, 1,440 outages of 400 to 680 ms gave 72 false rows, all for audio after a blackout of both directions.
In the traced one, the primary relay missed 10 records for good, which the sender had replayed through its backup. Nothing tells the primary that.

| Attempt | False rows | True rows |
|---|---|---|
| None | 72 | 332 |
| Leave the gap to the sender's count from a pause of 150 ms, instead of 800 ms | 70 | 332 |
| Count no gap that a resent packet opens | 11 | 255; it also removed one row of a receiver that missed 80% |

Both are undone. `BlackoutThatOtherRelaysRepairIsNoLoss` is expected to fail.
