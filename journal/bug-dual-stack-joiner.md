# A joiner and a member without a relay used different IP versions (T38-2)

**Found by** an independent tester on real processes, also with 0.4.0. In a cluster with both IP versions, 19 of 20 such pairs never heard each other.

**Cause.** The roster has one address per member, and the alternate one travels in-band. Each side opened its NAT in another IP version.
The member did not publish the address that the directory sees while it reached any peer, because of [T24-1](bug-republished-ip-version.md).

**Fix.** It does so also if a peer whose state has never arrived has an address of the other version. A join is saved with the address that the directory sees, so both then use that version.

**Tests** in `DualStackTest`: `JoinerReachesAMemberWithoutARelayWhoseAddressHasAnotherIpVersion` and `JoinerReachesMembersOfAnotherIpVersionWhileAllRelaysAreDown`.
With the tester's script, 30 of 30 joiners are heard after 2.4 to 2.6 s, and the working pairs have no gap.

**Cost.** Those pairs then have [the cost of a published address](bug-dual-stack-rebinding.md) after a later outage.

**Open.** If the joiner is the one without a relay, the other member publishes nothing, because it has one. `JoinerWithoutARelayReachesAMemberWhoseAddressHasAnotherIpVersion` is expected to fail.
