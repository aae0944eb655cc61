# T25-4: a repeated kick revoked nothing after a restore with empty disks

**Found by** an independent tester: with one backup and two empty disks, 48 of 48 kicked tokens were admitted.

**Cause.** A disk that began empty [records no time of a restore](bug-versions-after-full-restore.md), because that could be a first start. If such disks recovered first, the restored one copied from them and recorded none either.
That flag also stayed on disk for up to a second after a first start had ended.

**Fix.** Claims carry the flag. An empty disk clears its own when a peer without it is unrecovered, or shares a shard with it before it has an id. Neither happens at a first start.
The batch that completes the recovery stores the flag as cleared.

*Failed:* taking a donor that is settled but unrecovered for a backup. At a first start it is both while its write is pending. `KickOfAStrangerRevokesNothingAfterAFirstStartWithSlowDisks` showed that.

**Test.** `RepeatedKickRevokesAfterARestoreWithSomeEmptyDisks` failed in 15 of its 31 combinations.

**Cost.** One field in the challenge.

## Open

**All disks are empty.** The nodes then have the inputs of a first start, after which 0.4.0 promises that a stranger's kick revokes nothing. Revoking only tokens issued before the start was considered.
It breaks that promise for tokens without `iat`, which the tester's are, and sparing those would leave the tester's case as it is.

**A token that lasts over 24 hours** (a tester's lead, reproduced by `KnownIssueRepeatedKickEndsBeforeALongLivedToken`). Its expiry was lost with the member, and tokens have no maximum lifetime.
Only a revocation without an end would cover it. That would keep the call's record for good, and ban an identity whose tokens have no `iat`. Rotating the token key revokes it.
