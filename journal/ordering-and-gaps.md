# Ordering, exact gaps and in-band control

## Problem

Relays keep no state per stream, so the two ends alone have to order packets, remove duplicates, and
tell loss from omission. Each packet goes to a list, and the list changes with joins, leaves, layers and
bandwidth, so a receiver sees holes that are not loss.

## Sequence numbers

| Option | Verdict |
|---|---|
| 16 or 32 bits, extended by the receiver | A receiver that rejoins a sender after a long leave cannot extend them, and wraparound needs its own code and tests. |
| One sequence per receiver | No holes, but 11 numbers in a packet that is sent once. |
| A 63-bit varint | Chosen. 2 bytes for the first 100 s of video and 3 for the next 3.7 hours. Nothing wraps. |

## Telling skipped from lost

A control message with the skipped range races with the packet after the range, and the gap has to be
reported before that packet. So the range travels in the packets themselves, for 32 packets. It costs
about 4 bytes per resumed receiver in those packets, and nothing otherwise.

Listing a new member only after its first control message would also remove the few packets that are
lost while it attaches (7 to 9 audio packets in one simulator trace). It was rejected because an application that
sends right after the roster event would have its first round trip of packets skipped.

## The reorder wait

Every real loss delays its successors by the whole wait, so it should be short: 25 ms covers 10 ms of
reordering on each home link and relay batching. But a client that returns from another site to its own
shortens its path by up to a round trip, and its new packets overtake the old ones.

Simulated with `FailoverTest.SiteFailureAt340MillisecondRoundTrips`, seed 1, over the 10 s of the return:

| Design | Worst audio flow delivered |
|---|---|
| Fixed 25 ms | 97.0% |
| 25 ms, plus the old relay's round trip while the old path empties | 100% |

**Wrong guess.** The first version went back to the preferred relay at once if it answered before the new
one did. After a short outage the receivers then applied the longer wait to packets that were really
lost, on top of the outage. The simulator found gaps of 1,014 to 1,366 ms. Now a client stays away for at
least a second, and the wait does not apply after an isolated relay.

Not waiting at all after an outage (six packets missing after 140 ms of silence) takes 25 ms off every
failover: 975 ms to 950 ms in the test above. Lowering the margin of a standby's probe from 70 to 50 ms
took off about as much. Before both, that site failure took 1,011 ms.

### Routes that shorten without notice

Only a client's own move carried a hint. When a relay returned from a detour to its direct link, the
packets on the detour were reported as lost: 10 of about 74,000 simulator seeds of 0.1.0 failed the recovery
check with such a loss of a few packets (not all were traced).

| Option | Verdict |
|---|---|
| A send time in every packet, and a wait until the usual transit time has passed | Exact, but 2 bytes per packet, and 0.1.0 drops a packet with an unknown flag |
| Relays flag packets after a route change | Work on the forwarding path, and it misses a sender that reorders its list |
| The receiver waits while the old route keeps delivering | Chosen. No change on the wire. |

After a real loss, the missing packet's time has already passed when its successor arrives. After an
overtaking it has not. So a hole is given up only when its first packet is 25 ms overdue, by the track's
mean interval: one mean within frames, one between them. `StreamReceiverTest` shows no loss for a route that
shortens by 380 ms, and still exactly 25 ms of delay after a loss.

That is not enough for a link that flaps: if it is back before the detour has delivered anything, the receiver
sees an ordinary loss. The independent check measured up to 3.6% loss in the lossless direction of a link
with 30% loss. A failed link now stays unused for 500 ms. In
`BriefOneWayLinkFailureLosesNothingInTheOtherDirection`, 17 of 20 seeds lost packets before, and none after.

**Wrong guess.** A drained relay that was descheduled lost packets, so every move got a hint of a round trip plus
100 ms. Each hole then waited that long, also for packets that a failure had destroyed: audio was held for about
130 ms on real processes. A hint now only lets a packet be 100 ms more overdue.

## Control messages

A reliable stream of events needs ordering, buffers and a reset after a rejoin. Instead each member
rebuilds its whole state for each peer after any event, and sends it if the bytes differ. Locators, the
track catalog, layer interest and keyframe requests share that one mechanism. The same idea runs through
`Incarnation::update`: events record facts, and one function derives routes and allocations from them.

What went wrong:

- **Fixed timers.** Repeating after 100 ms, and through all three relays after 300 ms, is below an
  intercontinental round trip. Every join then woke the standby sessions of the whole call. Timers now
  follow each peer's measured round trip, and only a change of relays is repeated early.
- **Counting attempts.** Using all three relays from the fourth attempt on failed, because each new state
  version restarted the count. An idle receiver behind a dead site was found after 2.5 s. It is now the
  time since the oldest unanswered message.
- **Stale locators on both sides.** A joiner's first-choice relays were all dead, and so were the saved
  locators of a member that had failed over twice. Neither could reach the other until the jittered
  directory refresh: a gap of 67 s in the simulator. That case now refreshes at once. An ordinary failover
  still sends the directory nothing.
