# V14, K2: witnesses of a rollback were ignored, or heard too late

**Found by** an independent tester. All replicas of a shard returned to copies of their disks with a reboot. A member or a node that met the documented conditions ran, and kicked tokens were still admitted, in 11 to 100 of 100 calls.

**Cause.** What a witness is compared with lasted for one rotation or one process:

| Trigger | What was forgotten | Fix |
|---|---|---|
| One shard stops while others are in their cold start | The stop draws a boot id, the others rotate again, and the erased ids were in memory | `Timeline.ended_ids` is durable, and the last eight cold starts are kept |
| The machines were shut down for the copies | The receipt names a timeline that the old disks never had | A receipt has the origin of its history, and the counter that its timeline inherited |
| The member changes its gateway | The resumption record had no receipt | It has one |
| The old nodes restart before a witness node returns | The loaded position was in memory | The last four are stored, and each shard stores which of them it relies on |
| A reboot lies between the copy and the rollback, and the witness is a node | Positions of two lineages were not compared | A node announces the disks from which its lineage descends |
| One replica kept running, and was cut off | That cold start was not recorded | It is. Each commit of the ended timeline has a voter that was read after its restart. |

Even a witness that worked spoke up to 20 s after the shard had begun to serve. For 2 s after a cold start, every use of a token now waits (`must_await_witnesses`). The members that the disks list are asked to reconnect in that time,
and all others probe every 1.2 s once an outage has taken 140 s.

| Other option | Finding |
|---|---|
| Every join waits for 21 s, the longest poll interval | Built first. It closes the rest of the gap, and costs every true power loss 21 s of joins. `faults/directory-power-loss` requires a join within 1 s from 3 s after the start, and 14 unit tests failed. |
| Only tokens from before the cold start wait for 21 s | Built second. That scenario and the stored data tests use such tokens, as most users do after a short outage. A new token also escaped a lost mute. |
| Any receipt of an unknown timeline stops the shard | When the right disks return, the members of the rolled-back timeline would stop them too. The inherited counter tells the two apart: the right disks have more than that timeline began with. |
| A list of ancestors in each receipt | 60 bytes more in each push, for the same result |
| A replica of the shard as the witness across a reboot | Built. One disk of an abandoned history marked the two right ones as old (`AbandonedBackupTest`). Its timeline already stops the cold start. |
| The resumed member sends its receipt in its first poll | Built. 150 resumptions took 50 datagrams, where `ResumptionsRaiseTheRequestRateByAtMostHalf` allows 43. It now sends it only to a replica on another timeline. |

**Tests.** `SnapshotTest` and `ColdStartsSnapshotTest`: 12 new cases failed on release 0.6.0. `PowerLossesDuringChangesStopNoShard` and 1,076 simulator seeds with directory faults stopped no shard needlessly.

**Cost.** After a power loss on a majority, joins resume 2 s later. A receipt has 11 to 14 more bytes, and a challenge up to 200. Replicas of 0.6.0 could not verify the new receipts [at first](bug-rollback-witnesses-in-upgrade.md).
If the right disks return to a shard that had not changed since the copy, and the old ones have saved a change meanwhile, its witness stops the shard, because that change is lost.

**Open.** After an outage of under 140 s, a member that joined after the copies is up to 20 s late, and kicked tokens are admitted until then (`KnownIssueLaterMemberIsLateAfterAShortOutage`). A node is no witness if the replicas rebooted both between the copy and the
rollback and again afterwards (the last case of `NodeOfOtherShardsStopsTheShard`), nor is a member if the shard also changed between those later cold starts. Copies from before a restore have another origin, so no member shows them old.
