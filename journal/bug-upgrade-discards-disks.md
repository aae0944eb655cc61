# T20-4, T20-7, T20-8: the directory id at the end of an upgrade

**Found by** an independent tester. The fix of B19 had caused all three.

| ID | Symptom | Cause |
|---|---|---|
| T20-8 | Three of seven nodes lost power in the upgrade's last second. They archived their intact disks, and a shard lost its joins and kicks. | A disk that had missed the id looked like a backup from before it. The twin: a minority that already had the id looked foreign to the majority without it. |
| T20-4, T20-7 | An empty first node never recovered, and archived its database three times per second. | It drew the id before it had recovered, and no peer took an id from such a node. |

**Fix.** The id spreads in two phases. A disk without an id stores `is_upgrading` once it votes, or copies from such a disk. The first replica draws the id only when that flag is durable on every disk with data,
and only when it has recovered itself. Two disks with the flag are of one directory, also if just one has the id. The flag is cleared once the id is durable everywhere, so that a disk without it is then a backup.

| Other option | Why not |
|---|---|
| Draw only on fresh claims | Power can fail between any claim and the id's arrival. |
| Trust every disk without an id after an upgrade | Reopens B19 for another cluster's 0.4.0 backup. |
| Limit how many replicas of a shard archive | The others would stay blocked. |

**Tests.** `PowerLossWhileTheIdSpreadsAfterAnUpgradeLosesNoCall` (20 timings) and `UpgradeEndsWithEmptyDisks` (24 combinations) fail without the fix.
`UpgradedDirectoryRejectsAForeignBackupOfAnEarlierRelease` checks that B19 stays fixed. `RandomUpgradeTest` crashes, cuts off and erases nodes right after each write of the protocol. It passed with 2,000 seeds, of which CI runs 20.
Of 200 seeds, 42 fail without the wait for durability, and 2 if disks with the flag can be foreign to each other. The tester's three scripts pass. The Spin models take each disk's directory as given, and are unchanged.

**Cost.** One stored flag and two in the challenge. While a node is missing from that last phase, a backup from during another directory's upgrade is trusted.

## What the next tester found

**T22-1, caused by the fix.** With one replica per shard, an empty first node has no donor, so it never recovered and nobody drew the id. An empty disk now also joins a directory without an id when it hears
every node, and one has data. `UpgradeOfSingleReplicasEndsWithAnEmptyFirstNode` fails without that.

**T22-2.** All nodes were restored from backups of both releases, and up to 10 of 60 kicks were lost that every backup held. Whichever side formed a majority first made the other side's disks foreign, also a shard's last copy.
It was [fixed later](bug-mixed-backups.md). The first attempt failed: a disk without an id was archived only if each of its shards had a replica with the id whose disk did not start empty, and otherwise took the id.
The same condition in the other direction would let two disks archive in reliance on each other, so disks without an id made no disk foreign, and took its id if they might have been restored themselves.
That passed 400 seeded restores, but [merged foreign disks and blocked nodes](bug-foreign-disk-in-an-upgrade.md), and was undone.

**Superseded.** [Timelines](directory-timelines.md) replace the inference of this entry, and its tests.
