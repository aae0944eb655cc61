# Late datagrams hid a link's loss (T35-1, T35-3)

An independent tester found both on real processes.

**T35-1,** also in 0.4.0. After one reordering by 1.3 s, a later loss of 2% had no verdict for 25 to 30 s. A datagram that arrived after its gap had settled counted as lost and as received, so it
cancelled the next real drop. It now stays lost. The tester's ten links get their verdict after 2.1 to 3.6 s. The test is `LossCounterTest.DatagramsThatArriveAfterTheirGapHasSettledHideNoLaterLoss`.

**T35-3,** a regression of the fix of seed 3002046. A settled gap that was filled before the next sample was no loss, so a receiver that had lost 124 packets to their delay had no row at all.
That fix and its test are undone; `SettledGapIsLossAlsoIfItsDatagramsArriveLater` requires the verdict.

**Cost.** Rate control also takes such datagrams for lost. A downlink needs this release in the client.

## T37-3: recurring late datagrams kept a `loss` verdict

An independent tester delayed every 50th datagram by 0.7 or 1.2 s, and 16 of 16 links got a `loss` verdict; before the fix of T35-1, none.

**Cause.** Each late datagram stayed lost. In 0.4.0 it cancelled the next one, and so any real drop too.

**Fix.** A datagram that fills a gap after over 400 ms raises the reorder allowance of its session to 1.25 times that delay, at most 3 s, until none has done so for 30 s.
`LossCounter` keeps one checkpoint per 500 ms of the allowance. A gap that the link meter has discarded, as after a pause, may settle three samples later.

**Rejected.** Letting a late datagram cancel recent gaps still hides real drops, and random reordering outruns any such credit.
Keeping a discarded gap for as long as it is missing failed `GapsThatNeverSettleHideNoLaterLoss`.

**Tests.** `LateDatagramTest.RecurringLateDatagramsAreNotLostAndHideNoDrop` and `OutageTest.GapOfAPauseThatSettlesAfterALongReorderAllowanceIsNoLoss` failed before.
`DropsSettleWithinOneSecondOnceReorderingHasEnded` guards the reset. On real processes, with 12 members and every 50th datagram of each link late:

| Delay | `loss` verdicts within 40 s | Then 2% of real loss on 12 home links: time to their verdicts |
|---|---|---|
| 0.7 s, before | All 24 home links, and relay links | Already listed |
| 0.7 s | None | 2.5 to 3.8 s |
| 1.2 s | None | 3.3 to 4.3 s |

**Cost.** For 30 s after a late datagram, real loss is counted up to 2.5 s later, and a second burst of equally late datagrams has no row, as in 0.4.0.
Those that settle before the first one arrives still count as lost. One small allocation per session.

**Open (T42-3),** a regression of this fix that an independent tester found. After datagrams that were 2.4 s late, a `loss` row began 2.1 to 3.1 s after its first drop, and 70% for 2 s was stored as 125 of 125.
The link meter pairs settled loss with the previous sample's datagrams, and the feedback does not tell it the peer's allowance. It would need a history of samples per link, and concurrent reordering would distort that; it was not built.
The fix stays, because false blame is worse. `LossThatSettlesAfterALongReorderAllowanceIsDatedAtItsFirstDrop` is expected to fail.
