# Publishing an address again changed a working pair's IP version (T24-1)

**Found by** an independent tester on real processes, as a regression of [the fix of K36](bug-rebinding-without-relays.md). Audio stopped for good in 18 of 18 calls.

**Cause.** One unreachable peer made a member replace its address with the one that the directory sees. In a cluster with both IP versions, the other pairs then used an outdated alternate address.

**Fix.** That request is made only in a cluster with one IP version. Trying the locators' address in turn with the alternate one was built too, and dropped: no test needed it.

**Test.** `DualStackTest.UnreachableMemberChangesNoOtherPairsIpVersion`.

**Cost.** In a cluster with both versions, a new address is published only after a replica's challenge, as in 0.4.0.
That cost has since been [removed](bug-dual-stack-rebinding.md).
