# Path selection

## Problem

In 0.2.0 a relay failure lost about 240 ms of media, a slow relay kept its clients, and calls without tracks had
their own timeouts and weaker promises. An attachment was a session pointer, three flags and nine times; a new
cluster file could null the pointer while the close time stayed set, which crashed.

All figures are simulated. "Old" is the same test linked against 0.2.0.

## What was built

A variant state per path, a pure `select_paths`, and seven durations in one `TimingProfile`.

| `RelayHealthTest`, five seeds | Old | New |
|---|---|---|
| Killed relay | Packets lost | None lost, no keyframe request; audio gap 138 to 146 ms |
| The same with audio always on two paths | | 20 ms |
| First speaker after an unnoticed partial cut | Up to 2,222 ms | Under 100 ms |
| Site loss: datagrams in the first second, against usual | 4.5 times | 2.2 times; audio gap about 390 ms |

In `failure-series` at 4 calls per group (100 failures), the worst audio gaps of its three classes of flows were
89, 136 and 209 ms.

## Decisions

**Video is switched, never duplicated.** The design duplicated it within the rate estimate. But a standby's answer
tells a relay's stall from a Wi-Fi stall in one home round trip, and after that a copy for the silent relay is useless.
Waiting for it needs no rate estimate, and a false suspicion cannot overload the uplink. Duplicated video was not built.

**Duplication on suspicion is the default.** It meets the goal and costs nothing without a failure. Two paths remove the
remaining 125 ms, and send every audio packet through twice as many relays and every downlink twice. Their relay CPU was
not measured; the design's estimate is 20%.

**One timing profile** raises an idle client from under 1 to under 3 datagrams per second (1.6 since [path-judge.md](path-judge.md)). No design meets P2 after a NAT
rebinding with less than one per 1.1 s ([nat-rebinding.md](nat-rebinding.md)). It makes 200,000 idle clients on one
test machine several times as expensive.

**Direct sessions open in advance** only if the standby is over 200 ms away. Never doing so made the fallback take 1.3 s at
340 ms.

## What failed

- **The link's loss ratio as a verdict.** It still showed an outage when the client returned, so the client left again
  within a second. It now only starts a comparison, which counts for itself.
- **Round-trip times across sites.** A call that was moved to another site came back, because that relay looked 80 ms slow.
- **The link's round-trip time** excludes the wait in the relay's socket, and stalls of 60 ms in every 200 ms stay below the
  suspicion timeout (added delay 58 ms at p99). The relay's backlog flag catches them (5 ms).
- **Health made overload worse.** In `full-site` all clients judged the full relay slow in the same 20 ms and filled the
  next: 147 of 162 moved two to five times. The load in the relay's status was stale, since it was sent only with other
  changes. A busy flag with hysteresis brought that to 62. With a grace period for busy relays, and a minute before a return,
  none of 276 moved twice (a larger run).
- **Overloaded relays report isolation**, as their links time out. Clients followed it to other sites and the minute kept them
  there, which added transit work: 79% of audio in `all-overloaded`. Now a backlogged relay is left only for one that has just
  answered without a backlog, and detours between busy relays end: 100%, and 447 of 483 clients never move. The relay's
  overload control changed between those two runs too.
- **Three or four lost audio packets** counted as concealable, and were abandoned 55 ms before their repair arrived (once in
  100 failures). A silence of 70 ms now counts as an outage. Wi-Fi audio delay at p99 stayed at 61 and 81 ms.
- **Single audio packets were lost in moves** to a path 200 ms shorter. I blamed the sender and replayed audio at every move, which
  changed nothing. A trace showed the route flipping back for one or two packets. The receiver now waits while a longer path delivers.

## What remains

Clients that leave a relay in the 300 ms before it reports being busy are not pinned, so balancing can move them a second time
(21 of 224 in `hot-relay`). The first second after a site's loss still has twice the usual datagrams: replay, locator
updates, two new attachments and probes.

One of those 100 failures (seed 5) loses two audio packets in two flows. No replay brings them, for an unknown reason, and the
end-to-end repair takes 195 ms. Waiting 70 ms longer for a near sender's answer did not save them, and lengthened the gaps on lossy
direct paths from under 200 to 239 ms, so it was removed.

Seeds 38121, 67671, 96555 and 96653 miss P5 by up to 140 ms after an unmute at 340 ms, three of them while the relays report
isolation. Shortening the receiver's wait by the transit time fixed only one, by 13 ms, and was not kept.
