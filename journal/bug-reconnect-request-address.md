# T38-1: a request to reconnect missed members behind a symmetric NAT, and dual-stack ones

**Found by** an independent tester. One replica stays down, and a second restarts. 2 of 12 calls applied a saved kick after 2.1 to 7.0 s. Release 0.4.0 does the same.

**Cause.** A replica without a session asked the member to reconnect only at the address that the proposer of its join had seen. For another replica that is the wrong NAT mapping or IP version.

**Fix.** A replica stores on its own disk the address from which a member watches it, if that differs, and asks there too. A member watches a majority, so each majority has such a replica.

**Test.** `RestartedReplicaReachesAMemberBehindASymmetricNat` fails without the fix. The tester's script gives 0 of 12 in all four variants, in one run each.

**Cost.** One optional field in a stored register, which 0.4.0 ignores. Such a member costs each watched replica one write per address.

**Not covered, by the code.** The address is not copied in a recovery. If the only watched replica that runs has lost its disk too, the member learns of a change at its next poll.
