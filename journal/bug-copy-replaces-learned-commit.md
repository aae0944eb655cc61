# A lead that is no bug: a recovery replaces a commit that it has learned

**Suspected** from the code: `RegisterStore::replace_content` might erase a join that is saved just after a recovering node's copy.

**The replacement happens.** A recovering node adopts commits, and the donors' older copies then replace them.

**No saved change depends on that value.**

- An unrecovered replica casts no vote, so a whole majority of other replicas has accepted the join. Every later prepare or read meets one of them.
- A vote from before the node's restart forms no quorum with a donor's vote from after the copy. The donor learns the new boot id before it serves a chunk, and names it in its votes.
- A source of a handover, whose earlier votes do count, skips the replacement.

The node is thus in the state of an empty disk that has missed the commit, and the catch-up repairs it.

**Test.** `JoinThatIsSavedDuringARecoverySurvivesItsProposer` delays one donor, requires that the replacement occurs, kills the proposer at once, and reads the join through the recovered node.

**Not measured.** At long round trips the node's receipt can count toward the majority that holds the commit. If the proposer then crashes, a push may wait for the repair round.
