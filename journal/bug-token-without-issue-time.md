# V42 (K4): an overlong token without `iat` outlasted a kick

**Found by** a review of the revocations, and shown on real processes by an independent tester: an unused token was admitted 67 s after its kick, with a lifetime limit of 5 s.

**Cause.** Such a token is refused while its expiry is too far away, and becomes acceptable later. A revocation ended after the limit. [No bound can be derived](revocation-lifetime.md): either all these tokens are refused, or those of each kicked identity for good.

| Option | Verdict |
|---|---|
| Require an issue time | It breaks backends that follow the manual, and LiveKit's SDK for Kotlin. |
| Never end a revocation | Every call with a kick stays in memory, and is rewritten every 10 minutes. |
| A Bloom filter per shard | It refuses identities that were never kicked. |
| A ledger of 8 bytes per kick (chosen) | Exact, and only tokens without an issue time read it. |

**Fix.** Each purge appends the shard's new revocations to the ledger, and then marks them. Only a marked one expires, and not within a minute, which covers a join that has just read the ledger. The registers are blobs, which release 0.6.0 keeps and backs up. Its stored revocations are unmarked, and so are added too.

**Not fixed.** LiveKit's tokens are exempt. Kotlin's SDK writes no `nbf`, so `RemoveParticipant` would ban its users from the room's name for good. With such a token and a `ttl` above the limit, the bug remains. So it does for kicks that 0.6.0 has already forgotten.

**Test.** `NoOverlongTokenWithoutIssueTimeOutlastsAKick`, which extends the test that was expected to fail. Two tests probed a revocation's end with such a token, and now use a LiveKit one.

**Cost.** 8 bytes and two rounds per kick, for good. A join without `iat` took one or two more round trips between replicas, [until votes carried a digest](bug-ledger-read-delays-joins.md). A revocation lasts at least until the next purge.
