# B18: three added nodes formed a second, empty directory

**Found by** an independent tester, who distributed three `add-directory` edits as one file. Kicked tokens joined second instances of calls.

**Cause.** The old nodes refused the file. Shards whose replicas were all new recovered from each other's empty disks.

**Fix.** Recovery from all peers needs a disk that belongs to a directory, and a directory gets its id only when every node of the file runs with
that placement. A majority would not do: four new nodes outnumber three old ones. Relays, gateways and `validate` refuse the file too (bug-validate-skipped-step.md).

**Tests.** `StepTest.EmptyNodesStartNoShardBesideNodesThatRefuseTheirFile` fails without the fix, and so does the model with `EMPTY_NODES_START_A_SHARD`.
The tester's `operator/add_three_directories_at_once.py`: 0 of 96 calls are denied or admit a kicked token.

**Cost.** The first start waits for all directory nodes, not only a shard's replicas. `status` names the missing ones. A disk that no directory has used takes any placement, so a dead one can be removed.

**Superseded.** [Timelines](directory-timelines.md) replace the inference of this entry, and its tests.
