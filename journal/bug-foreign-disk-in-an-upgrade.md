# T25-1 to T25-3: a foreign disk beside disks without a directory id

**Found by** an independent tester. The [attempt to fix T22-2](bug-upgrade-discards-disks.md) had caused all three.

| ID | Symptom | Cause |
|---|---|---|
| T25-1 | After a power loss in an upgrade, one foreign backup replaced 20 of 20 calls of a healthy majority. | A recovered disk that had ever needed all its peers took the id of one unrecovered disk. |
| T25-2 | A node with a foreign backup, or one that had missed a downgrade, stayed blocked. | Disks without an id made no disk foreign. |
| T25-3 | Beside two empty disks, a foreign 0.4.0 backup replaced 10 of 20 calls. | As the last copy of one shard, the whole disk took the id. |

**Fix.** That attempt is undone. A new seeded test then found an older twin of T25-2 in 5 of 100 seeds: a rebooted node waited for the foreign one, which waited for a recovered majority.
Now a majority without an id makes a disk foreign as soon as one of its disks is recovered.

| Other option | Why not |
|---|---|
| Let the time of a restore expire | T25-1 remains until it does. |
| Keep a last copy only in a directory that once had no id | T25-3 remains in every upgraded directory: no claim tells its own 0.4.0 backup from another's. |
| Keep only the shards that have no other copy | Still merges foreign calls. |
| Require no recovered disk in that majority | Two old backups would outvote a current disk after its reboot (`TwoBackupsOfAnEarlierReleaseDoNotOutvoteARebootedNode`). |

**Tests.** These fail without the fix: `ForeignBackupIsNotMergedAfterAPowerLossInTheUpgrade`, `ForeignBackupOnTheLastNodeOfAnUpgradeIsNotMerged` (which had required the block),
`NodeThatMissedADowngradeAndTheNextUpgradeRecovers` and `ForeignBackupOfAnEarlierReleaseIsNotMergedBesideTwoEmptyDisks`. `OneForeignBackupIsArchived` and `EndsWithOneIdAndEveryDisk` pass with 1,000 seeds each.
The testers' scripts for T20-4, T20-7, T20-8, T22-1, T25-1 and T25-2 pass. That for T25-3 merges nothing, and like its control loses the 3 calls that have no replica left.

**Cost.** T22-2 is open again. These cases have a `KnownIssue` test:

- T22-2: a restore of all nodes from backups of both releases can archive every copy of a shard. Its seeded test, now `RestoreOfBackupsFromBothReleasesBlocksNoNode`, requires only the calls that have a kept copy.
- That test fails with 5 of 1,000 seeds (295, 328, 925, 946, 961), each with three disks on either side. A rule that breaks the tie would also let two foreign disks of four take over.
- If all nodes reboot in an upgrade and one has a foreign backup, it is merged, as in 0.4.0. See the last option above.

**T25-7, open.** After two of three nodes return to 0.4.0, one that reboots into 0.5.0 has a single witness of the id, and waits for a second.
No document promises a downgrade, and taking the id from one witness would also admit a foreign 0.4.0 backup. `KnownIssueRebootIntoASecondUpgradeWaitsForADowngradedPeer` shows it.

All four were [fixed later](bug-mixed-backups.md).

**Superseded.** [Timelines](directory-timelines.md) replace the inference of this entry, and its tests.
