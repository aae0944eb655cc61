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
| Compare a rebooted disk with the position that an untouched peer saw | That peer has nearly all the later changes itself, and the cold start merges them. It would mostly turn a right merge into a stop. Built later, below: "nearly all" is a guess. |

## With a reboot: witnesses

Disk snapshots and a reboot leave no marker. The shard went back silently even when a running node had seen later positions, and it gave its members' later rosters a higher version with the old content, which
undid their kicks. Now each of these stops the shard as "most disks are empty, damaged or old", until the right disks return or the operator restores.

| Witness | Evidence |
|---|---|
| The remaining replica, or a node of other shards | Its first challenge has the position at which it last saw the node. A reboot started a new lineage before that comparison, so it never matched. The node now compares it with the disk that it loaded. |
| The same, after the cold start | Each replica would find itself old, and copy from the two that had not yet. So the timeline collects the names of such disks, and copy requests and the catch-up spread them. |
| A member, or a gateway for it | A receipt: the call's version and the timeline, with a MAC. It counts only against the cold start that directly continued that timeline. |

| Other option | Finding |
|---|---|
| Compare positions by disk id, across lineages | Built first. One disk of an abandoned history had seen higher positions of the two right disks, and marked *them* as old (`AbandonedBackupTest`). |
| A late witness makes the whole node recover | Built second. In seed 50004816 a node had long recovered from its old disk when another old disk told it so, and the shard stopped. Only a copy that is still relied on counts now. |
| The signed roster as the member's proof | It names no timeline. A member could keep one from before an operator's restore, and stop the shard after any later power loss. |
| Repair the call from the member's roster | A roster has no revocation, no other member's secret, and nothing of other calls. The shard would look right and still admit kicked tokens. |
| Check receipts also if a replica kept running | That replica may vote between the read and the rotation, so a true receipt could exceed what the cold start found. It is a witness itself. |

Each of the first four tests of `SnapshotTest` fails without its witness. `PowerLossesDuringChangesStopNoShard` and the simulator check that no true power loss stops a shard. Six tests of what follows an
unnoticed rollback now hide the receipts, as clients of 0.5.0 would. An old disk that a peer recognizes no longer stops a cold start beside two intact ones.

## What remains

**Claim.** No protocol both recovers unattended from a power loss and keeps every change when most disks are rolled back with a reboot, unless it hears from a witness first.

**Proof.** Take copies at time t. In history 1, all replicas lose power at t and start at t'. In history 2 they run on, a majority saves a change, and at t' all start from the copies. In both, whoever has seen that
change is unreachable until t''. Up to t'' each replica has the same files, memory, clocks and messages in both, so it acts alike. If it answers a join before t'' in history 1, it does so without the change in history 2.
A witness may be gone for good, so no finite wait separates them. It is the argument of [restored memory](bug-memory-restore.md), and `KnownIssueCopiesOfMostDisksLookLikeAPowerLoss` keeps it.

Release 0.6.0 did not wait for members, and left three kinds of witness unused: a node after a reboot between the copy and the rollback, a member after a second cold start, and a member beside a replica that kept running.
[A later change](bug-rollback-witnesses.md) uses them. A member of release 0.5.0 has no receipt.
