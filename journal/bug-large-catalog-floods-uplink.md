# Open: large catalogs exceed the uplink at the relays' return (C5, T38-7, T44-1)

**Found by** an independent tester: with 16 tracks per member in a call of 12, senders offered up to 8.2 Mbps to 5 Mbps, and 6.6 without a camera. 0.4.0 has it too.

**Cause.** Each change and each repetition of the peer state carries the whole catalog of 1.7 kB, to 11 peers and after a failover through four paths. Only the number of changes is limited.

**Tried and undone.** States of over 500 bytes got a budget of 5 kB per second and peer, with a burst of 10 kB, half of it for the first report of a failover.
With the tester's script, members without a camera then offered at most 2.6 Mbps. Cameras' senders still offered up to 5.1 Mbps behind a shaper and 7.2 behind a policer (one run each).
But the reports to dead standbys used up that budget, so the state that announces a fallback waited. A second tester measured audio gaps of 1.3 to 2.4 s instead of 0.75 s (T44-1).

**Not tried.** Leaving an acknowledged catalog out, which needs a protocol change.

**Test.** `FallbackKnownIssueTest.LargestCatalogsStayWithinTheUplinkWhenTheRelaysReturn` is expected to fail.
