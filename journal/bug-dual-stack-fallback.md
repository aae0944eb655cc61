# Dual-stack members had no fallback if their relays had different IP versions (T19-2)

**Found by** an independent tester on real processes, also with 0.4.0. All flows between two sites stayed silent.

**Cause.** A member announced only the address that its primary sees. One sent to the other's IPv6 address and the other to the IPv4 one, so neither opened the needed pinhole.

**Fix.** A member also announces its address of the other version, from a standby or from its join. Both ends choose the version by one rule.

| Option | Longest gap, simulated |
|---|---|
| Only [publishing the address again](bug-rebinding-without-relays.md), in the directory's version | 2.7 s, and it needs the directory |
| Offering the second address to the peers that need it | Under 1 s, but over 3 s after a later rebinding, when no offer can be changed |
| Always announcing it | Under 1 s, and under 1.4 s after a rebinding. Chosen. |

**Test.** `DualStackTest.MembersWhoseRelaysHaveDifferentIpVersionsFallBack`.

**Cost.** A new field, `PeerState.alternate_address`, in clusters with both versions. Both ends need this release.
