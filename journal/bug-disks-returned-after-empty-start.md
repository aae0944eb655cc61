# T36-2 (partly open): disks that returned after an empty start lost their calls

**Found by** an independent tester. All replicas of a shard start empty, and then get their intact disks back one at a time. 5 of 60 kicked tokens were admitted.

**Cause.** Since [the fix of T32-1](bug-abandoned-backup.md), a recovering node erased the calls of which a recovered majority had no value, also if that majority had started empty.

**Fix.** `RegisterStore::replace_content` keeps such calls, as before that fix.

**Test.** `DisksThatReturnOneByOneAfterAnEmptyStartKeepTheirCalls` kept 24 of 32 calls without the fix.

**Cost.** A call that only an abandoned backup holds returns again. Two cases of `AbandonedBackupTest` now expect their check of the call count to fail.

**Open.** Calls with a live member lose their joins and kicks in this sequence, also before the fix of T32-1, but not in 0.4.0. That cause is not traced. `KnownIssueDisksThatReturnOneByOneLoseRunningCalls` shows it only if the empty shard runs long enough for the members to poll it.
Not tried: storing that a shard has started empty, which would separate the two cases.
