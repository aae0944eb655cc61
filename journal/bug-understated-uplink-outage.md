# T15-2: a `degraded` row understated an uplink's outage (partly open)

**Found by** an independent tester, as a regression of [the bound by record ids](bug-false-degraded-rows.md). Outages of 1.5 or 3 s gave rows of 3 to 5% instead of 11 to 15%.

**Cause.** A client soon stops sending to a silent relay, so most packets of an outage have no record id there.

**Fix.** The bound does not apply after 0.8 s without a packet of the stream. In one run of the tester's 60 calls, the median row was 13 to 15% in three groups, and 36% for audio with 1.5 s outages.

**Test.** `UplinkCounterTest.CountsThePacketsOfABlackoutThatHaveNoRecordId` fails without the fix.

**Cost.** The false row returned for any pause of a stream, until [the session had to fail too](bug-paused-stream-taken-for-blackout.md).

## No row at all

27 of the 60 calls still had no `degraded` row. A relay compared no probes that were over 4.5 s apart, and saw no gap if the stream resumed on another relay.

| Option | Outcome |
|---|---|
| Compare probes across any interval, or count gaps at the egress | Rejected: a relay cannot tell an outage from a fallback that delivered everything. The rule above already gave such calls a false row. |
| The receiver reports its count | Rejected: it is exact, but names no hop. A relay's crash would be charged to any slightly lossy uplink. |
| **The sender reports its outages in its probes** | Chosen. It counts a track's packets after 0.8 s without an echo on any session, if the next feedback reports mostly loss. This replaces the rule above and its test. |

Heavy random loss had three causes of its own, all fixed at the relay: it compared no distant probes and none with the stream's start; duplicates cancelled losses;
and audio repairs counted although the receivers had stopped waiting. Counting those late repairs gave two-path audio false rows of up to 16%, so a probe now states its track's path count.

Simulated with the real cores, 8 seeds each. Percentages are of a 12 s window; rows have the worst window.

| Fault of the sender | The receiver misses | Rows before | Rows now |
|---|---|---|---|
| Uplink down for 0.9 s | 8% | 3, of 1% | 8, of 8% |
| Both directions, 1.4 s | 12% | 0 | 8, of 13% |
| Uplink, 5 s | 42% | 0 | 8, of 44 to 45% |
| Downlink, 0.6 to 15 s | 0 | 0 | 0 |
| No relays for 0.9 or 1.4 s, with a fallback | 0 | 14 of 16, up to 3% | 1 of 16, of 1% |
| 40% loss | 2 to 7% | 0 | 8, of 1 to 7% |
| The same at a round trip of 176 ms | 18 to 24% | 0 | 8, of 14 to 29% |
| 90% loss | 80% | 0 | 8, of 22 to 66% |

**Tests.** `UplinkOutageTest` has these cases with a real client, and takes over two tests of `DegradedFlowTest` whose client sends no report.
`UplinkLossThatTakesMostProbesDegradesItsReceiver` was an expected failure.

**Cost.** 9 bytes per probe for 12 s after an outage, which a 0.4.0 relay ignores. About 50 bytes per stream at a relay; the CPU cost was not measured.
The outages of a 0.4.0 sender get no `degraded` row.

**Two faults of this fix.** B71's script still failed once, because a late echo of an earlier datagram split the outage (`EchoOfAnEarlierDatagramEndsNoOutage`).
And an independent tester saw rows for members that subscribed after it (T24-2, `OutageDegradesNoLaterReceiver`). The report now ends with the first probe after a new receiver, so `trace` then stops showing the outage early.

Each part was disabled in turn. The tests of `UplinkOutageTest` failed in both seeds.

| Disabled | Failing tests |
|---|---|
| The sender's report | `UplinkOutageDegradesItsReceiver`, `BlackoutCountsOnTheRelayOnWhichTheTrackResumes`, `RepairsAfterALongUplinkBlackoutComeTooLate` (which passes with the old rule), and those of the next two rows |
| Ignoring a late echo | `EchoOfAnEarlierDatagramEndsNoOutage` |
| Limiting the report to the affected receivers | `OutageDegradesNoLaterReceiver` |
| Requiring feedback of mostly loss | `OutageOfTheSendersDownlinkIsNoLoss` |
| Echoes of direct sessions | `PacketsOfAFallbackAreNotLost` |
| Counting late repairs | `LateRepairsDegradeTheReceiver` |
| The path count | `LateRepairsOfAudioWithASecondPathAreNoLoss` |
| Ignoring duplicates | `DuplicateHidesNoLoss` |
| Comparing distant probes, or counting their loss at the first one | `UplinkLossThatTakesMostProbesDegradesItsReceiver` |

None of these fails `OutageOfATrackWithoutReceiversIsNoLoss`, so [T20-1 has another test](bug-paused-stream-taken-for-blackout.md).

## Outages under 0.8 s

This change was [undone](bug-repaired-outage-reported-as-loss.md).

A receiver abandons the whole gap once its first packet is 0.8 s old. The sender measured that age from the last echo's arrival, although the outage had also taken the packets then in flight.
Simulated with the real cores, in steps of 20 ms around the threshold, 6 seeds each:

| The age is measured from | At a round trip of 176 ms, outages of 600 to 660 ms |
|---|---|
| One round trip before the last echo | 12 of 24 have a row |
| The same and 25 ms | 12 of 24 |
| **The send time that the last echo names**, if a packet followed it | 24 of 24 |

At 16, 176 and 316 ms together, 65 of the 66 runs with loss have a row, and none of the 42 without. `OutageUnderTheRepairTimeoutDegradesADistantSendersReceiver` was an expected failure.

## T24-6: a sender's dead downlink

A sender that gets no feedback drops its video. It now counts the packets that its closed window held for over 1 s, if the first feedback shows inbound loss and no outbound loss, and marks that report.
A block for that downlink in the probe was rejected: a 0.4.0 relay would discard the probe or name the uplink. So the sender's own relay lists the receivers, if its counters of that downlink have gaps.
It cannot check their ids, so it lists at most 12 per call.

Simulated, 8 runs each: outages of 1.5, 4 and 9 s lose 59 to 110, 517 to 567 and 1,391 to 1,485 packets, and the rows count 55 to 65, 496 to 529 and 1,333 to 1,409. Those of 0.9 s have no row.
The count is a lower bound: 7 of 8 outages of 1.2 s lose 1 to 2% of the window (one 8%), and have none. `VideoThatASendersDeadDownlinkStopsDegradesItsReceiver` was an expected failure.

**Cost.** One bit of the sender's report, and about 170 bytes per sent track. `trace` does not show this loss.

## Open: late repairs on a downlink

At a round trip of 176 ms and 15% loss, a receiver misses 2 to 3% of its audio without a row. At 30% it misses 20%, and its row says 1 to 4%. Only the receiver knows which repairs came after
its deadline, because redundant copies replace many. `LateRepairsOnADownlinkDegradeItsReceiver` is expected to fail.
