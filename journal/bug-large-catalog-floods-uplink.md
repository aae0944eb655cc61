# Large catalogs exceeded the uplink at the relays' return (C5, T38-7)

**Found by** an independent tester: with 16 tracks per member in a call of 12, senders offered up to 8.2 Mbps to 5 Mbps, and 6.6 without a camera. 0.4.0 has it too.

**Cause.** Each change and each repetition of the peer state carries the whole catalog of 1.7 kB, to 11 peers and after a failover through four paths. Only the number of changes was limited.

**Fix.** Per peer, states of over 500 bytes have a budget of 5 kB per second, with a burst of 10 kB. Half of the burst is reserved for the first report of a failover. Without budget, a message leaves without the state.

**Results.** These are of a first version, which charged only the bytes beyond 500 and later reached 2.57 Mbps in the test. One run each of the tester's script: when all relays return, one camera's sender offers 5.12 Mbps and the others at most 4.89; members without a camera offer at most 2.1.
After one relay's kill the peak is 4.02 Mbps instead of 5.01, and the longest gap 385 ms.

**Test.** `FallbackKnownIssueTest.LargestCatalogsStayWithinTheUplinkWhenTheRelaysReturn`. Its member without a camera offered 3.0 to 3.2 Mbps before, and must now stay within 2.5.

**Open.** The remaining burst still comes on top of a window that video has filled: in 6 of 12 seeds with four cameras, by up to 37%. That check of the test is expected to fail.
With `--policer`, one real run of the final version still offered 4.8 to 7.2 Mbps, mostly 1 to 3 s after the return. That was not traced.
Leaving an acknowledged catalog out would remove it, but needs a protocol change, and was not tried.

**Cost.** After several failovers in a row, a change of such a large state can wait for up to 2 s (calculated).
