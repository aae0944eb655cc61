# A NAT rebinding stopped audio for good in a cluster with both IP versions (K36)

**Known** as the cost of [T24-1's fix](bug-republished-ip-version.md). If the preferred replica missed a rebinding during a fallback, the new address was never published.

**Fix.** Such a member publishes its address again once it reaches no peer, so no working pair is at stake. That alone brought T24-1 back after an outage of its link, in 20 of 20 seeds.
A pair without a working session therefore also tries the peer's last address of the other version, in turns of 2 s.

**Tests.** `DualStackTest.RebindingThatNoReplicaSawIsPublished` and `PairReturnsToItsIpVersionIfTheAlternateAddressIsOutdated`. T24-1's script resumes 72 of 72 calls, also with 0.4.0 peers.

**Cost.** If the directory's version does not work for a pair, it resumes 2.2 to 2.7 s after an outage of 5 s or more (measured). A 0.4.0 peer tries no second address, so by the code it stays
silent after an outage that outlasts its pinhole, until a relay returns.
