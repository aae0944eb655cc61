# Independent check

The product, its tests and `lab/check` share authors, so they can share a wrong assumption. Two other authors, one
for 0.1.0 and one after it, wrote [another checker](../docs/independent-check.md), thirteen scenarios and a
generator of random ones from the requirements and documents. The second also read the changes to `lab/` and the
tests, to review them. All figures are measured on real processes, mostly with 150 to 400 participants, nearly
all on 8-core VMs. Their host withheld about 7% of their busy time, so many runs were over the 2 ms lateness limit.
Such a run still counts for safety, but not for timing.

## Final runs

| Commit | Scenarios | Runs | Valid | Pass both checkers | Failed |
|---|---|---|---|---|---|
| 676ff90 | Random seeds 2000 to 2055 | 56 | 25 | 55 | `fallback-2041` |
| 676ff90 | `scenarios/independent` | 13 | 4 | 10 | `quiet-members`, `fallback-during-outages`, `site-flapping` |
| 676ff90 | Five of the invalid ones again, on a larger machine | 5 | 4 | 3 | `quiet-members`, `fallback-during-outages` |
| d28bfaf | `scenarios/independent` | 13 | 11 | 10 | `quiet-members`, `fallback-during-outages`, `degraded-relays` |
| 3188dca | `scenarios/independent` | 13 | 6 | 10 | The same three |

The totals of the first two rows:

