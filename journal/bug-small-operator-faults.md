# Four small faults of the operator's tools (T29-11)

An independent tester found them on real processes. The fixes cost nothing.

| Fault | Cause and fix | Test |
|---|---|---|
| After `rm history.sqlite`, `call history` said "No loss" | The new file had no gap. It now has one. | `test_deleted_history_is_reported_as_incomplete` |
| `remove-site` removed gateways without a word | It listed only relays. | `test_remove_site_lists_its_gateways` |
| `validate --previous` refused the file of `move-directory`; new since 0.4.0 | It checked the moved node as if it reloaded. A gateway that gets another address under the same name is still refused, as a running one would. | `test_validate_accepts_a_moved_directory_node` |
| Truncating a running monitor's files kills it with SIGBUS | [Fixed later](bug-truncated-history-index.md). | `test_monitor_survives_the_truncation_of_its_files` |
