# `directory init` on nodes of 0.6.0 admitted kicked tokens

**Found by** an independent tester. The upgraded command initialized emptied nodes that all still ran 0.6.0. It exited with 0, and 20 of 20 kicked tokens were admitted again.

**Cause.** The nodes refuse the earlier tokens, and those of 0.6.0 cannot. The command learned that only from the answer to the initialization, and took it for "no revocation is needed".

**Fix.** A node's disk report has `can_revoke_tokens`. If tokens must be refused and `replica_count` nodes lack it, the command changes nothing and exits with 3. It does not exit with 6, which scripts take for "already initialized".
One upgraded replica per shard suffices. The command counts nodes and does not compute the placement, so it can refuse needlessly.

**Test.** `test_init_changes_nothing_if_a_shard_could_not_refuse_earlier_tokens`, with mocks of the earlier nodes, failed before the fix.

**Cost.** A new cluster of 0.6.0, with files that 0.6.0 generated, needs `--keep-tokens` or its own release's command. The command of 0.6.0 on nodes of 0.6.0 still admits the tokens.
