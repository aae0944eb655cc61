# The directory never guesses

**Problem.** A shard without a recovered majority merged all replicas by highest ballot. That is right after a power loss, and wrong for disks that are empty, damaged, or of a history that a restore abandoned.
Release 0.5.0 compensated with about 400 lines that inferred a disk's origin, with clock epochs, and with a two-hour wait for returning disks. Each of those fixed one tester's case and left the next
([abandoned backups](bug-abandoned-backup.md), [empty starts](bug-disks-returned-after-empty-start.md), [mixed backups](bug-mixed-backups.md)). Four known issues lost saved joins and kicks.

**Decision.** A replica votes only on state that its marker proves, that it copied from a recovered majority or a handover, or that it merged from all replicas with a majority intact and on one timeline. Anything else stops the shard.
Only an operator creates a directory or declares a loss, as in etcd, CockroachDB and TigerBeetle.

| Option | Finding |
|---|---|
| A command for every cold start | Simplest, but a power loss would no longer recover unattended. |
| The timeline of most disks wins | Two old files outvote the only current disk (`TwoDisksFromBeforeTheLastColdStartDoNotOutvoteTheThird`). |
| Remember ancestors, and ignore a disk whose timeline is one | Would spare the stop for one old file beside a power loss. Not built: it is one more inference. |
| Rotate at every restart | Fences more files, but any restored file plus one reboot would then stop the shard. |
| Count a disk that differs from an existing marker as old | Would catch copied files without a reboot. But the right disks differ from the marker too when they return after an empty start. Built later [with a position](bug-old-copies-without-reboot.md). |
| **Unanimity of the intact disks; rotation at each cold start and after the upgrade** | Chosen |

## Parts

- **Staged copies.** Chunks were applied as they arrived, so a refusal came too late, and a copy from a majority kept the calls that only the own disk held. Each donor's copy now stays in memory until the decision. Equal ballots share one value.
- **Damage is durable.** The repair of a file makes it consistent, so a crash before the first batch would have hidden the loss. The repair writes a `damaged` entry in the same file.
- **Rotation.** The first design drew a random id per rotation, and erased the ids that it had read. A rotation that outlived a peer's restart could then erase the id that this peer had just copied, and a later power loss would stop for good.
  The id is now a hash of the replicas' boot ids: concurrent rotations agree, and a node refuses one from before a restart that it knows of.
- **Initialization.** With an id that the command sends, an interrupted command could not be told from a directory that had lost disks. Each disk stores a nonce instead, and the id is their sum, so no shard starts before every disk has one.
- **Earlier releases.** A disk of 0.5.0 starts on its directory id, one of 0.4.0 on the lineage ids that it knows, and older ones on 0. Sets are compared in pairs, because three disks of 0.4.0 that rebooted apart have no id in common.
  A cold start beside a replica of 0.5.0 proceeds without a rotation. Waiting would gain nothing, since both histories have the same derived id.

## Steps of the placement

A majority of the new replicas is not enough: from five replicas to three, a change can be on one kept and two leaving ones (`CHECK_IGNORES_PREVIOUS_REPLICAS`). Each placement whose step is unfinished needs an intact majority.

An added node's disk is empty, and looks like one that has lost its votes. The first version counted a disk as intact if it had taken the step itself. That fails for `add-directory`, whose node is new: one more lost disk stopped the shard, in 2 of the 10 seeds of
`NoSavedJoinIsLostWhenStepsAreUndone`. Now the previous replicas record which disk of an added node has asked them for a copy. No recovery avoids a majority of them, so a node of which they know no other disk has lost no vote.

## What the tests found

| Found by | Fault |
|---|---|
| `RandomHistoryTest`, 3 of the first 16 seeds | Two of three replicas started after their installation and rotated. The third installation then differed for good. A restored timeline now needs all replicas. |
| The same, 1 of 600 seeds | After one replica's cold start, the leaving replica was no longer asked, so the added node lacked a witness. |
| `EndsWithOneIdAfterPowerLossesAtAnyTime` | A peer's claim from just before its nonce made a founding disk take the id as a lost one. |
| An independent tester | `status` named the disks outside the largest group. With two old files that is the only current disk, and emptying it lost 20 joins. All disks are now listed, with the time at which their timeline began. |

After these fixes 4,000 seeds of `RandomHistoryTest` pass, with 8 rounds each. CI runs 16.

The simulator, whose operator empties a disk that stops a shard, failed none of 3,538 fresh seeds with directory faults, and both planted disk bugs still break P1.
Without the check of a cold start, 14 of those 16 seeds fail. On real processes, three rolling upgrades from the binary of 0.5.0 kept all 48 to 96 joins: one plain, one with a reboot per node, and one with
emptied disks and a power loss of all nodes at each mixed stage. In each, a file from before the upgrade then stopped a cold start.

## Models

The code was written first. The two models then took the rules of 0.5.0, and found each of its losses: most disks empty, an abandoned backup beside a majority or beside a reboot, and lost disks during a step.
With the new rules they find none:

| Model | Faults | States |
|---|---|---|
| `timeline.pml`, lost disks | 3 | 354,480 |
| The same, copied files | 3 | 2,592,638 |
| The same, concurrent rotations and delayed boot ids | 2 | 707,547 |
| `step_cold_start.pml`, one of three replaced; 1 to 3 | Any number | 1,788,737; 8,673 |
| The same, 5 to 3; 1 to 5 | 3 lost disks | 5,401,055; 1,765,907 |
| The same, 3 to 5 | 1 lost disk | 6,558,447 |
| The same, reversed | 2 lost disks (1 in `models/check`) | 32,032,840 |

One model of everything did not fit: three concurrent recoveries with three faults passed 16 million states at 3 GB. From 3 to 5 replicas with two lost disks was stopped unfinished at over 18 million.
No model has copied files during a step, or a restore. `RandomHistoryTest` has both.

## Costs and limits

- A cold start takes two more synced round trips.
- One file from before the last cold start, beside a reboot, stops the shard until that disk is emptied. So does an abandoned backup that has seen later epochs of its peers, because an epoch no longer follows the clock.
- A foreign disk is no longer archived. Its node waits for an operator.
- Spin shows a needless stop: a step is undone before one kept replica has seen it finish, a disk is lost, and all machines lose power before the returning replica has recovered.
- Copies of most disks from the current timeline look like a power loss, and lose the later changes. `restore_counter` and the repair of versions stay for that case.
