# Long gaps at a relay failure

## Problem

After [the path judge](path-judge.md), two of 20,125 `relay_faults` seeds broke P5, `failure-series` with 8 calls per group passed 1 of 5 seeds,
`false-suspicion` 2 of 5, and a site loss on 163 machines had a gap of 805 ms. Each worst flow was traced packet by packet, through its sender, its
relays and its receiver. Figures are simulated unless marked.

## Causes

| Case | Cause | Change | Gain by itself |
|---|---|---|---|
| `failure-series`, 431 to 458 ms at 69 s | The detecting relay had been paused at 65 s. Its read delay of 1 s extended every timeout, and decayed in 4 s. | It decays in its own length. A backlog that lasts shows in every datagram anyway. | Seed 1: 307 to 215 ms |
| The same, 272 ms | A link's first round trip of media counted as a pause of the peer, which doubled its timeouts for 5 s. | Pauses count from the first echo. | The seed passes. |
| The same, 151 ms within a site | The client waited for the standby's answer, 35 ms on a slow link. | Audio is duplicated once the primary is silent. | The seed passes. |
| The same, single audio packets lost | The old relay died just after a move. The receiver concealed the last packet on it, 9 ms before its replay. | No concealment for a round trip after either end moves | None lost |
| The same, 272 ms (measured) | The sender had moved 16 ms after its relay died, and no longer watched it. | It replays if the old relay becomes suspect. This replaces a special case. | The unit test: 233 ms to under 212 |
| Site loss | Relays replay only to the backup, which is dead too. The receiver asked only after the next packet had shown the gap. | The locator update has the outage's length, and the peers replay that much audio. | 300 calls: 589 to 418 ms |
| The same | A relay dropped a replay although it had the member's third attachment. | It delivers there. | Not measured alone |
| Seed 59538 | A track started during an outage. Its receiver had no last delivery to count from, and waited another 224 ms. | A first packet without the pause flag does not wait. | 1,098 to 873 ms |
| Seed 10180 | A delay step of 40 ms limited a thin relay link to 322 kbps, just before a call moved onto it. | A first limit needs a growing queue, or loss. | 1,071 to 254 ms |
| Seeds 4560 and 43185, after the first changes | A slow relay left an uplink limit of about 250 kbps. Replays then held new video for over 1 s. | An abandoned relay's feedback and its young limit are dropped. Video is not replayed into a backlog. | 1,018 to 422 ms; 1,408 to 800 ms |
| Seed 32644 | The sender muted 125 ms after the failure, and a muted track replayed nothing. | It replays. | 964 to 197 ms |
| `false-suspicion` | No suspicion was involved. Jitter of 80 ms took a 50 Mbps downlink's rate below its demand, so the receiver declined video. | With strong jitter, only a standing queue or loss does. | Up to 0.15% lost, to none or a few audio packets |
| Audio on two paths, 60 to 130 ms | For members on each other's backup, the main path crossed both relays. | Each copy stays on its ingress relay. | Failures with a gap above 45 ms and the round trip: 5 or 6 of 20, to 1 |

## Results

| Case | Before | After | Goal |
|---|---|---|---|
| `relay_faults` among seeds 1 to 100,000: failed seeds; worst gap | 3; 1,098 ms | 0; 997 ms | 1 s |
| `failure-series`, 8 calls per group; `slow-relay`; `false-suspicion` | 1, 5 and 2 of 5 seeds | 5, 5 and 4 | 5 |
| `site-loss-machines` | 708 ms with 1,000 calls | 432 ms with all 2,000 | 600 ms |
| `reference` | | 191, 202 and 212 ms | 250 ms |
| 100 failures 20 s apart, 16 calls: audio gap less the flow's round trip | | At most 76 ms | 100 ms |
| 100 failures 4 s apart, 50 calls, **measured** in five valid runs on 8 vCPUs | | Median 84 ms; **17 above 100 ms**, at most 190 ms; no audio or frame lost | 100 ms |
| The same on two paths, **measured** in five valid runs | | **13 exceed both 45 ms and the flow's round trip**, with at most 220 ms; no audio lost | 50 ms |
| `reference` with 70 calls, **measured** on 8 vCPUs | 260, 260 and 190 ms, apart from a joiner's 411 ms | 222 and 256 ms in two valid runs; 283 to 343 ms in four late ones | 250 ms |

