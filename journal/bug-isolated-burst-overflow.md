# A static screen never showed behind a small queue or bucket (T12-1)

**Found by** an independent tester on real processes: 110 kB keyframes to a 20 Mbps downlink with a bucket of 64 KiB gave no picture in 30 s.

**Causes.** One burst is too short for the queue measurement and for the loss test, so every keyframe was sent unpaced. Repair is a share of the
acknowledged bytes, which a static source lacks. An uplink limit that was measured ended 2 s into the source's pause.

**Fix.**

- `find_burst_overflow` finds a delivered burst that is most of the flow's last 500 ms and is followed by at least 8 losses. The link is then limited to
  the rate that spreads the burst over 400 ms (uplink) or 150 ms (downlink). A further overflow halves the limit, down to the delivered rate.
- A paused video keeps an uplink limit of 768 kbps or more. A lower one may stem from loss, and would hold the next frame for seconds.

**Options.** Not built: a larger repair budget, which sends the tail into the same empty bucket; and a search after the overflow, which ends without a limit
on a fast policer. A receiver cannot measure the rate from one burst, since it knows neither the size nor the send time of a lost datagram.

**Numbers.** Of 96 simulated combinations of source, frame size and link, all end with a current picture. Without the first change, 18 do not.

**Tests.** `KeyframeTest.SlidesExceed*`.

**Cost.** The first large frame is still lost, and again after the limit has ended. A 220 kB frame on a 2 Mbps uplink needs up to 7 keyframes.

## An outage passed for an overflow (T15-1)

An independent tester then found that outages of 50 ms within paced frames halved a measured 5 Mbps down to 1 Mbps: 1,345 frames were missed in 36 calls. A paced burst now
counts only with three separate runs of losses, and the script misses none. The test is `LargeFrameTest.OutageWithinAPacedFrameIsNoOverflow`.
One of the 96 combinations then shows only half of its slides: 220 kB on a 2 Mbps policer.
A steady flow also passed for an isolated burst once its earlier samples had left the history, which `NadaFollowsRandomLinks` showed. The later samples now count too.
Counting only those after the last loss still limited steadily policed flows, and `fallback-policer` failed.

## A camera hid the overflow (T19-4)

That change compared only the part of a burst *before* its first loss with the rest of the flow, and a camera's 300 ms exceed a small bucket. An independent tester
found no complete slide in 13 of 60 calls. The losses of the next 50 ms now belong to the burst, and the script's 20 calls get their slide within 2.1 s (one run).
The test is `BurstOverflowTest.ABurstCountsIfItExceedsTheFlowBesideIt`. In a simulated call with a 16 or 32 kB bucket, 1 of 20 seeds still needs over 5 s, instead of 4: a search overestimates the link.
