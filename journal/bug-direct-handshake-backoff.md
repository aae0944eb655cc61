# A member that regained only its peers needed 5 s (T28-7)

**Found by** an independent tester on real processes: 24 of 60 members applied a join after over 2 s.

**Cause.** Its direct handshakes began during the outage, and backed off to 3 to 5 s.

**Fix.** In a call with tracks, a member that needs direct sessions repeats their handshakes at least every 1.1 s. A shorter idle interval would do that too, but setting it back also lengthens the retries of an established session.

**Test.** `DirectoryOutageTest.MemberThatRegainsOnlyItsPeerLearnsOfAJoinWithinTwoSeconds` failed in 5 of 12 calls. The tester's script now takes at most 1.6 s in 30 calls.

**Cost.** One handshake per 1.1 s to each unreachable peer, instead of one per 4 s. Calls without tracks keep the backoff because their traffic is already over its budget, so
`KnownIssueMemberWithoutTracksThatRegainsOnlyItsPeerLearnsOfAJoin` is expected to fail.