So no gain on real processes is shown for `reference`. Its 200 calls and the site loss on separate machines were not measured again. A site loss with 400 calls saturated
one machine, before and after.

A 3 Mbps uplink with a 1 s queue and keyframes of 8, 15 and 30 frames' size had no failover in 8 seeds each, and audio's p99 was at most 70 ms.
At 30, the worst video flow loses up to 11%.

## Failures and wrong guesses

- **The budget, and then routing, were suspected at 69 s.** The relay that was late had no fault at that time, which is why the partition alone never reproduced it.
- **Duplicating on every suspicion** raised `link-stall` from 0.0068 to 0.0083 of the uplink, against a limit of 0.0075. A primary that is still heard shows a queue on
  the uplink, so only its silence starts duplicates.
- **A request for "everything after this packet"** was built first for the site loss. It raced with the locator update and was answered to the dead relays, and the
  sender's filter for repeated requests swallowed it. The outage in the versioned state has neither problem, and needs no message.
- **Video is not replayed that way.** The members' updates arrive up to 100 ms apart, so each would cost its own copy and exhaust the budget.
- **Dropping any young uplink limit** after a move let a joiner offer 1.49 times its link, because its flooded downlink had made the relay look lossy. A measured capacity stays.
- **A rate floor for every receiver** slowed the detection of narrow downlinks in 1 of 12 seeds of two unit tests.
- **Seeds with a gap above 700 ms rose from 418 to 492.** The likely cause is audio that now waits after a move instead of being concealed.

## Left

- The results above precede the cut of idle traffic. It broke P5 in three seeds (1.3 to 1.8 s), whose idle receivers held a restarted standby for down, until
  `440988e` kept muted calls' relays checked. After that, four other seeds fail (25545, 33608, 43412, 63803; 1.0 to 1.3 s). At `efa1416`, `false-suspicion` seed 1 delivers 99.94%, which is not traced.
- Two outages of a link within about 10 s count as persistent loss, so it is avoided for 30 s. Its detour crosses a third site, or the sibling that fails next.
  That explains most traced outliers of failures 4 s apart, in both modes. On two paths, the first failure of every real run has an untraced gap.
- On real processes the replays of all clients arrive at once. With 70 calls, video resumes about 60 ms after audio, probably because the emulator needs that long for them.
  Replaying 25 ms less video gave 280, 312 and 229 ms against 283, 343 and 330 ms. All six runs were late, so it is not in the product.
- A sender that is under half a second old has too small a budget for its replay: 468 ms in one `reference` seed with 70 calls.
- In `false-suspicion` an uplink's rate overshoots into its 200 ms queue about once in five seeds. The repair is then later than the 140 ms of concealment.
- **A NAT rebinding without relays** still stops audio for 1.0 to 1.4 s, with replicas on two continents. In one trace: 156 ms to notice, 110 ms for the directory's
  challenge, 520 ms to save and push the address, and 500 ms for a new session. Keeping the old session would help only one direction. Only a path without the
  directory's commit would meet 1 s.

## A relay's outage as a policer

Four `relay_faults` seeds stopped a video for 1.1 to 2.1 s. In three, a healthy uplink had been limited to about 150 kbps: a relay that came back reported its outage's losses, and
the standby's deliveries hid the gap from the loss classifier. A run of losses that spans over 100 ms on one path is now ignored, and so is the loss of what was sent before a change
of relay. In the fourth, the limit for direct copies outlived a fallback of 50 ms by 2 s. It now ends at once unless the link has been near it.
