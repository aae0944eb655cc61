# T18-1: packets that nobody subscribed to counted as uplink loss

**Found by** an independent tester, as a regression of [T15-2's fix](bug-understated-uplink-outage.md). On an uplink with 2% repaired loss, a source filter,
hidden video or a layer switch gave a false `degraded` row in 32 of 32 calls.

**Cause.** The relay took 0.8 s without a packet of one stream for a blackout, and counted the numbers that the sender had skipped.

**Fix.** It is a blackout only if the sender's session has also failed since the stream's previous packet. The time since the session's last datagram
would not do, because an idle session is quiet for a second. This also ends the false row after a long detour (B80).
The tester's 32 calls now have no row. T15-2's script gives rows as before: 32 of 60 calls have one, of 13% at the median.

**Test.** `DegradedFlowTest.PacketsOfALongDetourAreNotLostOnALossyUplink`, which was an expected failure before.

**Cost.** Two bytes per packet in a relay's memory; not measured.

**T20-1.** Another tester found that a failure of 250 ms during the pause brought the row back. [The sender's own count](bug-understated-uplink-outage.md) replaced the rule,
and that script passes. `UplinkOutageTest.OutageOfATrackWithoutReceiversIsNoLoss`, with an outage of 1.5 s, also passes with the old rule written back in place of that count.
`ShortBlackoutOfATrackWithoutReceiversIsNoLoss` was added, with 300 ms in both directions, and then fails in both seeds.
