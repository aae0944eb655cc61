# A failed gateway's row omitted the calls that could not move (V60)

**Found by** an independent tester, with `monitor/crash_row_omits_stranded_call.py`: after 30 s without audio, `call history` said that nothing had happened.

**Cause.** No relay confirms the silent failure of a gateway with local calls. Its row got only the calls that had moved, and one such call turned off the warning that rows may be missing.

**Fix.** Once half of the calls of its last answer have moved within 3 s, the gateway has failed, and both its row and its active verdict list all of them. With fewer, the warning stays.

**Options.** Taking any move as proof would list every call whenever only the monitor's path fails, because a busy gateway always has a browser that moves.

**A kill during a drain** listed no call, because the node's last answer looked like that of a drain that ended a moment later. A draining node that reports calls now promises to run for 2 s more (`exit_delay_s`), so an earlier outage is a failure, as is the end by `drain_timeout_s`.
Waiting for each browser to appear elsewhere was rejected: it lists those that hang up, and misses those that fail over. A relay promises only from 3 s into its drain, since until then it also lists the calls that have moved; an earlier kill costs them a failover and has no row.
`test_killed_drain.py` shows both. A monitored drain of a gateway ends up to 2.5 s later.

**Open.** A host that dies or hangs refuses no connection, so only moves prove its failure, also in a drain (`KnownIssueHostFailureDuringADrainListsTheCallsThatCannotMove`). A relay's early kill has `test_relay_that_is_killed_early_lists_the_call_that_has_not_moved`.

**Tests.** `FailureListsTheCallsThatFoundNoOtherGateway` fails without the fix. `MoveOfAMinorityOfTheCallsProvesNoFailure` checks the bound.

**Cost.** While a gateway of which few calls have moved is silent, `call history` exits with 3.
