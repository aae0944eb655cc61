# Random loss stopped a thin video for 1 to 2 s (P5)

**Found by** the simulator: seeds 799, 3006274, 3012560, 3012626 and 3013373, and 6 of 5,569 further `relay_faults` seeds. No relay fault was needed.

**Cause.** The five traces show one cause. With 5% random loss, a few losses fell into a keyframe by chance, which is how a policer looks. The loss test then lowered the rate to the
delivered rate, 39 to 233 kbps on links of 5 to 100 Mbps. In two seeds that was the rate of the audio before the video began. The keyframe that had just been sent needed up to 2 s at that rate.

**Fix.** If the flow is under 500 kbps, has lost fewer than 28 datagrams, and the test would more than halve its rate, the evidence is discarded once. A second finding within 30 s starts the test.

| Option | Limited of 1,000 thin flows with 5% loss | Outcome |
|---|---|---|
| Before | 51 | |
| The second finding must begin within 2 s | 0 | A policer that drops only keyframes was never found |
| Thin by the delivered rate | | A fallback's copies behind a policer counted as thin, and one test exceeded its maximum by 0.7% |
| Also discarding the evidence when a video starts | No change | Dropped |
| Chosen | 4 | |

**Test.** `ThinFlowLossTest.RandomLossRarelySetsALimit`. The eleven seeds pass, with gaps of at most 614 ms.

**Cost.** A real policer below 500 kbps is found later if it drops little: after 10 s instead of 3.6 s in `ThinFlowLossTest.PolicerSetsALimit`, which has no repairs.
The test remains statistical, so the fault is about twelve times rarer and not impossible.
