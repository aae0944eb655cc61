# A sender did not report an unreachable member that joined after it (T38-3)

**Found by** an independent tester on real processes, also with 0.4.0. A sender without a relay sent nothing to a later member without `share_address`, and listed no withheld track.

**Cause.** A later member counts as subscribed once its first state arrives, and only subscribed members were listed.

**Fix.** A member whose state has not arrived 2 s after the roster listed it is reported with `kUnreachable`.

**Test.** `FallbackTest.UnreachableMemberThatJoinsLaterIsReported`. With the tester's script, 4 of 4 senders report it; before, none.

**Cost.** A joiner that needs over 2 s to attach is reported until it has.
