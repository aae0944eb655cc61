# T20-5: a call's rows had no name if its name was used again while the monitor was down

**Found by** an independent tester. `call history` printed "No loss".

**Cause.** The directory knew only the current call of each name.

**Fix.** A node keeps a call's name as long as one of its former members, which also covers a purged record.
Reporting every nameless row as a gap was rejected: all queries would fail for seven days.

**Test.** `MembershipTest.NamesAnEndedCallWhoseNameIsUsedAgain` fails with the lookup of former names disabled. The tester's script passes.

**Cost.** Up to 16,384 names in each directory node's memory. **Limit.** They are lost when all replicas of the call restart.
