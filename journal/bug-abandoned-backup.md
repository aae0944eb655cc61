# T32-1 (partly open): a backup of an abandoned history replaced saved changes

**Found by** an independent tester. All nodes are restored from backups a, and save changes. Then one is restored from its later backup b. All 20 rosters became those of b.
Across an upgrade, b had been archived until [disks could prove their origin](bug-mixed-backups.md), so that fix caused two of the tester's three cases.

**Cause.** The first restore sets the ballot counter back. A recovering node kept its own values, and those of b had the higher ballots.

**Fix.** A shard that recovers from a recovered majority takes exactly that majority's values and purge floor, as an empty disk would. Erasing its own at the start would lose a change if a donor's disk failed meanwhile.

**Test.** `AbandonedBackupTest.ReplacesNoChangeOfARecoveredMajority`. The tester's `--case=plain` and `--case=old` pass, in one run each.

**Cost.** One map entry per call during a recovery.

**A second cause (`--case=rollback`).** Both upgrades gave the peers the epoch 1, with different lineages, which they took for their own rollback. Ignoring only an unrecovered node's report still lost 14 of 20 calls, once its first shard had recovered. A disk that is not current now forgets that epoch
(`BackupOfAnEarlierUpgradeRollsBackNoPeer`). Such a witness exposes a former 0.4.0 machine only by its list of ended lineages, as in 0.4.0.

## A third cause: b had seen later epochs of its peers

An epoch was a ballot counter, so the restore set it back too. The peers took b's report for their own rollback, and all three merged their disks.

**Fix.** An epoch is the Unix time in microseconds, or one above the highest that the node and its peers know of it if that is more. A wrong clock therefore reorders no lineages that a donor has seen,
and [a former machine](bug-former-machine.md) is still exposed (`FormerMachineIsDetectedAfterAllClocksWereSetBack`). Ignoring the reports of unrecovered nodes would have given that up.

**Test.** `BackupThatHasSeenMoreRebootsRollsBackNoPeer` fails without the fix. On real processes, with three reboots of each node before b, 0 of 60 rosters were wrong (0.4.0: 60), in one run each.

**Cost.** About 4 bytes per epoch in a challenge. If most clocks were ahead when b's peers rebooted, the fault remains until that time has come.

The first version also drew one ballot less per recovered shard, which lowered all roster versions. With only that difference, `scenario.relays.full-site` failed at commit 67c7a71d: one sender's video stopped for 1.007 s while the overloaded site moved calls.
The ballot is drawn again, and seeds 1 to 6 pass. That gap is not traced, and other changes of timing can bring it back.

**Open.** If a peer reboots while b is restored, no majority is recovered, and the highest ballots win (`KnownIssueAbandonedBackupIsMergedIfAPeerRebootsToo`).

| Considered, not built | Why not |
|---|---|
| Raise the ballot counter to the Unix time in each recovery from all peers | Every power loss would give versions 16 digits. They would exceed the jump that a poll may cause, so a rebuilt directory could no longer remove members. |
| Discard a value that is above the restore's counter and dated before it | A clock step before a power loss would discard saved changes. |

**Open (T41-3), also before the fix.** Another tester confirmed the cost above, with clocks that were 1 h ahead at the first start only: 20 of 20 joins and kicks were lost.
Until that hour has passed, an epoch only counts reboots (`KnownIssueAbandonedBackupIsMergedAfterTheClocksWereAhead`). No fix was tried.

**T41-4, caused by the fix.** During an upgrade, a node with an empty disk and a slow clock got a lower epoch than its former one, because donors of 0.4.0 report none. A returning peer then forced a second recovery.
An epoch now follows the clock only once the disk has the directory's id, which needs every node upgraded. `SlowClockDuringAnUpgradeCausesNoRollback` fails without that.
By the code, the third cause therefore remains between two lineages that both began without an id.

**Open (T46-2).** While a node still runs 0.4.0, an epoch is only a counter, and an independent tester lost 20 of 20 joins in this sequence, as with 0.4.0. Epochs that followed the clock during the upgrade prevented that, but caused T41-4.
`KnownIssueAbandonedBackupIsMergedAfterTheClocksWereAhead` shows the same cause; no test has this trigger.

**Superseded.** [Timelines](directory-timelines.md) replace the inference of this entry, and its tests.
