# V42's fix doubled the time of a join without `iat`

**Found by** `directory-power-loss.json` on real processes, in every run of CI: with one of three replicas silent, a join took 1.0 to 1.2 s against the limit of 1 s.

**Wrong guess.** The slowest join began 2 s after a replica's restart, which is `kWitnessPeriod`. Shortening that period changed nothing. A list of all joins in the window showed that each was slower, and not only the first.

| The 45 joins of the window, one run each on a busy machine | Fastest saved; slowest, ms |
|---|---|
| 0.6.0 | 241; 698 |
| With the ledger | 428; 1,276 and 406; 1,053 |
| With this fix | 240; 989, and 676 from the second second on |

**Cause.** The lab's tokens have no `iat`, so each join first read a register of the [ledger](bug-token-without-issue-time.md). A register that has never been written has no commit, so that read was a full round: two round trips between replicas, and a synchronous write.

| Option | Verdict |
|---|---|
| Give the lab's tokens an `iat` | It hides the cost, which backends without that claim pay. |
| A read that needs no commit | One round trip remains. |
| The prepare asks about the identity | A join that arrives during a round needs a round of its own. |
| End a revocation only once every replica has it in its ledger | A new protocol step, and one dead node keeps all revocations. |
| Each vote has a digest of the voter's ledger (chosen) | No further message, also for a join that meets a running round. |

**Fix.** The replica looks the identity up in its own copy, and notes that copy's digest. If all votes of the quorum have that digest, the copy has every saved kick, because each is at one of the voters. Otherwise the join is
submitted again after the read, as before. That happens while a kick is being appended, and beside voters of 0.6.0, which send no digest.

**Tests.** `TokenWithoutIssueTimeTakesNoFurtherRoundTrip` fails if every join reads the ledger (284 ms, against 162 with `iat`). `ReplicaThatMissedAKickInTheLedgerRefusesItsToken` fails if the digests are not compared.

**A second cause.** The joins of the first 0.3 s still took up to 1,015 ms, against 566. The restarted node loaded its disk 0.7 s later than with 0.6.0: since the fixes of the cluster file, each start asked all directory nodes for their
revision, and waited for the silent one's timeout. A start now waits for a majority of them, itself included (`EnoughAnswersEndTheWaitWhileANodeIsSilent`). A node that misses a later revision that way follows it once it runs.

**Side effect.** Joins have their earlier timing in the simulator again. `many-faults`, `fallback-small-calls` and `random-loss` therefore give the results of 0.6.0, and have lost the marks that the shift had made necessary.
`link-stall` is again the expected failure that it was in 0.6.0: it had passed only by that shift. None of this fixes what those seeds showed.

**Cost.** 10 bytes per vote, and a walk over at most 64 registers.
