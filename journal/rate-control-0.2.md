# Rate control in release 0.2.0

[rate-control.md](rate-control.md) describes the controller that replaced this one.

## Problem

Nobody tells the client its link rates. It must add no delay on a fast link, keep audio intact on a slow
one, ignore random loss, and find the capacity within about a second when a fallback multiplies its load
by eleven. The application may ignore the target bit rate, so the controller mostly decides which whole
tracks flow, in steps of 1.6 Mbps.

## The published controllers

This comparison is on paper; none of the three was implemented unchanged.

| | GCC (draft-ietf-rmcat-gcc) | SCReAM (RFC 8298) | NADA (RFC 8698) |
|---|---|---|---|
| Signal | Delay gradient, and loss above 10% | Queue delay against a target of 100 ms or more, and any loss | Queue delay plus a penalty for loss |
| Feedback | Per packet | Per packet | Per interval |
| 3% random loss | Holds its rate, but stops increasing | Shrinks the window at each loss event | Reads as a large queue |
| Finding more capacity | About 8% per second; libwebrtc adds padding probes | Needs media that fills the window | Needs media that follows the rate |
| Fast link | Always paces | Always paces | Shapes through a buffer |

SCReAM's delay target alone uses up the 100 ms allowed for audio. SCReAM and NADA give up rate under
random loss. All three assume an encoder that follows the estimate, and per-packet feedback would cost
relay CPU, which is the main number. At 8% per second, getting from 1.7 to 4.5 Mbps takes 13 s.

We start from GCC's structure: on overuse fall to the delivered rate, ignore moderate loss, and probe with
padding. Two parts differ.

1. **No additive or multiplicative increase.** The estimate rises only to a rate that the link has
   carried: bytes sent in an interval, divided by the interval plus the last byte's queue delay. That is
   a lower bound whatever the traffic looks like, so the offered load stays under the capacity by
   construction, and keyframes serve as probes.
2. **No limit until one is seen.** A link is neither paced nor budgeted before a queue appears.

It needs only the link layer's 30 feedback frames per second.

## What each part gains

Simulated with the tests of `tests/unit/client/home_link_test.cc`, seed 1, with one part disabled at a time.
Audio figures are those of the worst flow.

| Case | Part disabled | Without it | With it |
|---|---|---|---|
| 3 Mbps uplink, 11 receivers | Uplink pacer | Audio p99 170 ms | 14 ms |
| 10 / 4.5 / 9 Mbps downlink | Downlink allocation and pacing | Audio 53 / 19 / 44% delivered, no complete video | 100%, 5 / 2 / 4 complete videos |
| The same | Pacing by the relay | Audio p99 81 / 138 / 96 ms | 34 / 38 / 35 ms |
| The same | Draining (below) | Audio p99 35 / 35 / 30 ms | 34 / 38 / 35 ms |

In the lab, the first estimates of 3 Mbps uplinks were 2.87 to 3.05 Mbps, and those of 4, 6 and 10 Mbps
downlinks were within 1% (measured).

## Failures and wrong guesses

- **Draining.** I expected an overloaded downlink to keep a standing queue for seconds, and declined all
  video for 500 ms to empty it. It gained nothing (last row above). On real machines it turned a 250 ms
  stall of a tunnel into a 1.5 s video gap. Removed.
- **A lower bound needs a true base delay.** Direct sessions start in the burst of a fallback, so their
  first samples had all been queued. The base was too high, and 5 Mbps uplinks "proved" up to 12 Mbps and
  offered 1.7 times their capacity. A path now counts only after samples that were sent when the queue was
  empty even at the current estimate.
- **MTU probes.** With correct estimates, 2 Mbps uplinks still offered 1.4 times their capacity: eleven new
  sessions each searched for their MTU, with up to 17 kB. Direct sessions now stay at 1,280 bytes.
- **Short probes stall at 87%.** The margins of 3 ms and 1,000 bytes cap what a 30 ms probe can prove. A
  9 Mbps downlink stayed at 7.3 Mbps. Probes last 60 ms while they raise the estimate.
- **Saturation alone is late for a paced sender.** Its keyframes queue too little until a large one comes,
  and that one delayed audio by 141 ms. A queue of 30 ms that the client's own burst explains now starts
  the pacer.
- **A stall looks like a bottleneck.** The first defense refuted a bottleneck if its backlog arrived at
  once. That fails when the verdict is due just as the backlog starts to arrive. The second, ignoring
  samples after a late timer, covered only the client's own process, and its test passed without it. The
  third, kept beside the first, ignores samples after 65 ms without any datagram. Its test fails without it.
- **A busy relay looks like a full uplink.** With one relay worker at 98% of a core on the reference
  workload, its read backlog made 609 of 996 clients lower their estimate, drop frames, request keyframes
  and probe, all of which added load. A rate far below what the link has proved now needs 140 ms of queue,
  and a relay flags its feedback while it is behind, which makes clients ignore uplink queues under 120 ms.
- **Hysteresis by order.** Letting flowing copies go first gave video to whichever peers had connected
  first: some received four videos and others one. Senders now use a fixed rotation, and only a 5% discount
  keeps a flowing copy.
- **Shallow queues.** With a 40 ms queue, a 3 Mbps uplink lost most of every keyframe (4% of its video) and was
  never seen saturated, because the queue had drained before any feedback waited in it. Losing most of a
  burst on an otherwise clean link now starts the pacer. The 60 ms probes then overflowed that queue and cost
  1.7% of the audio, so a probe that causes loss shortens all later ones to 20 ms.
