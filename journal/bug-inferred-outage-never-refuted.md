# T39-6: a monitor that was cut off kept failures of healthy relays

**Found by** an independent tester, when a cut ended in stages. It is also in 0.4.0.

**Cause.** The monitor infers a failure from the neighbors that it can poll, and never reviewed it when the others answered again. The merge of `call history` dropped a refuted outage, but not its failovers.

**Fix.** An inferred outage loses its calls and failovers if the same process answers again, reports no stall, and a neighbor kept hearing it.
`LateReportOfANeighborThatHeardTheRelayRefutesOnlyAFalseFailure` fails without the fix. In one run of each of the tester's scripts, 0 of 8 and 0 of 12 monitors named a healthy relay.

**Limits**, from reading. The refuted row stays, without calls. That monitor has no rows for dead links that ended before the refutation. A relay whose neighbors all lost it still counts as failed.

**T45-2, a regression, undone.** The merge at first dropped a refuted outage's failovers too. During a cut between two sites with a monitor each, each refutes the other's outages, and `call history` printed nothing and exited with 0
(`MonitorsOnBothSidesOfACutKeepTheirFailovers`). Such a failover did happen, although its relay did not fail, so it is printed again (`KnownIssueRefutedOutageKeepsItsFailover`).
