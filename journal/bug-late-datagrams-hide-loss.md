# Late datagrams hid a link's loss (T35-1, T35-3)

An independent tester found both on real processes.

**T35-1,** also in 0.4.0. After one reordering by 1.3 s, a later loss of 2% had no verdict for 25 to 30 s. A datagram that arrived after its gap had settled counted as lost and as received, so it
cancelled the next real drop. It now stays lost. The tester's ten links get their verdict after 2.1 to 3.6 s. The test is `LossCounterTest.DatagramsThatArriveAfterTheirGapHasSettledHideNoLaterLoss`.

**T35-3,** a regression of the fix of seed 3002046. A settled gap that was filled before the next sample was no loss, so a receiver that had lost 124 packets to their delay had no row at all.
That fix and its test are undone; `SettledGapIsLossAlsoIfItsDatagramsArriveLater` requires the verdict.

**Cost.** Rate control also takes such datagrams for lost. A downlink needs this release in the client.

**Open (T37-3).** An independent tester delayed every 50th datagram by 0.7 or 1.2 s, and 16 of 16 links got a `loss` verdict; before this fix, none. The fix stays, because T35-1 broke P6 for real loss.
Not tried: letting a late datagram cancel only recent gaps.
