# A crashed relay that left the cluster file within a second had no history row

**Found by** an independent tester, as a lead, and reproduced with a unit test.

**Cause.** A reload ended the polls of a removed relay. Without a failed poll, its last answer counted as its final state.

| Option | Outcome |
|---|---|
| Infer the crash from its neighbors' silence | Rejected: they reload too, and may close the link before it has a verdict. |
| **Poll it once more at its removal** | Chosen. Gateways use the same code. |

**Test.** `RemovedRelayTest.CrashAfterTheLastPollIsStoredWithItsCalls` fails without the fix.

**Cost.** A reload that removes nodes waits for one concurrent poll of each: 2 s if a host has just fallen silent. A node that is already `unreachable` is not polled.

## A stall

A relay that hung failed only that one poll, and one timeout proves nothing. It is now polled until it answers or has failed twice, and then lists its calls without
its neighbors' verdicts. With the second poll alone, the tester's script still found no row for the call.

**Tests.** `StallAfterTheLastPollIsStored`, an expected failure before, fails without the second poll, but passes if the neighbors' verdicts are required again.
`TwoTimeoutsAtARemovalAreAFailureWithoutASilentLink` was added for that, and then fails.

**Cost.** Such a reload takes 4 s instead of 2.
