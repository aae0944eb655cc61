# V20 (J8): a new directory admitted the tokens that its predecessor had revoked

**Found by** a review of the documents, and shown by an independent tester: after `directory init` on emptied disks, a kicked token joined. A monitor's keys sufficed for that `init`.

**Cause.** An initialization did not set the shards' `min_issue_time_ms`, as a restore does. Empty disks cannot tell whether they had predecessors.

**Fix.** A node sets it at every initialization, unless the request proves that one of its token keys is unused. `cluster generate` and `up` write that proof beside the cluster file, and the first `init` or `up` deletes it before it sends it.
`--keep-tokens` computes it, which needs a token key.

| Other option | Finding |
|---|---|
| Always refuse earlier tokens | A token without `iat` may always be an earlier one. Every new cluster would refuse those of some LiveKit server SDKs for a day. |
| Record that an `init` has run | Clusters of earlier releases, and an `init` from another machine, have no record, and would admit the tokens. |

**Test.** `test_only_the_first_init_admits_earlier_tokens`, which failed on release 0.6.0.

**Cost.** A first `init` away from the generated files refuses earlier tokens, and those without `iat` for up to a day, unless it has `--keep-tokens`. It says so. A copy of the proof from before the first `init` still works.
