# T13-17: a replica that restarted with a wrong clock beside a dead node used that clock

**Found by** an independent tester. With a clock 1 h behind, 5 of 12 stays of 2 s were billed 3,602 s, and 5 of 12 expired tokens were admitted.

**Cause.** One peer cannot outvote a node's own clock, although that peer still had the dead node's reading.

**Fix.** A node that knows three times reports their majority's in each answer. That is the third vote of a node that has heard only one peer.
It cannot outvote two clocks that agree.

**Two nodes that start together** beside a dead third had no third vote. Refusing joins until their clocks agree would turn one
unsynchronized clock into an outage. A stored reading was first dismissed, because it does not tell how long the node was down. That was wrong: two of three nodes serve only if both
have their restart markers, so neither machine has rebooted, and their monotonic clocks have kept running. A node now stores the majority's time as an offset from that clock. With its marker, it
uses that as the third vote.

**Cost.** 8 bytes per answer to a challenge, and in the node's record.

**Tests.** `EventsTest.ReplicaThatStartsWithAWrongClockBesideADeadNodeUsesTheMajorityTime` and
`IdentityTest.ReplicaThatStartsWithASlowClockBesideADeadNodeAdmitsNoExpiredToken` fail without the fix. `wrong_clock_beside_dead_node.py` passes.
`SlowClockOfOneOfTwoNodesThatStartTogetherAdmitsNoExpiredToken` and `TwoNodesThatStartTogetherKeepTheMajorityTime` fail without the stored time.
