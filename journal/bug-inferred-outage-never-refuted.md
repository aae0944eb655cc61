# T39-6: a monitor that was cut off kept failures of healthy relays

**Found by** an independent tester, when a cut ended in stages. It is also in 0.4.0.

**Cause.** The monitor infers a failure from the neighbors that it can poll, and never reviewed it when the others answered again. The merge of `call history` dropped a refuted outage, but not its failovers.

**Fix.** An inferred outage loses its calls and failovers if the same process answers again, reports no stall, and a neighbor kept hearing it. The merge drops the failovers too.
`LateReportOfANeighborThatHeardTheRelayRefutesOnlyAFalseFailure` and `RefutedOutageCausedNoFailover` fail without the fixes. In one run of each of the tester's scripts, 0 of 8 and 0 of 12 monitors named a healthy relay.

**Limits**, from reading. The refuted row stays, without calls. That monitor has no rows for dead links that ended before the refutation. A relay whose neighbors all lost it still counts as failed.
