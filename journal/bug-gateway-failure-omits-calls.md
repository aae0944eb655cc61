# A failed gateway's row omitted the calls that could not move (V60)

**Found by** an independent tester, with `monitor/crash_row_omits_stranded_call.py`: after 30 s without audio, `call history` said that nothing had happened.

**Cause.** No relay confirms the silent failure of a gateway with local calls. Its row got only the calls that had moved, and one such call turned off the warning that rows may be missing.

**Fix.** Once half of the calls of its last answer have moved within 3 s, the gateway has failed, and both its row and its active verdict list all of them. With fewer, the warning stays.

**Options.** Taking any move as proof would list every call whenever only the monitor's path fails, because a busy gateway always has a browser that moves.

**Open.** A node that is killed while it drains lists no call. Its last answer looks like that of a finished drain, so the monitor would have to wait for each browser to appear elsewhere.

**Tests.** `FailureListsTheCallsThatFoundNoOtherGateway` fails without the fix. `MoveOfAMinorityOfTheCallsProvesNoFailure` checks the bound.

**Cost.** While a gateway of which few calls have moved is silent, `call history` exits with 3.
