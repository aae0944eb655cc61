# T29-8 (open): a restore from before a removal waits for the removed node

**Found by** an independent tester: 49 of 64 shards stayed blocked, and `status` gave a cause that was false. Release 0.4.0 becomes ready.

**Cause.** The restored disks take the step again. None is provably current, so each needs a copy from every previous replica.

**Why the wait stays.** In another history, a join is saved on the removed node and one other replica. That replica gets an old backup, all machines reboot into the new file, and the removed node starts last.
Until it does, the others have disks from before the step and no restart markers, as after the restore. A rule that ends the wait therefore loses a saved join after the fault of one disk.
A timeout only sets how late that node has to be. `RebootIntoARemovalKeepsAJoinThatOnlyTheRemovedNodeHas` now covers that history.

**Changed.** `status` names both causes, and says how to start the node on another machine. The manual says to take new backups after a step.

**Test.** `KnownIssueRestoreFromBeforeARemovalWaitsForTheRemovedNode`, which also checks that the remedy loses nothing.

**Later.** `listcast directory restore` installs the shard under the current placement, without the removed node (`RestoreFromBeforeARemovalNeedsNoRemovedNode`). Copied files still wait.
