# T20-2: a monitor that reached no relay answered "No loss"

**Found by** an independent tester. `call history` exited with 0, and `loss list` never asked the second, healthy monitor.

**Cause.** A monitor knew of its unwritten rows, but not of its unread ones.

**Fix.** A relay is unread if a neighbor hears it while its polls fail, or if no relay answers and it is not known to have failed. The history is then incomplete, and `loss list` asks further monitors.
Counting every silent relay was rejected: one machine that is switched off would make each query fail. Both commands now read the cluster file once per request (T20-6).

**Tests.** `IsolatedFleetTest` and `test_monitor_that_polls_no_relay_reports_no_clean_history`. Both fail if no relay counts as unread,
and the second also without the history's `incomplete_reason` alone. Both forms of the tester's script pass, and only that script covers the choice between two monitors.
The second also passes the cluster file through a pipe; that check was added later, and not run without the fix.

**Cost.** The field `unread_relay_count`, and status 3 during such a cut.
