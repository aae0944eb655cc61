# T39-3 to T39-5: three wrong answers of a monitor

An independent tester found them on real processes. Each test fails without its fix.

| ID | Fault | Cause | Fix | Test |
|---|---|---|---|---|
| T39-3 | A monitor that reached no directory node said "No loss" for a lossy call | The row had no call name, and a failed lookup was only logged | The events of a call that has no name after a lookup that missed a majority make a query by name incomplete. Their period is stored as a gap when the lookups end, or the monitor stops. | `test_history_is_incomplete_while_a_row_lacks_the_name_of_its_call`, `EventsOfACallWithAFailedLookupAreAGapUntilItIsNamed` |
| T39-4 | `loss list` took a stale monitor, which listed removed relays | It polled enough nodes, and its file was not compared | Among equal monitors, the one with the command's cluster file wins. | `test_loss_list_skips_a_monitor_that_still_polls_a_removed_relay` |
| T39-5 | The upgrade from 0.4.0 replaced the `error` of stored outages | Without read positions, old outages are inferred again | An inferred outage keeps the stored `error`. | `InferredOutageKeepsTheStoredCause` |

The scripts of T39-3 and T39-4 pass. That of T39-5 still reported one row, whose start had moved by 0.1 s.

**Rejected.** Calling every period with a nameless call incomplete: one such row in a week would fail all queries.

**Limits.** A monitor that is killed within 10 minutes of such a call's last event stores no gap. While no monitor has the command's cluster file, `loss list` asks all of them.

**T43-2, a regression of T39-3's fix.** Another tester restarted the monitor during the directory's outage. The stored gap then failed every query, also after the call had got its name.
Such a gap now holds only while one of its events has a nameless call (`GapOfAnUnnamedCallEndsWithItsName`). If that name never comes, queries that cover its period exit with 3 until retention ends it.

**T45-1, a hole in that correction.** The gap also ended when a nameless event outlasted it. It now holds for every event that overlaps it (`GapOfAnUnnamedCallHoldsWhileItsEventGoesOn`, which failed before).
