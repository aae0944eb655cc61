# T13-13: after a restore of all directory nodes, members ignored saved kicks

**Found by** an independent tester. 40 s after its saved kick, a member still received media. 0.4.0 does the same.

**Cause.** Versions are ballot counters. The restored directory issued version 1,048,714 to members that held 3,145,731, and they ignore older versions.

**Fix.** A poll that is ahead of a replica's value starts a round above the polled version. If the majority's value is older too, that version was lost, and the value gets a new one.
Otherwise the replica only lagged, and the round catches it up. A client could report any version, so these jumps are limited to 2^32 at once and 2^20 per second.

Deriving the counter from the wall clock needs no trust in clients. But one wrong clock would move it for good, and members would keep the lost roster until the next change.

**Test.** `FaultTest.MembersApplyChangesAfterAllReplicasWereRestored` fails without the fix. **Cost.** One round when a member polls a replica that lags.

## What the next tester found

**T16-4, caused by the fix.** Senders adopted a restored filter that its member had cleared, and so stayed silent. A member whose filter or locators go back in a newer roster now sends them again
(`MemberRepeatsTheFilterAndLocatorsThatARestoreHasLost` fails without that). Grants go back too: a roster has no version for them, and the member's token may have expired.

**T16-5.** A call that the backups lack went on without the directory, because only a poll that was ahead of a *value* started the round. Now a missing value does too, and the round's tombstone removes
the members. That was first left open, because a directory that starts from empty disks then ends every running call. But those calls cannot be listed or billed, and any read, locator update or ticket renewal
writes the same tombstone, so they ended within two hours anyway. **Cost.** They end within 20 s, and their members join again together.
`MemberOfACallThatTheRestoredReplicasLackIsRemoved` fails without the fix, and `restore_variants.py --variant=later-call` passes.

**T16-6.** The restored event sequence repeated ids. Its twin was worse: the next joiner got a lost member's id, which that member's ticket names, and which the others may have told their relays to drop.

A shard now stores the ballot counter of each recovery that needed all peers, as after a restore or a power loss on a majority; nothing tells those two apart. Votes and copies carry it.
The first change of an older value draws a random suffix for the call's event ids, and skips as many member ids as the limit on departures admits since the value's last event.

| Other option | Why not |
|---|---|
| Jump the sequence when a poll is ahead | Too late for a change before the first poll, and a member could cause jumps until the sequence wraps. |
| Jump the sequence after such a recovery | After a mere power loss, receivers would wait for events that never existed. |
| A suffix on every id | Changes all ids, and 0.4.0 would send the same events under other ids during an upgrade. |
| Random member ids | Clients take an id above all known ones for a joiner. |

`EventsAfterARestoreOfAllReplicasHaveNewIds` and `JoinAfterARestoreOfAllReplicasGetsNoIdOfALostMember` fail without the fix, and restore one backup repeatedly. `restore_variants.py --departure=leave` passes.
`RecoveryOfSingleReplicasChangesNoEventIdOrMemberId` bounds the effect.

**Cost.** Five optional fields. Nothing is recorded while a replica of the shard runs 0.4.0. `sequence` still repeats, and a member whose leave was lost expires with a second `member.left`: the backups do not have those facts.

**T22-3.** Another tester repeated a lost kick, as the manual says. It revoked nothing, because the backups lacked the member too. A shard now also stores the time of such a recovery, unless the disk began empty,
and for 24 hours a kick revokes any identity. Doing so always would be simpler, but 0.4.0 documents that a stranger's kick revokes nothing. `KickRevokesAnIdentityThatARestoreHasLost` fails without the fix.
**Cost.** The same applies after a power loss on a majority.

**T39-1.** Another tester still got a lost member's id and event id in 2 to 3 of 40 calls. The accept dropped the restore's counter from its round, so a change that used the next ballot behind a read skipped no ids.
The round now keeps it. `JoinDuringTheFirstReadAfterARestoreGetsNoIdOfALostMember` fails without that, and the tester's script gives 0 of 40 in both modes, in one run each.

**T25-4** ([partly fixed later](bug-kick-after-empty-disks.md)). An independent tester found that the repeated kick revokes nothing if all replicas of its shard start empty, or if most do and they recover first. Empty disks look like a first start, so recording the time
there would make every stranger's kick revoke on a directory's first day. The second case needs a donor to report that it has a backup, which was not attempted.
`KnownIssueRepeatedKickRevokesNothingAfterARestartFromEmptyDisks` shows the first.
