# T20-3: a 5 s crash within a monitor's cut was stored for the whole cut

**Found by** two independent testers. The row lasted 30 to 61 s and listed a call that had ended before. After a drain within the cut, a later crash had no row.

**Cause.** A silence within 12 s of the first failed poll confirmed the whole outage as the relay's, with the calls and the drain state of its last answer.

| Option | Outcome |
|---|---|
| End the outage with the silence | Rejected: a stored row only grows, and a monitor that is cut off from all relays learns of the silence afterwards. |
| **Refute the outage, and store the failure under a key of its own** | Chosen, if polls still fail 3 s after a neighbor has heard the relay again, or if a link with media fell silent 3 s after them. Its failovers stay. |

Such a row lists the calls of the neighbors' silences once a failover shows that it was no drain.

**Tests.** `MonitorCutTest` and `HistoryTest.NestedFailureKeepsItsOwnRowAndItsFailovers`. They use the new fields, so the fix was disabled in parts instead of reverted.
All three of `MonitorCutTest` fail without the detection of nested failures, and `DrainHidesNoLaterCrash` also without the rule for drains.
The history's test fails without the separate key, and if a refutation deletes the failovers.
Seven variants of the first tester's script failed before and pass now, as do three of the second's.

**Cost.** The row's field `nested`. **Limit.** A later crash lists no call whose media stayed within that relay.
