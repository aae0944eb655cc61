# Wrong capacity, false restarts, and faults of the dashboard (V66, V67)

**Found by** an independent tester, in Chromium on `listcast up`.

| Symptom | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| Two relays on two CPUs showed 4 cores. | Nodes reported only the host's processors. | They report their CPUs and their quota's cgroup. A host has the union of the CPUs, and each quota once. | `test_relays_that_share_one_cpu_have_one_core` |
| Each new cluster recorded restarts. | A refused poll before a node's first answer counted as a crash. | One such poll is no outage. Several keep their own error. | `FailedPollsBeforeTheFirstAnswerAreNoRestart` |
| A restart lost a minute of peaks. | The file was saved only periodically. | It is saved at the exit. | `test_peaks_are_saved_at_the_exit` |
| Recent calls stayed green beside a paused monitor, and an outage hid the similar names. | A refresh of 30 s; only 404 showed them. | The list also polls the status; 503 shows them too. | `test_recent_calls_outlast_the_directory_but_not_the_monitor` |
| A peak had no time, and labels overlapped on phones. | | The peak has its age, and labels wrap. | `test_capacity_dates_its_peaks_and_keeps_labels_beside_their_values` |
| A time range scrolled to the top, and Find kept a trailing space. | | | `test_time_range_keeps_the_scroll_position`, `test_find_ignores_a_trailing_space` |

**Rejected:** reporting each node's own usable processors as the host's. It would count one node's share for a relay and a gateway that are pinned to different CPUs.
Quotas are tested only in `NodesShareOnlyTheirAllowedCpusAndTheirQuotas`, without a real cgroup.

**Open.** "Seen" is the time of the last name lookup, and the time before a monitor's first start is no gap. A gap there would make every `call history` without `--since` exit with 3.

**Unchanged.** A link that is dead in one direction counts as two that are down, because its session carries neither. Sites that share one host each count its processors.

**Cost.** A status reads the cgroup files, and a monitor's exit waits for one synced write.
