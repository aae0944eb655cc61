# A NAT rebinding stopped audio for good in a cluster with both IP versions (K36)

**Known** as the cost of [T24-1's fix](bug-republished-ip-version.md). If the preferred replica missed a rebinding during a fallback, the new address was never published.

**Fix.** Such a member publishes its address again once it reaches no peer, so no working pair is at stake. That alone brought T24-1 back after an outage of its link, in 20 of 20 seeds.
A pair without a working session therefore also tries the peer's last address of the other version, in turns of 2 s.

**Tests.** `DualStackTest.RebindingThatNoReplicaSawIsPublished` and `PairReturnsToItsIpVersionIfTheAlternateAddressIsOutdated`. T24-1's script resumes 72 of 72 calls, also with 0.4.0 peers.

**Cost.** If the directory's version does not work for a pair, it resumes 2.2 to 2.7 s after an outage of 5 s or more (measured).

## A 0.4.0 peer stayed silent

It tries no second address. On real processes, after an outage of 90 s, a member of this release without a relay never again reached a 0.4.0 peer that had joined before it; two 0.4.0 members resumed within 1 s.
Outages of 8 and 40 s did not show it, because the peer's NAT was still open.

**Fix.** A member keeps its address if publishing would change its IP version, and a peer of that version has announced no alternate address. A member of this release has one from its join.

**Test.** `AddressRepublicationTest.PeerWithoutAnAlternateAddressKeepsThePairsIpVersion` checks only that decision, since the fixture has no 0.4.0 client.

**Cost.** In such a call, a rebinding that no replica sees is not published, as in 0.4.0. A [joiner of the other version](bug-dual-stack-joiner.md) still causes the change.
