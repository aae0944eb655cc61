# J9: a restore undid kicks that a disk still had

**Found by** a review of the documented limits. `restore FILE --keep-members` admitted a token that was kicked after the backup, and made its member a member again.

**Cause.** The file replaced what the remaining disks held. A shard stops when most of its disks are lost, so one with the later kicks, mutes and joins is often left.

**Fix.** Each register gets the value with the higher ballot of the file and the disks, if a disk is intact and they share a timeline. To go back to a backup on purpose, the manual already says to empty all disks.

**A file from before a restore onto empty disks** has another directory id, and the first version then ignored the disks. An independent tester restored one file twice, and the second time undid 8 of 8 kicks.
Such a restore starts above its file's ballots, but a disk of the abandoned history can have higher ballots too. So across ids, a disk's value also has to have changed after the file's time (`DiskOfAnEarlierHistoryReplacesNoValueDespiteHigherBallots`).
If both histories have changed a call, one value wins (`KnownIssueRestoreKeepsTheKicksOfTwoHistories`); keeping both needs a merge of rosters, revocations and events.

**Open.** Without any disk nothing knows of a later kick, and an unused token has the same claims whether or not it was revoked (`KnownIssueRestoreWithMembersKeepsALaterKick`). Refusing all earlier tokens is what a restore does without `--keep-members`.
Doing it for joins alone would still revive a kicked member of the backup, and end the reloads of all others.

**Test.** `test_restore_of_a_file_keeps_the_later_kicks_of_the_remaining_disk`.

**Cost.** None.
