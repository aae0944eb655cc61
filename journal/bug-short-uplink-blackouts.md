# B71: short uplink blackouts counted as no loss

**Found by** an independent tester, on real processes. Blackouts of 1.1 to 1.9 s counted as 0% while the receiver lost 25%.

**Cause.** The drops of a silent link were excluded from its loss, however short the silence.

**Fix.** The drops of a blackout under 2 s count as loss.

**Tests.** `UplinkBlackoutTest.CountsEveryDropOfABlackoutUnderTwoSeconds`. The first case now passes. The tests were not run without the fix.

**The trace.** The first case failed in 1 of 3 later runs, with 0% after repair for blackouts of 1.4 s. A relay on which the stream resumes sees no gap, so
[the sender now counts](bug-understated-uplink-outage.md). `UplinkOutageTest.BlackoutCountsOnTheRelayOnWhichTheTrackResumes` fails in both seeds without the sender's report.
