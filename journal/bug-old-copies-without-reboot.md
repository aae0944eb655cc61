# Old files that were copied back lost the later changes without notice (narrowed)

**Problem.** An operator stops most directory nodes, copies earlier files back or deletes the write-ahead logs, and starts them. The disks did not match their restart markers, which is also so after a
power loss. They counted as intact, a cold start merged them, and every later join and kick was gone. `test_old_copies_on_all_nodes_stop_the_directory` showed all nodes `ready` on real processes.

**Fix.** The marker also holds the disk's id and its count of synced changes. A disk with that id and a lower count has provably lost writes, and is marked as damaged in the same file. With most disks damaged the
shard stops, and serves everything again once the right files return. The id is what an [earlier attempt](directory-timelines.md) lacked: the right disk also differs from the marker after an empty start, but has another id.
The two numbers take the end of the segment's path field, because a segment of another size would make an upgraded node refuse to start. They cost one parse of the node record per batch.

| Other option | Finding |
|---|---|
| Store the file's birth time, and distrust a file with another one | Also catches copies onto fresh machines. But stopping all nodes and moving their current files, which loses nothing, would stop the directory, as would every move of a single replica. It misses `cp` over the file, and block snapshots. Not built. |
| The same with the change time of a sentinel file | A recursive `chown`, as Kubernetes does at a mount, would turn each power loss into a stop. Not built. |
| Compare a rebooted disk with the position that an untouched peer saw | That peer has nearly all the later changes itself, and the cold start merges them. It would mostly turn a right merge into a stop. Not built. |

**What remains.** Old files *and* a reboot on most replicas, as with disk snapshots. Each node then has exactly the files, memory and messages that it would have after a power loss at the time of the copy, so no rule can stop
one and let the other recover unattended. It is the argument of [restored memory](bug-memory-restore.md). `KnownIssueCopiesOfMostDisksLookLikeAPowerLoss` keeps that case.
