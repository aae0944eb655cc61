# T32-1 (partly open): a backup of an abandoned history replaced saved changes

**Found by** an independent tester. All nodes are restored from backups a, and save changes. Then one is restored from its later backup b. All 20 rosters became those of b.
Across an upgrade, b had been archived until [disks could prove their origin](bug-mixed-backups.md), so that fix caused two of the tester's three cases.

**Cause.** The first restore sets the ballot counter back. A recovering node kept its own values, and those of b had the higher ballots.

**Fix.** A shard that recovers from a recovered majority takes exactly that majority's values and purge floor, as an empty disk would. Erasing its own at the start would lose a change if a donor's disk failed meanwhile.

**Test.** `AbandonedBackupTest.ReplacesNoChangeOfARecoveredMajority`. The tester's `--case=plain` and `--case=old` pass, in one run each.

**Cost.** One map entry per call during a recovery.

**A second cause (`--case=rollback`).** Both upgrades gave the peers the epoch 1, with different lineages, which they took for their own rollback. Ignoring only an unrecovered node's report still lost 14 of 20 calls, once its first shard had recovered. A disk that is not current now forgets that epoch
(`BackupOfAnEarlierUpgradeRollsBackNoPeer`). Such a witness exposes a former 0.4.0 machine only by its list of ended lineages, as in 0.4.0.

**Open.** In `KnownIssueAbandonedBackupWithLaterEpochsIsMerged`, b has seen later epochs of its peers. They take that for their own rollback, and all three merge their disks.
Not tried: ignoring the epochs that an unrecovered node reports. A rebooted witness would then no longer expose [a former machine](bug-former-machine.md).
