# B63 after a restart: an unsaved join was billed for an outage

**Found by** a review of the fix of B63, and reproduced in a unit test.

**Cause.** Only the proposer's memory recorded that it had given up the join's round.

**Fix.** The stored register has that mark too. **Cost.** One optional field, and one write per failed accept of a value with events.

**Test.** `EventsTest.JoinThatItsProposerAbandonedBeforeARestartIsDatedWhenItIsSaved` fails without the fix.

## A crash during the round

A proposer that crashes during the round, which lasts about half a second without a majority, leaves no mark. A first attempt redated what a majority of the next prepare's voters
had never accepted. That corrected 8 of 10 calls: catch-up had copied the other values to a second replica, where they looked like committed ones.

**Fix.** A register remembers the highest ballot that it has *voted* for, apart from the one that it holds. A restart or a recovery sets the first to the second. The events above a fenced quorum's votes
have no commit and cannot get one, so the prepare redates them. Stopping catch-up for uncommitted values was the alternative, but commits are not stored, so it would stop for every value after a restart.

`JoinWhoseProposerCrashedDuringItsRoundIsDatedWhenItIsSaved` fails without the fix, and `SavedJoinKeepsItsTimeAfterItsVotersRestart` checks the other direction. Spin finds no redated commit in
4.6 million states (`WITH_REDATING`), and finds one if a recovery does not raise the counter. **Cost.** 8 bytes of memory per call, and a field in the vote of a replica that has only copied the value.

**Open.** If the third replica stays down, the two others cannot know whether it voted. If it did, the proposer may have acknowledged the join and sent its event just before the crash, and every copy has
to be identical. Only a synced record of each commit, before anyone learns of it, would settle that. It would add a second fsync to every change, and was not built. `JoinWhoseProposerCrashedIsDatedWhenItIsSavedWithoutTheThirdReplica` is expected to fail.
