# B19: a wrong backup on one node destroyed calls on all replicas

**Found by** an independent tester, with another cluster's backup and with one from before a rebuild.

**Cause.** Only the node's name was checked. Recovery kept the backup's higher ballots and purge floor, and catch-up spread them.

**Fix.** A disk stores the cluster's name, and a random directory id (`directory/disk_identity.h`). Nodes with different ids exchange no data. A node without a recovered shard
that most nodes contradict renames its database and starts empty.

| Option | Finding |
|---|---|
| An id in the cluster file, or derived from the keys | A rebuild keeps both files. |
| Discard every disk that is not provably current | Power loss on all replicas would lose everything. |
| **An id that the nodes draw** | Chosen |

Disks of earlier releases have no id. They get one when all nodes are upgraded and recovered, so an id-less disk with data that appears later is a backup, and is set aside too.
Until then, such backups are trusted as before. With one replica per shard, a node keeps its backup and takes the others' id; the first version
would have set the only copy aside.

*Wrong guess:* that 0.4.0 ignores new fields. It answers a challenge with the same message, so its answers carried the receiver's own claim. In an upgrade with a reboot of each node, on real
processes, the id was drawn too early and the last node set its disk aside. `parse_challenge` now drops such fields (`ChallengeCodecTest`), and that upgrade keeps every disk.

**Tests.** Six cases of `DiskIdentityTest` and `test_directory_storage.py::test_backup_from_before_a_rebuild_is_archived` fail without the fix; the model has `FOREIGN_DISK_IS_MERGED`.
The tester's `restore/other_clusters_backup_overwrites_calls.py` is refused by name, and `own_backup_after_rebuild.py` loses 0 of 24.

**Cost.** Three stored fields, and one in the challenge. A backup from before the upgrade counts as an empty disk unless all nodes are restored.

**Superseded.** [Timelines](directory-timelines.md) replace the inference of this entry, and its tests.
