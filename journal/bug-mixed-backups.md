# T22-2, T27-5, T25-7: a disk without a directory id could not prove its origin

**Found by** independent testers. [An earlier fix](bug-upgrade-discards-disks.md) had been [undone](bug-foreign-disk-in-an-upgrade.md).

| Case | Symptom |
|---|---|
| T22-2, T27-5: all nodes restored from backups of both releases | Every copy of a shard was archived, and up to 16 of 60 kicks were lost. |
| The same with half of each | Shards stayed blocked. |
| All nodes reboot in an upgrade, and one has a foreign backup | It was merged. |
| T25-7: a reboot into a second upgrade | The node did not recover. |
| Two replicas do so together (a tester's lead) | Both were archived, and the third lagged. |

**Cause.** A claim did not tell a 0.4.0 disk of this directory from one of another. So every rule that counted claims either merged foreign disks or archived good ones.

**Fix.** Release 0.4.0 does store evidence: random lineage ids, its own and the last five of each peer. A disk now keeps those for good when it is upgraded, and passes them to empty disks (`directory/disk_origin.h`).
It also keeps the recent lineages of its peers, for those that return to 0.4.0.

- With a common lineage, a disk takes the other's id and is never archived.
- If both know lineages of the same node and share no lineage, they exchange no data, also if neither has an id.
- A majority archives a disk only if it holds each of the disk's shards, unless one side has an id and provably never ran 0.4.0. Otherwise the shards block, and `status` names the nodes.

| Other option | Why not |
|---|---|
| Only block instead of archiving | Every mixed restore would need an operator, and foreign disks would still be merged in an upgrade. |
| Compare the lineages that a disk knows now | A foreign disk learns those of a 0.4.0 peer, which talks to anyone. |
| Record every peer's lineage while recovered | An empty disk talks to both sides, and its lineage linked them in 5 of 1,000 seeds. |
| Separate only disks that both know most nodes | With 5 to 12 nodes and mostly two shards, a foreign disk was merged or blocked nodes in 12 of 200 seeds. |
| An option that makes a node trust its disk | Left in a unit file, it would disable the check. Release 0.4.0 merges any disks, and serves as the way out. |
| Run only the unproven node on 0.4.0 as that way out | Stayed blocked beside an empty disk, on real processes. All blocked nodes have to. |

**Tests.** `DiskOriginTest` restores 3 to 7 nodes from eight kinds of disk, in random order and with reboots. Before the fix, its three properties failed in 50, 20 and 53 of 100 seeds. None of 1,000 failed afterwards. It now has up to 10 nodes and also two shards, and passes 400 seeds, of which CI runs 16.
The four `KnownIssue` tests are now plain ones, and `TwoReplicasThatRebootIntoASecondUpgradeKeepWhatTheThirdLacks` is new.
On real processes, 13 mixed restores on 4 to 7 nodes lose and archive nothing. The testers' scripts for T20-4, T20-8, T22-1, T25-1, T25-2 and T25-7 pass, as do 20 rounds of the upgrade fuzzer. That for T25-3 equals its control.
Both documented ways out ended every block that was tried, and lost no kick that a right backup held.

**Cost.** About 80 stored bytes per node of the directory, which a challenge carries only while the ids differ or are missing.
Some restores that were decided by a guess now block until an operator acts: a foreign 0.4.0 backup beside rebooted nodes without an id, and a backup that is five reboots of every machine older than the others.

**Limits.** A node that runs 0.4.0 merges anything. Disks of releases before 0.4.0 have no lineages, and are trusted during an upgrade as before.
A recovered majority of such very old backups that holds every shard archives the newer disks, as it would foreign ones.

**T32-6, open.** An independent tester restored one such old backup beside two recent ones of 0.4.0, which blocks. Letting the two outvote it would also let two old backups archive a current disk after its reboot.

**Superseded.** [Timelines](directory-timelines.md) replace the inference of this entry, and its tests.
