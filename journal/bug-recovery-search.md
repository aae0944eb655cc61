# The recovery search exceeded deep buckets, and came late after a dip (C5, T33-4)

Both are regressions of [the fix for dips in mixed calls](bug-mixed-call-dip.md), and both are only partly fixed. `MixedCallSweep` showed the first, and an independent tester the second.

## Causes and fixes

| Cause | Fix | Test in `MixedCallTest`, 8 seeds |
|---|---|---|
| A series of drops measured a 5 Mbps policer at 4.75 Mbps. The next long probe refuted that rate, and with it the policer. | A measurement within 10% below the proven rate counts as that rate. | `SearchAfterALastingFallStaysWithinADeepPolicer`: 7 seeds at 1.21 to 1.79 times the uplink before; now seeds 4 and 6 at 1.0008 and 1.0005. CI runs seeds 1 and 2. |
| A shaper with a deep bucket passed for a recovered link at every search. | A fall within 2 s of a restored limit, to over 4 Mbps, assumes the deepest bucket. | `SearchAfterALastingFallStaysWithinADeepShaper`: all at 1.51 to 1.85 before, none above 1 now |
| The search during a dip found no rise, so the interval doubled to 8 s. The direct copies were not the cause. | A search that finds less than the previous one resets the interval to 4 s. | `RelayedCameraResumesSoonAfterADip`: 16 to 21% of the frames in the first 10 s before, over 40% now |

## Results

Of 151 calls of the sweep, half of them chosen for deep buckets and heavy sources, 23 exceed the uplink after the fault instead of 27, and none newly. The whole sweep was not run.

On real processes, the tester's `partial_uplink_recovery.py` (4 calls per source) offers the full rate after 3.9 to 4.7 s instead of 8 to 9 s. The relayed receiver decodes in the first 10 s:

| Source | Before the regression (tester) | With it (tester) | Now |
|---|---|---|---|
| Camera | 54 to 61% | 15 to 22% | 44 to 50% |
| Keyframes of 132 kB | 74 to 85% | 1 to 45% | 34 to 40% |

The fixes for deep buckets were only simulated. The one run of the reference scenario was invalid, and failed its delivery checks: on a busy host its load generator was 95 ms late.

## Tried and dropped

| Option | Simulated result |
|---|---|
| Raising every policed rate to the proven one | During a dip the proven rate is outdated. An adaptive camera stayed at 1 Mbps. |
| Assuming the deepest bucket after every fall to over 4 Mbps | No shaper was exceeded, but an 8 Mbps source stayed at 2.7 Mbps of 50, and one policer got 1.98 times its rate. |
| Giving a source far above the bound 1.5 times the bound during a search | 61% instead of 26% of the frames in 6 calls like the tester's. Over 48 calls it gained half as much as the shorter interval, and it offers more than is proven. Both together were not tried. |
| Also not suspending the video | A 5 Mbps uplink stayed at half of its frames. |
| An interval of 2 s after a fall | Better after dips to 1 Mbps, but worse than 4 s in several calls with a dip to 0.6 Mbps |

## Open

- The first false recovery can still exceed a deep bucket, by up to 45% in these calls. Keyframes of 550 kB after 30% loss reached 2.2 times the rate, before and after. `LargeKeyframesStayWithinADeepPolicerAfterADip` is expected to fail.
- Large keyframes still freeze for 6 to 7 s after a dip. `RelayedLargeKeyframesResumeSoonAfterADip` is expected to fail.

## Cost

- In two full fallbacks on 5 Mbps, an adaptive source loses a quarter of its frames in the first 10 s after a dip, instead of an eighth in the next 20 s.
- A screen with keyframes of 550 kB that no longer exceeds a 5 Mbps shaper delivers 13% of its frames instead of 41%.
- A real second dip within 2 s of a recovery is taken for a policer, which can keep a source above 4 Mbps at a lower rate.
