# One slow receiver took all video from a sender without a relay (T12-6, T18-2)

**Found by** independent testers on real processes: beside an 800 kbps downlink, the healthy receiver decoded nothing for 40 s.

**Cause.** All direct paths fed one sequence of samples, so one receiver's queue or loss passed for the uplink's. The search that could refute this padded
the slow path too.

**First fix, too narrow.** Receivers with any `declined_tracks` got no padding. Any preference or known capacity sets that mask (T18-2), and a downlink that slows
during the fallback is not measured by its member.

**Fix.** `PathClassifier` measures each direct path by itself. Neither a FIFO nor a fair queue holds back one path while another passes more without delay, so
such a path has its own bottleneck. It leaves the uplink's samples, gets no padding, and only the video that fits its rate. If only audio runs on the other paths, the
uplink's rate falls as before, the path comes last, and a first search runs on the others. A forwarder offers no more than its downlink.

**Not built.** Only ignoring the worst path: the first copy of each frame can take all tokens of the uplink's policer, so the path must lose its load too.

| Simulated, worst healthy receiver over 40 s, 8 seeds | Before | After |
|---|---|---|
| Call of 3, `max_layer` set | 0 to 99% | over 92% |
| Call of 3, the downlink slows or is policed meanwhile | 1 to 97% | over 92% |
| Call of 5, the forwarder's downlink slows | 1 to 94% | 71 to 100%; 81 to 100% (4 seeds) once that search ignored the slow path's estimate |

**Wrong guesses.** Comparing the paths only while the queued datagrams *entered* missed a 300 kbps link, whose whole history is one keyframe's burst. Returning a path to
full trust at its retry gave it the scarce copy again. An unpadded slow path's audio queue still ended searches, so its delay is ignored during a probe. A later search
never got a budget beside simulcast video, hence the first search.

**Tests.** `FallbackTest.SlowReceiverTakesNoVideoFromASenderWithoutARelay`, `SlowReceiverTakesNoFallbackVideoFromOneWithALayerLimit`,
`DownlinkThatSlowsDuringAFallbackTakesNoVideoFromOthers` and `PolicedDownlinkTakesNoFallbackVideoFromOthers`. `UplinkPolicerThatBeginsDuringAFallbackIsNotExceeded` guards C5.

**Open.** A forwarder's path is the only one with video, and looks like a fair queue on the uplink. `ForwarderWhoseDownlinkSlowsTakesNoVideoFromOthers` is expected to fail.

**Cost.** A second controller per direct path. Each retry overloads the slow downlink, which loses up to 13% of its audio (simulated, with a source that adapts). A downlink that
recovers waits up to 10 s for its video.

## The first classifier took mild faults for bottlenecks

A simulated sweep of harmless faults found regressions. Each path's own controller had supplied its rate, but its loss test assumes a pacer that follows.

| Video delivered over 30 s, 8 seeds | Without the classifier | First version | Now |
|---|---|---|---|
| The downlink stalls for 300 ms every 3 s | 100% | 13 to 68% | 100% |
| It loses 40% for 500 ms | 100% | 87 to 100% | 100% |
| The uplink has a 5 Mbps policer | 99 to 100% | 86 to 100% | 99 to 100% |

A path's rate now needs a queue of 200 ms, or over 25% loss that lasts, and loss counts only while no other path has any. `FallbackTest.StallsOfADownlinkAreNoBottleneckOfItsPath` shows the
first row. A receiver that reports a small share of its downlink gets no padding either.

Lowering the uplink's bound whenever loss set a path's rate helped in no case, and cost healthy receivers up to 15%. An uplink policer of about 3 Mbps that *begins* during a fallback
is still first taken for a receiver's, which can cost about 4 s more of video.
