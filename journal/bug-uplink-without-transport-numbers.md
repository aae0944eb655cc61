# An uplink without transport-wide sequence numbers was not measured (V63)

**Found by** an independent tester, with `monitor/whip_uplink_loss_uncounted.py`: 10% loss gave no verdict, and `trace` showed 0 packets.

**Cause.** The uplink's only counter was the log of transport-wide numbers.

**Fix.** If the offer lacks that extension, each SSRC gets such a log of its RTP sequence numbers, with the same allowance for reordering and for a new address.

**Option.** The counts of the reception reports have no such allowance, so a reordered packet would count as lost for a moment and blame the link.

**Test.** `UplinkLossIsCountedWithoutTransportSequenceNumbers` fails without the fix.

**Cost.** One allocation per packet, only for such senders. A sender that repairs without RTX within 500 ms hides that loss.
