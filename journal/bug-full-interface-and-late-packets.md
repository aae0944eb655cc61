# V64 (partly open): healthy links were blamed for a gateway's full interface, and for late packets

**Found by** an independent tester on real processes (also J20 and J39).

| It showed as | Cause | Fix |
|---|---|---|
| `congestion` on 1 to 3 of 5 home links, behind a full `tbf` of the gateway | The gateway counted as overloaded only once its drops had settled as gaps. A browser's controller sheds video earlier, and an active verdict keeps itself alive. | A send drop that may be the link's counts as overload for that link's congestion filter at once. Relays share the rule. |
| `loss` on an uplink that delayed 2% of its packets by 0.8 s | A browser's loss counter had a fixed allowance of 500 ms, and forgot a packet once it had counted it. | It shares `ReorderAllowance` with the link layer, which [has had this fix](bug-late-datagrams-hide-loss.md). The gateway matches its own drops to gaps that much later. |
| `loss` on 5 downlinks and the relay links, without netlink | The sockets asked for `ENOBUFS` only after netlink had shown a tail-drop queue. | Without netlink they always ask. |

**Rejected.** Counting a send drop as overload of the whole node would charge a congested home link's drops to a relay beside another process's drops.
Transmit confirmations without netlink have no drop counter to bound them, and a driver without timestamps would make every loss the node's.

**Tests.** `FullInterfaceIsNoCongestionOfAHomeLink` and `LatePacketsAreNoLoss` were expected failures. New are `RecurringLatePacketsAreNotLostAndHideNoDrop`,
`HostDropsAreNoLossOfALinkWithLatePackets` and `CountsItsDropsInATailDropQueueWithoutNetlink`.

**Cost.** For 30 s after a late packet, a browser's real loss is counted up to 2.5 s later. While an interface drops packets, a home link's new congestion is not listed.

**Open.** Without netlink, the drops of a device, of an active queue and of a `tbf` that splits a batch stay invisible (`KnownIssueCountsSilentDropsWithoutNetlink`).
The packets that settle before the first late one arrives still count as lost, and two can make a verdict (`KnownIssueFirstLatePacketsAreNotLost`).
A fixed allowance of 3 s would end that, and delay every `loss` verdict of a browser by 2.5 s; it was not tried.

On real processes, both first cases of the full interface passed twice, and the gateway's own verdict came after 1.5 to 2 s.
**That of the late packets passed once and failed once.** It delays packets at random, so the open part is the likely cause; that run was not traced.
