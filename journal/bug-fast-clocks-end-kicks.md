# T41-6 (open): a change while the clocks are a day ahead ends a call's kicks

**Found by** an independent tester. After the clocks were corrected, a kicked token was admitted. Release 0.4.0 does the same.

**Cause.** A revocation ends at a Unix time, and each change erases those that have ended by most nodes' clocks.

**No fix was tried.** The find came in the last minutes. An end that does not trust the clocks needs an age that survives reboots.

**Test.** `KnownIssueChangeWhileAllClocksAreADayAheadEndsAKick`.