| Check | Cases | Violations |
|---|---|---|
| P1: majority; linearizability | 105,460 acknowledgements | 0 |
| P1: saved change persists | 929,288 pairs of change and roster | 0 |
| P1: one roster per version; no unrequested removal | 307,986 rosters; 46,674 incarnations | 0 |
| P2: applied in 2 s in calls with media; no roster reverts | 177,745; 258,364 | 0 |
| P2: calls without media | 248,866 | 29, in `quiet-members` |
| P3 | 52,687 pairs of leave and flow | 0 |
| P4 | 142,594 flows | 0 |
| P5 | 143,921 periods of a flow | 0 |
| P6: by hop; by flow | 490; 6,645 | 0 |
| P7 | 2,800 blamed hops | 0, after the last [correction](#corrections-to-this-checker-and-its-scenarios); 4 before it |
| P8: refusals; outcome in 3 s; delivery | 45,153 members; 46,643 joins; 58.3 million packets | 0 |
| C2: delivery beside a failure | 23.9 million packets | 0 |
| C4: no directory burst | 4 site failures, with about 1,600 clients each | 0 |
| C5: audio without relays; uplink load | 19,621 periods; 1,584 participants | 1; 1 |

The lab's worst gap over these rows and d28bfaf's was 700 ms after one relay died, paused or was cut off, and 893 ms
for a site. The 20 random attribution checks took 1.3 to 13.4 s, with a median of 2.2 s.

## Open findings

| Finding | Evidence |
|---|---|
| In a call without any track, a member misses P2's 2 s after a NAT rebinding | `quiet-members`, every run: 5.9 to 9.2 s. It is documented, and P2 says "sender", but `membership_apply_max_ms` counts every member. |
| The load offered can exceed a 5 Mbps uplink while other members have no relay | `fallback-2041`, one of two valid runs: 1.23 times for 2 s, and 307 datagrams dropped. That member kept its relay and has only 0.3 Mbps of its own, so it was presumably forwarding. |
| The same on a 2 Mbps uplink with a 1.5 Mbps downlink | `degraded-relays`: 1.69 times in the first 4 s of video in the valid run of d28bfaf, while the downlink dropped over 80%. 1.11 on 3188dca. The worst run before 0.1.0 had 1.10. |
| A NAT rebinding during a full fallback interrupts audio for just over 1 s | `fallback-during-outages`, every run: 1.002 s on one flow. C5 names no time; the 1 s limit is this checker's, and stays. |
| A bursty 2% uplink whose owner changes relays twice is named late | `site-flapping`, two invalid runs: 21 s after the join and 15 to 16 s after the first drop. It carries only audio. |
| An overloaded relay can shed one video track for over 1 s | 2.2 s in one of seven runs just after 9dd53ab, at a quota of 0.8; none in the final runs. P5 does not name overload. |
| 95% loss between two sites can cause a gap above 1 s | `degraded-relays`: 1.02 s in an invalid run |
| A client that joins while its only local relay is paused delivers its first audio packet 1 s late | 1.35 s from API to API, in two of two runs at 340 ms round trips |
| A join can take 3.2 s while one replica cannot send to clients | `directory-faults-1221`, two of two runs. The 3 s limit is the generator's, not a promise. |

## Fixed findings

Before the final runs, 308 runs (182 valid) followed the changes after 0.1.0. Most were random.

| Finding | Evidence | Fix |
|---|---|---|
| Of three overlapping leaves, the third was reported as saved with the first one's version, while the participant was still a member | `membership-races`: 8 violations of P1, which `lab/check` did not report. 0.1.0 has the same membership code: its fix for two leaves had passed a unit test and 4,000 simulator seeds, and the scenario had not been repeated. | fb3f9cc |
| 30% loss in one direction cost flows in the other direction up to 3.6%, with no verdict | `lossy-feedback`: 56 cases. Lost feedback made the route flap. | ee5c283 |
| Under a CPU quota, a relay shed ever more video | `overloaded-single-relay`: gaps of 4 to 16 s | 9dd53ab |
| Video queued before the first attachment arrived 1 s late, and the next second was lost | A join during a relay pause | 9f2f163 |
| A NAT rebinding during a full fallback stopped audio until a relay returned; the end of a fallback exceeded the uplink | `fallback-during-outages`: 1.17 times | 20ac546 |
| A site that was cut off one way failed over in 1.2 to 1.9 s | `site-flapping` | ffe8620 |
| A running member expired 2.1 s after a long pause; a restarted client's early leave left its previous member | Seen before 0.1.0, and in no later run. Those two runs were not repeated. | fb3f9cc |
| `lab/check` timed an idle link of a lossy site pair from the start of the fault | 16.1 s, of which 13 s passed before any drop | 5352872 |
| `lab/check` demanded a verdict on a link with only keepalives, and missed detours in `exclude_faulted_flows` | `loss-without-directory` | 94e1071 |
| A cancelled join was reported as saved with another member id; the lab recorded rosters without filters, and MTU probes as drops; `lab/check` failed three correct runs | 114 runs | Before 0.1.0 |

## Corrections to this checker and its scenarios

Each followed a reported violation that the history showed to be none.

- Three failover gaps within 15 s counted as sustained loss. Loss within 1 s of a relay fault is now left
  to the P5 check.
- Path MTU probes and datagrams to a previous incarnation's port made home links look lossy. The check by
  hop now covers a home link only if it is configured or faulted to lose over 1%, and its owner is a member.
  The check by flow has no such condition.
- The leave of a member that never joined has no version, and a repeated join is a new join request.
- `loss-without-directory` now restarts the directory at 77 s, so that its final state can be read.

One correction made it stricter. Any earlier 60 s of silence excused a removal, so `lab/check` found the
late expiry above and this checker did not.

After 0.1.0, no existing scenario changed. The checks of C2, C4 and fallback audio are new, and silent members of a
call with media are now held to P2 with the senders. These were mistakes of the new generator and of the checker:

- 5,000 to 8,000 idle clients saturated the four cores of a run, with the lab over 100 ms late. Those families now
  have 300 calls, so this check says nothing about larger clusters.
- 1,472-byte payloads over a lossy link with an MTU of 1,280 gave 0.33% excess loss, and 0.04% with an MTU of 1,500.
  That family now uses payloads that fit one datagram.
- A faulted link had no media, because two small sites shared no call or a leave ended its only flow.
- Seed 2042 blamed four downlinks without recorded drops. Their owners had been paused, and the history lacks the
  drops at a paused client's socket. The format accepts drops "at a failed endpoint", and now this checker does.

## Review of changed tests

The review after 0.1.0 read every changed or deleted line of `tests/`, `scenarios/`, `tools/` and `lab/check`.

| Commit | Change | As strict? |
|---|---|---|
| 5cbe4ce | `test_copy_count` measures after 4 s instead of 1 s | No. It failed because a new rule sends media to the backup relay for about 1 s after the relays start, and it now skips that time. Its assertions are unchanged. |
| d28bfaf | The 1.5 load goal of [scale](../docs/scale.md) counts attachments instead of primaries | No. Standbys carry no media, and placement did not change. The goal is still reported as missed by media load. |
| 94e1071, 5745435 | Loss that no link explains justifies a verdict on a relay | Yes: the format says "real drop", and no product counter is read. This checker has no such allowance, and needed none in the final runs. |
| 94e1071 | `exclude_faulted_flows` covers possible detours; a link with only keepalives needs no verdict | Yes by the format. It can exclude a flow that did not take the detour, because routes are not recorded. |
| 5352872 | Each link of a site pair is timed from its first drop | Yes: one of them must still be named from the fault's start. |
| 5eb9c0f | An unread call is `not_exercised` instead of a lost change | Yes: neither passes. |
| e4647ff, 20ac546 | Lossy fallback: 95.5% over 18 s instead of 95% over 6 s | Yes, with its new 200 ms gap limit and loss throughout. |
| f6cbbee | Advertisement schedule tests replaced | Yes: the mechanism is gone, its traffic is bounded end to end, and the failover limits are unchanged. |
| d45f14f | The three-round-trip test runs at 200 ms instead of 100 ms | Yes: the old version also passes. |
| 9caf802 | The soak limits write-ahead logs separately | Yes |
| ce84be5 | The cluster fuzzer has 3 relays and 3 clients | Narrower topologies; equal edge coverage by its author's measurement |
| f01d6b2 | A lost publish grant fails a simulation, but no longer aborts the fuzzer | Yes for the simulator. The fuzzer runs without authentication, so by its author's analysis a mutation can alter the grant. |
| 753d99e, 6bb30fe, 6b4a388 | The splitter's reference model and the hold times follow new designs | Yes |
| 94e1071 | `all-lossy` has its 200 calls again | Restored |

Before 0.1.0:

| Commit | Change | As strict? |
|---|---|---|
| 9a7ffb1 | Simulator recovery: 12 s instead of 10, loss allowed in one of two windows | No. Reverted; the seeds that fail are reported. |
| 1daf509 | Fallback of 12 members: at least 22 video flows instead of exactly 24 | No. Restored in a3f0ec2, after a fix of the estimator. |
| 680b845 | Size-selective loss of 2% instead of 1.5% | No. Restored, and passes. |
| f646b96 | `many-faults` with 45 calls instead of 75 | No. Restored, and passes. |
| 12fde57 | `all-lossy` with 80 calls instead of 200 | No. Restored in 94e1071. |
| f1f714a | Two delivery windows end 0.5 s earlier | Yes: they counted packets in flight at the next fault, and the gap check still covers that time. |
| 755305d | A client returns to its preferred replica in 310 s instead of 130 s | Looser, with a change of design. No promise depends on it. |
| 025a4bc | No P2 limit in the new seeds with lossy home links | Yes for the existing seeds. P2 under loss is not simulated. |
| a332d06, 1b01bce | No verdict is required on a link into a dead relay; an overload is timed from its first loss | Yes: the format says "start of loss". |
| 165343a | The rerouting test waits through a shorter path | Yes: the awaited result is the same. |

The review searched the changes to `scenarios/` and `tests/` for altered numbers and assertions. It missed a
second loosened home-link test, which its author reported and restored in a3f0ec2. It cannot see a test that
was adjusted before its first commit, such as the [fallback at 340 ms](rate-control.md).

## Repetition on the last product commit

At 8e5dbfd, the 13 scenarios and 14 new random ones (seeds 5000 to 5013) ran eight at a time on 32 cores. 17 runs
were valid. This checker found only the known faults: P2 in calls without media (45 of 75,625) and uplink load (3 of
711, at most 1.09 times). Four further expectations failed in `listcast-lab`:

| Run | Failure | Cause |
|---|---|---|
| `site-flapping`, invalid | An uplink was named after 19.3 s | It had dropped 4 of about 900 datagrams until second 22, so its loss was under 1%. |
| Seed 5002 | Joins were still refused at the end | Inferred: seven calls took 100 leaves per second, above the limit of 180 departures per call in 20 s. |
| Seed 5001 | A join took 3,138 ms, against the scenario's 3,000 | Not traced. Two replicas were cut off during the join, with round trips up to 340 ms. |
| Seed 5012 | An audio packet arrived 1,253 ms old | Inferred: it waited for a joiner's first attachment while a relay was paused. |

## Release 0.3.0

The link, the client and the relay were rewritten, so the generator got five families that no author had seen:
`shaped-fallback`, `shaped-failover`, `muted-members`, `restored-backups` and `stalled-relay`. The machine's load
average was 30 to 60, so most runs used simulated time.

| Commit | Runs | Failed | Violations by this checker |
|---|---|---|---|
| 1325788 | 58 random, simulated | 13 | P5 414 of 73,251; uplink load 141 of 2,075; P2 1 of 265,467 (2.2 s, in a run with 1% loss) |
| cb1b33e | 95 random and 13 written, simulated | 11 | P5 117 of 192,271; uplink load 49 of 3,114; fallback audio 1 of 25,277 |
| cb1b33e | 6, measured, valid | 2 | P5 1 of 6,096; uplink load 1 of 12 (1.008) |
| 3cd1c9f | 57 new random, simulated | 4 | Uplink load 34 of 1,523 |
| 3cd1c9f | 6, measured, valid | 2 | None. By `listcast-lab`, 11.6 ms of added delay at p99 in `directory-faults` 3404, and a 3.1 s join. Neither was traced. |
| d7347d7 | 31 earlier ones, mostly failures, and 19 new random, simulated | 23, one of them new | P5 510 of 77,733, all in `overload`; uplink load 236 of 4,664 |
| d7347d7 | 4, measured, valid | 1 | Uplink load 12 of 24, behind policers |

No run violated P1, P3, P4, P6, P7, P8, C2 or C4.

| Finding | State on d7347d7 |
|---|---|
| The loss of a NAT rebinding or a failover was taken for congestion. Video stopped for 1.1 to 7.2 s on clean links of 20 to 500 Mbps, mostly from senders without audio. | Fixed. All six runs pass. |
| A fallback behind a 150 kB bucket offered up to 3.9 times the uplink. The bucket explains 0.12. | Open: up to 2.9 |
| Twelve members fall back behind 5 Mbps policers with 20 kB buckets: 1.11 times the uplink, and 96.8% of audio on the worst flow. FIFO and fair queues lose no audio. | Open: 1.12 and 96.7% (measured) |
| Video stopped for up to 4.8 s on a relay capped to 30% of its CPU. | Open: up to 3.1 s |
| A relay's interface queue overflows. The relay is named, but 20 of 24 healthy downlinks got a `congestion` verdict, and their limits followed the clients to the next relay. | Fixed: no downlink verdict in four runs (measured) |
| The monitor answered an overlong call name with 503. | Fixed: 400 |

A wrong guess: the 7.2 s gap began at a join, so six runs with 15 joins per second tried to reproduce it. All passed.
The receiver's downlink had had a verdict since a rebinding 14 s earlier.

### Changed tests since 0.2.0

| Change | As strict? |
|---|---|
| An idle client may send 3 datagrams per second instead of 1, and 350 per minute without relays instead of 130. | No. Muted members now get every promise, which costs traffic. The second limit had been deleted, and was restored at 350 after this review. |
| `LossDelaysItsSuccessorsByAtMost25Milliseconds` is deleted. | No. Repair waits up to 140 ms for audio and 800 ms for video. |
| The simulator's new fallback profile allows 1.1 times the uplink plus the bucket, skips the first 2 s, and has no peak limit under 5 Mbps. | Looser than the scenarios, whose limit is 1. |
| The simulator's lossy seeds draw 1, 2.5 or 5% instead of 5%, and mixed-fault seeds with loss have no P2 limit. | Wider, but fewer seeds check P2. |
| 277370e: audio may be 40 ms late at 1% loss instead of 20. bde60fe: a thread may be 90% busy instead of 80%. | No. Both tests are new in this release, and were loosened with the change that they test. |
| `OverloadedUplinkDropsWholeFramesAndReportsTarget` checks the highest target of 2 s instead of one sample. | Stricter above, looser below |
| d1e0d1b: the slow relay's 10 ms limit covers only fast links. d839a28: only audio gaps count when both relays of a cluster fail. | Narrower, and right: the tests were wrong. |
| `attribution/overload` caps every relay; `relay-faults` checks delivery instead of the overload's attribution. | Yes: the old checks are now `not_exercised` (simulated), because calls leave the relay. |
| The saturation detector, load shedder, thread scaler, reassembler and emulator tests | Replaced with their mechanisms. Judged by the names of their successors only. |
| The advertisement schedule, read delay and late standby tests | Deleted with their mechanisms |
| `lab/check` and this checker | Yes: they add metrics, `relay_stall`, `link_rate` and muting. |

## Release 0.4.0

The data path, the directory client and the browser protocol changed, so the check got a recorder for browsers. The load average
was 100 to 140 on 32 cores at first, and 10 to 40 from 1a63010 on. Real processes had a quarter of the generator's calls, 2 to 4
cores, and no load near capacity. Figures of 0.3.0 are from a simulator binary that was not rebuilt for this comparison.

| Commit | Runs | Failed | Violations by this checker |
|---|---|---|---|
| 8015d35 | 50 new random, simulated | 8 | P5 in 3 runs |
| 8015d35 | 10, measured, all invalid (up to 20 ms late) | 3 | P5 2 of 5,184; P7 1 of 49; P8 delivery in one run |
| 909b54b | 22 new random, 3 earlier and 8 written, simulated | 8 | P5 107 of 75,478; uplink load 5 of 2,614; fallback audio 1 of 17,799 |
| 1a63010 | 8, measured, valid, with both runs that violated P5 above | 0 | None |
| ca98ed2 | 6, measured, 2 valid | 0 | None |
| ca98ed2 | 19 new random and 5 earlier failures, simulated | 4, none new | P5 270 of 38,257; uplink load 2 of 965; fallback audio 2 of 8,574 |
| 9baf6d4 | The same 24, simulated | The same 4 | The same |

No run of SDK clients violated P1, P2, P3, P4, C2 or C4. The one P7 case was a verdict on a relay in a run that was 17 ms late.

| Finding | State |
|---|---|
| A 5 Mbps FIFO uplink is offered 1.69 times its rate, 2 s after 30% of the members lose all relays (`fallback-during-outages`). 0.3.0: 0.99. | 2.5 on 909b54b. Two causes are fixed; see [bounded-traffic.md](bounded-traffic.md). |
| A NAT rebinding during a full fallback stops audio for 1.18 s (the same file). | Open |
| A capped relay stops video for over 1 s. | Open: 1.22 s (`overload-3105`) and 1.15 s (seed 7312), down from 3.5 and 2.1 s |
| `fallback` seed 7304 offers 1.02 times the uplink when the relays return. | Open |
| `degraded-relays`: a video gap of 1.45 s, and 1.32 times a 2 Mbps uplink in a call's first 2 s. `site-flapping`: `listcast-lab` times one uplink's verdict at 20 s. | Seen on 909b54b, and not repeated |
| Packets 1.02 and 1.14 s old (seeds 7106 and 7144); a join of 3.6 s (7129) | Seen on 8015d35, and not repeated. The limits are the generator's. |
| Joiners raised the added delay at p99 to 172 ms on clean links (seed 7128; 0.3.0: 1.6 ms). | Fixed by 596e85d: 1.4 ms |
| 8% random loss between two sites stopped a video for 3.4 s (seed 7150). | Fixed by fd79245 |

### Browsers

All figures are measured. Planting a duplicate, a swap, a wrong sender, a lost text, a late or reverted roster, a frame after an
unsubscription and a gap in a recording made the matching check fail. No call violated P3, lost a confirmed text or applied a roster
change late. After a relay failure, audio stopped for at most 0.12 s in Chromium. In Firefox the gap stayed under 0.9 s, and about equal to its encoder's own pause.

| Finding | State |
|---|---|
| Audio between two members of the same failed gateway stopped for 1.1 to 2.0 s in 7 of 23 failures. Other flows of the same page needed at most 0.61 s, which excluded lateness. | Fixed in 6f3249e: at most 0.61 s in 9 failures |
| After a move, a Chromium member with encoded transforms sent and received nothing, while its room was `connected`. | Chromium collects an idle transformer. The worker must keep a reference, as [browser.md](../docs/browser.md) now says. |
| Firefox received 35 to 43% of the audio frames twice on a link without loss. | Fixed in 10678f4: none in one call |
| Chromium got 1 or 2 audio frames twice in 5 of 424 flows, at least 3 of them at a move (8015d35). | Not seen after d441e6d |
| A paused gateway stopped one Firefox video for 1.1 s (9baf6d4). | Open. P5 names only relays. |
| For 0.2 s after one of about 55 joins, Firefox gave 9 frames of other members to one member's tracks (596e85d). | Fixed; see [the browser client](browser-client.md#frames-on-the-wrong-track) |
| Just after a track starts, Firefox's transform gets a few frames out of order. | Fixed with it |
| Audio reached a joiner after 2.2 to 4.0 s. | Only at a load average above 100 |

Two wrong guesses. The silent member first looked like a known race in Chromium's `RTCRtpScriptTransform`. Forcing a collection each
second reproduced it in 2 of 2 calls, and keeping the references gave none in 17 failures. And a unit test of two simultaneous resumptions
passed in 120 cases, which seemed to clear the client, although the cause was there.

#### A second check

It added P8, joins, leaves, text receipts, the delivery ratio, failures of a whole site, outages of under a second and empty disks. `test_browser_checks.py` plants a
violation of each check. Ten calls of 16 to 24 rounds, five in each browser, ran on a machine with a load average of 25 to 60, and briefly 127. No call had a wrong sender,
a text that was lost or unanswered, a frame after a leave, a late roster, or a join without a majority.

| Finding | State |
|---|---|
| Members of one killed gateway did not hear each other for 6.9 s, until the directory returned. | One cause is [fixed](gateway.md#members-that-move-together). It did not recur in the six later calls. |
| A paused gateway stopped Firefox videos for 1.1 to 1.4 s. | Open. Detection takes 0.55 s. In one case a keyframe then met a stall of the browser's encoders. |
| At a load average of 60, a Firefox call had 120 of 450 gaps over 1 s, joins whose audio took up to 3.3 s, and 3 videos with 0.2% of their frames missing. | In nine tenths of its gaps, the sender's own encoder had paused for all but 0.6 s. One page runs ten connections there, and its 0.2 s timer took up to 0.64 s. |
| At 127, Firefox's transform also got audio twice and video out of order. | These would be redundancy and retransmissions, before the jitter buffer. Not examined. |

### Changed tests since 0.3.0

| Change | As strict? |
|---|---|
| `rank_scheduler_test` replaces `overload_controller_test`. | For three of five cases. No unit test checks that the heaviest senders are shed first and ordinary audio never, or that a relay suspends repair before it sheds. |
| `OverloadShedsVideoWithNotices...` has no case with a full socket buffer, and counts notices instead of matching one. | No, slightly |
| CI runs `stability/host-stall` without churn. | No: the file has churn. |
| A suspicion duplicates audio only for a distant standby; a false failure lasts 180 ms instead of 80; a relay forgets moved calls. | Yes: they follow the design, and the limits on gaps and loss are unchanged. |
| The unit test of ordered chat now covers peer data. | Yes, with the end-to-end chat tests |
| What a capped relay sheds, and loss that the lab observes, count as drops for P7. | Yes, but the first trusts a counter of the product. |
| Late runs skip the new history checks; scripted seeds skip the new check of moves; two end-to-end tests wait for a condition. | Yes |
| This checker exempts clients during a host stall and for 3 s more. | A new action. Q5 allows 2 s. |
| The simulator's fallback profile still allows 1.1 times the uplink plus the bucket, and `overload-3105` is not in CI. | Not restored |
| An idle client may send 170 datagrams in 100 s (0.2.0: 100; 0.3.0: 300). | Accepted: it sends 157, and P2's keepalive alone needs 91. |
| Audio may be 40 ms late at 1% loss. | Accepted: [link-cost.md](link-cost.md) has both costs, although for two changes together. |
| A client without relays may send 350 datagrams per minute (0.2.0: 130). | Not accepted: neither side's cost has been measured. |

## Release 0.6.0

The checker knew no gateway, and no client but the SDK and one page. It got gateways, six families with WebRTC participants, and a recorder of one call with the SDK, the browser client,
`livekit-client` and `rtc-node`. [promises-0.6.0.md](promises-0.6.0.md) is the list that it was checked against, and [the results](../docs/independent-check.md#results) are those of the final code.
The first round ran at a load average of 30 to 150: 25 of its 26 lab runs on real processes were invalid, so timing findings come from simulated time.

| Finding | State |
|---|---|
| A lossy message reached a browser twice, at its old and its new gateway. | Fixed in d3c30261 |
| A LiveKit client that resumed within a second of a change saw the metadata go back. | Fixed in 52acf55b. A rebuilt connection still does. |
| `rtc-node` stayed silent after the backend's unmute, and has no method to unmute itself. | Fixed |
| Each resumption of `rtc-node` reported a silent member as left and joined. | Fixed |
| After one resumption, `rtc-node` received but was not heard for 50 s. 24 kills in the middle of a negotiation did not reproduce it. | Its author fixed a cause. Not seen in 40 later rounds. |
| `rtc-node` stayed listed after `disconnect`. A TCP tap showed that the SDK sometimes sends no leave. | Open |
| After its site's loss, `livekit-client` left and needed 17 s to join again. | Open; seen once |
| A plain drain lost up to 63 video packets per flow, or 2 audio packets beside a roster change. | Fixed in 407e198f. Single flows have lost 2 and 14 packets since. |
| A standby stayed in a distant site after its gateway had returned, so a failure cost 1.1 to 1.6 s. | Fixed in 407e198f |
| A pause of either gateway during a handover stopped media for 1.1 to 2.8 s. | Open |
| Browsers moved when the directory lost its majority, and lost up to 114 video packets. | Open; at most 9 packets after 407e198f |
| A page without media applied a change after 2.7 s when its gateway no longer heard it. | Open |
| A relay failed in a nearly full site: 13 of 14 simulated runs, with the others at 78 to 97%, had gaps of at most 627 ms. In one, later joins led to 3.7 s. | Open |

These passed at the first attempt (measured, one run each): eight registrations beside a killed directory node, three stages of a key rotation and the replacement of every directory node under browsers, a restore that a kill
interrupted, 25 rounds of reboots of most or all directory nodes under churn, and disk snapshots on all of them, which stopped the 14 shards that had witnesses.

Wrong guesses, all in the checker. A kicked guest's video seemed to reach `rtc-node` 50 s later: the SDK had reused the decoder for another track. A leave seemed to apply after 2.06 s: the call had ended, and its member id was in use again.
Four downlinks seemed to lose over 1% without a verdict: each had a filtering NAT, and no flow had lost a packet. The first exemption for that covered most fast downlinks, and a reviewer had it narrowed. The final lab runs were then restarted.
Of the nine that had finished, a late one had lost 5,347 packets within 0.4 s, and a valid one 2 packets in a drain.

### Changed tests since 4be16b96

| Change | As strict? |
|---|---|
| A data test killed the sender's relay twice, and no longer the receiver's. | No. Restored in 85e8145a. |
| The checks of P1 accepted a join that was reported as saved and removed after a purge. | No. Restored in 575d4585; the seed is an expected failure. |
| This checker exempts the drops of a fast downlink behind a filtering NAT, if no packet to its participant is lost. | No, slightly: it would miss loss that is wholly repaired there. |
| This checker accepts a verdict on a relay or gateway that was starved of CPU and counted drops. | No, slightly; `lab/check` has that rule for relays. |
| The lab's browser starts a new connection with a keyframe at once. | An easier workload, but that of a real page. The limits are unchanged. |
| The test of the request rate after resumptions has 1,000 members on gateways instead of 60 with their own sessions. | Yes, for about 140 watches per session |
| A gateway's ports are compared with the idle count instead of 0. | Yes |
| Six tests restore disks without a witness, and one gives an old file another lineage. | Yes: they keep the old cases reachable. |
| Three expected failures have other seeds; the hold policy's tick follows its design; a simulated process gets its own datagrams after the send. | Yes |
