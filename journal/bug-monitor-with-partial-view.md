# A monitor that saw a part of the cluster answered for all of it (T29-1 to T29-5)

## How it showed

An independent tester found all five on real processes. They are also in 0.4.0.

| ID | Fault | Wrong answer | Cause |
|---|---|---|---|
| T29-1 | A firewall hides added relays from the monitor | "No loss", status 0 | Only a link that was older than the failed polls proved that a relay runs |
| T29-2 | The first monitor has missed a cluster file | "No hop is losing packets" | It counted only the relays of its own file |
| T29-3 | A gateway refuses or misses the polls | The same | Gateways were not counted |
| T29-4 | The first monitor's site is cut off | Eight working relays are `unreachable`, and real loss is hidden | A relay that seems to have failed was not "unread", so both monitors tied |
| T29-5 | Only the monitor's own path fails | "Joins are refused", and a critical alert | Failed polls of most replicas counted as a blocked shard |

## Fix

- A relay is unread if any neighbor hears it now, whatever the monitor's file says. That also covers a relay that crashed and returned with another token. A gateway is unread unless it answers or is known to have failed.
- `loss list` takes the monitor with the most answering nodes. `call history` drops an outage of a node that answered another monitor throughout.
- A replica that a peer reaches is not down. While the monitor misses half of the running relays, a replica is down only if a peer has lost it. A monitor that knows all shards to be available vetoes the alert.
- `trace` says that the path may lack a browser's hops if a gateway did not answer.

The first form of the history's rule needed 3 s of answers before the outage, and so missed the tester's cut right after the start.

## Tests

`UnreadNodeTest`, `ShardHealthTest.ShardsAreUnknownIfOnlyAPeerReachesMostReplicas` and `FailedPollsOverAFaultyPathBlockNoShard`, `HistoryMergeTest.RelayThatAnsweredAnotherMonitorThroughoutHadNoOutage`,
`test_loss_list_uses_the_monitor_that_polls_the_most_nodes` (which also covers T20-2) and `alerts_test.yml`.
`test_trace_says_that_a_silent_gateway_may_hide_hops` has the line of `trace`.

## Cost and limits

While any node is down, `loss list` asks every monitor. `call history` exits with 3 while a gateway's machine is silent for over 12 s, unless a relay or a moved browser confirms its failure. The first form ignored the browsers, which failed `test_failed_gateway_is_recorded_for_its_calls`.
A monitor cannot notice an added gateway that its file lacks.

## Regressions of the first fix

A second tester found four within 15 minutes.

| ID | Fault | Correction | Test |
|---|---|---|---|
| T32-2 | One unread relay hid the failure of all directory nodes | The path counts as faulty from half of the relays | `PathIsFaultyOnlyIfHalfOfTheRelaysAreUnread` |
| T32-3 | A stale monitor, which did not know the blocker, vetoed the alert | Zeros are exported only if all shards are available | `test_monitor_exports_zeros_only_while_all_shards_are_available` |
| T32-4 | Two monitors erased each other's row of an outage under 4 s | Any failed poll ends the period of answers | `FailedPollEndsTheAnswerPeriod` |
| T32-5 | A monitor of 0.4.0 counted as polling nothing | It counts as polling everything | `test_loss_list_accepts_a_monitor_that_reports_no_node_count` |

## A cut-off monitor's own dashboard and metric (the rest of T29-5)

They said that joins are refused, and advised `move-directory` for working nodes. A monitor sees the same polls and reports whether its site is cut off or the others are lost, so no rule can decide that.
Counting the shards as unknown was rejected: a real loss of two of three sites would lose its critical alert.
If half of the relays fail their polls, the banner and the metric's `cause` now name both possibilities, and the action begins with a check from another site. The metric keeps its value, which is true of that site.
`test_monitor_that_reaches_only_its_site_says_that_it_may_be_cut_off` shows it.
