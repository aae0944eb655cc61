# An interrupted `restore --keep-members` could not be repeated (V28)

**Found by** an independent tester, who killed the surviving node during a restore without a file. The repetition exited with 2, "several histories".

**Cause.** A restore gives each shard a random timeline id. A shard that had reached only some disks then looked like two unrelated histories.

**Options.** Reading the file that the first attempt saved needs the same working directory. Preferring every disk with an installed timeline is wrong if that disk is an old copy.

**Fix.** The new id keeps the lower 32 bits of the one that it replaces. Disks whose ids share those are merged as one history, in which the installed ballots are the highest.
Nodes still compare whole ids, and their next rotation ends the relation.

**Test.** `BackupTest.DisksOfInterruptedRestoresAreOneTimeline`.

**Cost.** Two unrelated timelines pass as one with a probability of 2^-32.