- **Probes are load too.** With a late emulator, two of five lab runs of the 5 Mbps fallback offered 1.01 and
  1.02 times the uplink (measured). Young paths now get 4 ms more margin, probes slow down near the capacity,
  and a shared queue of 40 ms lowers the estimate. These were changed together, and the later runs were valid
  ones, so the gain is not isolated.

## The last video that fits

Two tests first failed because one video fewer flowed than fits, and I weakened them: from 24 complete flows
to 22 in the 5 Mbps fallback, and from a rise to 8 Mbps to one to 9 Mbps on the downlink. That was wrong. Both
are restored. The cause was that probed estimates stayed 7 to 10% under the capacity, and the allocation left
another 10%. All figures are simulated unless marked.

| Attempt | Result |
|---|---|
| The strict tests, no change | Fallback fails on 2 of 6 seeds, downlink on 6 of 6 |
| Give back up to 7% of the margins in both directions | Fallback passes on 6 of 6, but a jittery uplink was offered 1.04 times its capacity, and the lab measured up to 0.997. Rejected. |
| 3% on the uplink | Up to 1.04 again, once rates were measured without the first keyframe. Rejected: the load limit matters more than the last copy. |
| None on the uplink, 8% on the downlink | An exact estimate crept above the capacity, and audio reached 124 ms. The refund now needs proof that the link has become faster. |
| Measure a track's rate without its first interval | Young tracks had read up to 15% high. Kept. |
| Shrink the margin of a young path with its sample count, and repeat a failed long probe twice | Every long probe had run with the largest margin. With the two rows above: fallback passes on 9 of 10 seeds, downlink on 9 of 10. |

The committed tests run seeds 1 and 2. Over seeds 1 to 10, 187 of the 190 home-link cases pass. The three others
are those two and the shallow-queue test, each for too few complete videos. None breaks a limit on audio or load.

A third test, the fallback at 340 ms, now starts its 2% loss after the gap. With loss from the start it misses
1 s, as `direct-fallback.md` records.

The closer estimates have a cost, measured in the lab over five seeds. On small downlinks the worst audio p99
rose from 33 to 80 ms while a 6 Mbps link went from 2.2-2.9 to 2.6-3.0 videos, and in small fallback calls the
longer probes raised it from 12 to 23 ms.

## Second pass: causes instead of margins

Thirty seeds showed 10 failing cases, and three new tests failed on 7 to 30 of 30 seeds. Traces of the failing
seeds gave these causes (simulated; the first four changes were made together).

| Symptom | Cause | Change |
|---|---|---|
| One video too few at 5 Mbps, and audio p99 up to 113 ms at 2 Mbps; 3 of 30 seeds each | A burst proves about 90% of the capacity, so it had been made as long as audio allows, and a bit longer | A 40 ms burst, then 130 ms at the estimated rate. The queue stays short and the margins spread over 170 ms. |
| 3.5 Mbps "proved" on a 3 Mbps link with a shallow queue | Loss entered as a smoothed ratio | Each lost datagram is subtracted |
| Audio p99 112 ms after a downlink shrank | The relay paced at 97%, so the modem's queue stood for seconds | The pacing rate falls with the queue |
| 1.04 times the uplink when a fallback ends | The pacer's backlog left at once | Pacing lasts one more second |
| 1.15 times when a 2 Mbps client starts (measured) | Its flooded downlink lost the feedback, and only the queue was repaid, not its overflow | The pacer repays everything sent above the new rate. Seeds that fail: 20 of 30, then 1 of 50 (1.003). |
| 2.08 Mbps "proved" on 2 Mbps | Probably MTU probes that overflowed the queue, whose loss nobody reports | They count as lost. I first blamed the base delay; stricter calibration did not remove the case. |

With `LISTCAST_SEED_COUNT=50`, two nearby commits had 1 and 6 failing cases of about 1,300. Of the six, two offered
1.004 and 1.010 times the uplink, two lost a second keyframe to a shallow queue because the first had lost too little to
start the pacer, and two started the last video that fits too late.

**The 1.5 s video gaps.** I expected hard stalls of 200 to 400 ms to cause them, but those cost at most a frame. The
trigger is a delay that rises and falls gradually, as behind a busy thread: 30 of 30 seeds then withheld video. While
it rises it is a bottleneck, so no test can tell the two apart. The costs differ, though: a wrong verdict waits for a
keyframe, and a late one only delays. A verdict that would stop flowing video now needs 5% loss, 350 ms of queue, or
1.2 s. Eight seeds still failed because the fixture reordered datagrams as the delay fell, which reads as loss; a
path that stalls and reorders can still cause the gap. On real machines a 125 ms stall that also dropped its last
100 ms still caused it (3 of 30 simulated seeds), so the largest loss burst no longer counts towards the 5% (0 of 30).

**Precautionary pacing must not drop.** Pacing at an unproven 1 Mbps while a relay was in doubt overran the backlog
limit in 7 of 20 joins with dead local relays. Only a measured or budgeted rate drops frames now.

**Two videos on 4 Mbps** were not achieved. With headers they take 3.18 Mbps and eleven audio tracks 0.69, or 97% of
the link, which equals the pacing rate. Holding audio to share datagrams with video would give about 91% (computed).

**Still open.** `degraded-relays` offered 0.99 times the uplink in my one run after these changes, but 1.69 times in a
later valid run of the independent check, which is worse than any run before them. The simulated joiner therefore misses
a cause, and a regression is not excluded. That check also saw 1.23 times once in a mixed call. Neither is diagnosed.
