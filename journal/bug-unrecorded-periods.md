# The history took missing data for the absence of a fault

**Cause.** A monitor stored a gap only if it noticed one and lived to write it. A killed or paused monitor stored none, and the calls that awaited a lookup were known only in memory, so a restart never named their rows.

**Fix.** The file holds what was done: the periods of recording, and the calls without a name. Gaps are derived at a query, over all monitors that answer. A restart resumes the lookups. Older files get both tables when they are opened.

| When does a gap give exit status 3? | Outcome |
|---|---|
| Always | Rejected: a query that finds its rows would fail for a week after a restart. |
| If it overlaps the call's lifetime | Rejected: needs a further row per call, and a name can be used again inside the gap. |
| **If no row is found** | Chosen. A query for a clean call needs `--since` after a restart of the only monitor. |

**Directory outages** are rows of their shards, so a call that could never start has one. An outage needs two samples, or 10 s if the monitor has not yet seen the directory work; otherwise each start of a cluster would be one.

**Refuted failures.** A `failover` row says whether the failure was confirmed. A refuted outage that only neighbors implied loses its row, and the silences that it had explained are judged again. That last part has no test.

**A firewall before a removal.** The neighbors close their links then, so the monitor sends the relay a datagram for an unknown session. A reset shows that it runs. If UDP is blocked too, the monitor asks one relay of that site and one of another to send the datagram, as in SWIM's indirect probe (`RelayThatOnlyOtherRelaysReachIsNoCrash`). Rejected: the time at which a neighbor last heard the relay, which on an idle link is up to 10 s before the block; and listing calls only after a client's failover report, which loses the crash whose clients died with it.

**Not reproduced.** A crash's row that was lost after a restart on a full disk. Rows in memory end with their process, and that time is now a gap.

**Tests.** `test_history_shows_a_killed_monitor_and_a_directory_outage`, `HistoryTest`, `HistoryMergeTest`, `RefusedPollsOfARelayThatAnswersOnUdpAreNoCrash`.
