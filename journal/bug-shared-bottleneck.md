# V54: a bottleneck that everything shares stayed saturated

**Found by** an independent tester. After [the first fix](bug-links-stay-saturated.md), 138 browsers on one FIFO at 85% load still had 17% of their audio 10 s after a dip of 5 s, and 138 SDK members had 5%. All figures are simulated.

## Which traffic grows

Counters in `Session::finish_batch`, in kbit/s. Each datagram passes the FIFO twice.

| Before the dip, and 5 s after it | Browsers | SDK members |
|---|---|---|
| Offered to the FIFO | 22,400 → 45,600 | 12,000 → 50,600 |
| Sessions without media, to the relays | 380 → 6,700 | 90 → 17,100 |
| Direct sessions | 0 → 7,100 | 0 → 10,700 |
| Clients' sessions with the directory | 410 → 2,800 | 410 → 850 |
| New states per second | 0 → 1,000 | 0 → 2,900 |

**Cause.** With 50 to 90% loss, every path is silent now and then. Clients, relays and pages each took that for a failure: a client changed its relay and opened direct sessions, a relay declared itself isolated, and a page moved.
Each change is a new state for every peer, in up to four copies, and that traffic kept the loss up.

## Fix

`link::OverloadDetector` reports a queue together with heavy loss. Random loss has no queue, a bloated link has little loss, and a failed relay leaves the standbys clean, so none of them changes a failover.

| Change; each row adds to those above | Audio from 5 s after the dip, seed 1: browsers | SDK members |
|---|---|---|
| Clients keep their relays, open no direct session, and repeat control messages rarely | 86%; 100% if pages never move | 29% |
| The detector moves into the link layer, and an overloaded home link sends less | 85% | 20% |
| A relay whose remote links are overloaded is not isolated | 95% | 98% |
| After loss, a page moves only to a steady standby, and a gateway that misses a ping is `doubtful`. Clients forget the failures of the onset. | 100%, with 8 moves instead of 90 | 100% |

- **A slower detector fails.** With half the sample weight and a start at 25% loss, two of four runs had under 93%: members that move at the onset double the traffic between sites.
- **Not kept: the fivefold cost of repairs on home links.** A keyframe's own overflow looks like an overload, and four tests of repair failed. Recovery does not need it.
- **Not kept: delaying a page's new connections.** It halved them and changed no result.
- **The freeze of the plan starts after 0.5 s.** `KeyframeTakesTwoSecondsOnTheDownlink` and `LargeSlidesReachAVerySlowDownlink` fail with an immediate one. The first passes only because the viewer wrongly leaves a healthy relay as slow, which resets an estimate of 420 kbit/s on a link of 1 Mbps. That is open.

**Tests.** `scenario.stability.network-dip.85-percent`, `.sdk`, `sim.gateways.overload`, `OverloadDetectorTest`, and "under heavy loss on all connections" in `web/test/failover.test.ts`.

**Cost.** A relay that fails during an overload is left after up to 5 s. For 4 s after loss, a page's move to a new connection takes 0.3 s longer. An overloaded home link holds audio for up to 10 ms.

## Two neighbors

| Fault | Cause | Fix | Failing seeds |
|---|---|---|---|
| `fallback-small-calls`: video was incomplete for 4 s | A measuring probe ended the search at 3.3 to 3.6 Mbps, after the previous one had shown 5. Its saturation was shorter than the probe, which no link of that rate allows. Missing samples of one path are the likely reason. | Such a probe is repeated. | 7 of 12 → 0 of 24 |
| `link-stall`: members left a healthy relay as slow | A draining queue delivers the backup's probes before the primary's next feedback. | The verdict waits 50 ms after the backup's third exchange. | 6 of 8 with the changes above → 1 of 12 |

Seed 6 of the roster burst passes now, and so do seeds 1 to 96, of which 5 had failed. Seed 1558 of `LargeKeyframesStayWithinADeepShaperAfterALastingFall` passes by chance; seed 1579 shows that issue. `sim.seed_16009302` passes too, untraced.

## Still open

- SDK members after a dip to 10%: they lose all relays, and their direct sessions keep the FIFO full. One seed had 79% from 5 s after it.
- `--profile overload`, seeds 1 to 80 with an earlier state of the fix: two fail. In seed 70, pages of a paused gateway move to standbys in other sites, and one link is offered twice its rate for over 14 s. In seed 62, 0.2% of the video was missing. With the final fix, seed 62 passes, seed 70 still fails, and seed 1 fails: SDK members at 80% load have 73% after a dip of 10 s. Seeds 2 to 24 pass, and the others were not run again.
- The simulated gateway has no CPU cost, and its WebSocket neither loss nor bandwidth. Nothing here ran on real processes.
- V57: after a stall of 1 s, audio-only members send 2.3 to 2.9 times the limit instead of about 4.8, and 99.1% of the packets arrive.
- J14 has a test now. Waiting only after a silence has ended by itself would fix it, but a page that leaves a stalled gateway never sees that stall end.
- K24 was not traced, and `MemberWithRelayForwardsForMemberWithout` keeps its mark: three of its senders need a third probe, which probably delays their keyframes.
