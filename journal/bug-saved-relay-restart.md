# A member without the directory missed joins after a relay's restart (T28-1)

**Found by** an independent tester on real processes: 1 or 2 of 20 calls whose first member had joined without `site`.

**Cause.** [B3's fix](bug-stale-locators.md) only kept an existing attachment to one relay of the roster. Once that relay had failed or drained, the attachment was closed, and nothing opened another.

**Fix.** While no relay of the roster works, a member with a relay attaches to all three. It then keeps the first that works.

**Test.** `DirectoryOutageTest.MemberThatMeasuredItsSiteLearnsOfAJoinAfterRelayRestarts` failed in 8 of 20 calls.

**Cost.** Up to three more handshakes, repeated until one relay answers or the locators are saved. A join just after that relay's silent failure waits until the member notices it, as for any standby.
Keeping two such attachments would avoid that wait, and add to every idle client's traffic.
