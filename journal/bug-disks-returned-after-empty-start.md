# T36-2 (partly open): disks that returned after an empty start lost their calls

**Found by** an independent tester. All replicas of a shard start empty, and then get their intact disks back one at a time. 5 of 60 kicked tokens were admitted.

**Cause.** Since [the fix of T32-1](bug-abandoned-backup.md), a recovering node erased the calls of which a recovered majority had no value, also if that majority had started empty.

**Fix.** `RegisterStore::replace_content` keeps such calls, as before that fix.

**Test.** `DisksThatReturnOneByOneAfterAnEmptyStartKeepTheirCalls` kept 24 of 32 calls without the fix.

**Cost.** A call that only an abandoned backup holds returns again. Two cases of `AbandonedBackupTest` now expect their check of the call count to fail.

## Calls with live members

**Cause.** Since [the fix of T16-5](bug-versions-after-full-restore.md), a poll for a call without a value commits a tombstone. That removed the members, and its ballot outranked the returning disks.

**Fix.** A shard stores when all its replicas started empty in a directory that had run before, and copies carry that time. For 2 hours a poll then commits no tombstone, as in 0.4.0.
A directory that starts wholly empty has a new id, so its former disks cannot be merged, and it still removes the members.

**Test.** `DisksThatReturnOneByOneKeepRunningCalls` kept 24 of 32 calls without the fix, and admitted the kicked token.

**Cost.** One stored field. If the disks never return, those calls run unlisted until their next read, change or ticket renewal, as in 0.4.0, and not for only 20 s.

*Failed:* also sparing the value of the first returned disk from a poll that is ahead of it, in case that disk lagged. The next disk's later join was still lost. By the code, the delivery check commits the first value again.

*Rejected:* using the stored time to erase the calls that only an abandoned backup holds. An operator who restores all nodes, and then finds the intact disks, gives the nodes the same inputs.
Erasing would lose those calls' kicks, while a returned call without members expires.

**Open, also in 0.4.0.** A read or change in the empty shard, such as a locator update, commits a value that outranks the disks (`KnownIssueCallThatIsUsedBeforeItsDisksReturnIsLost`).
By the code, so does a purge, whose floor voids the disks' values. Not tried: merging a returned disk's revocations into the later value.
On real processes, 8 calls that had just begun lost their replicas for 40 s. In three runs 1, 1 and 2 of them were lost, and with 0.4.0 one in each of two runs.

## T41-1, caused by that fix

Another tester restored all nodes from before a change of the placement. 10 of 30 calls that the backups lacked went on unlisted, because a step also leaves a shard unsettled, and one without calls was taken for an empty start.
A shard in a step no longer counts. `RestoreFromBeforeAStepRemovesTheMembersOfALostCall` fails without that.
The tester's script gives 0 of 30 for both kinds of step, in one run each.

**T41-5 (open, part of the known issue).** All 17 calls that had just begun ended within 190 s, probably by their members' locator updates. All 17 that were 190 s old waited for their disks.

**Superseded.** [Timelines](directory-timelines.md) replace the inference of this entry, and its tests.
