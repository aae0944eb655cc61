# A mixed call kept the rate of an uplink's dip, and lost large keyframes (T27-1, T27-2, T27-4)

## How it showed

An independent tester slowed an uplink for 5 s while one member had no relay. A minute later a camera still had the dip's rate (T27-4), and screens and fast sources lost most frames (T27-1).
Without any fault, the direct receiver decoded 0 to 15% of a video with keyframes of 220 to 264 kB (T27-2).

Each earlier local fix had caused another bug, so `MixedCallSweep` came first: 13 uplinks, 12 sources, one or two direct receivers or a full fallback, and 5 faults.
It measures the offered load before the policer, and the decodable frames.

## Causes and fixes

| Cause | Fix |
|---|---|
| A probe has to exceed a bucket of 64 KiB to prove anything. Beside video that fills the bound, the budget of 2 s never held one. | While a probe waits for the budget, the target is a quarter of the bound, and a source that overloads the link anyway stays dropped. |
| The search ended at the direct maximum, and the limit then never expired. | It goes on to twice the formerly proven rate, and then restores the former limit. |
| The direct receiver took the dip for its downlink's. A source that followed that limit never tested it. | Such a limit is doubled at growing intervals too. The sender ignores a limit at which the copy would not fit either. |
| A keyframe was requested for a direct receiver when one copy fitted. It took the budget of the next periodic one, whose loss caused the next request. | Both copies have to fit, and four if a periodic keyframe is due within 2 s. |
| The exempt relayed keyframe counted as the direct copy's backlog, although it has its own pacer. | The longer of the two queues counts. |
| A search beside a source above the capacity got 1.5 times the source's rate as its budget: up to 1.34 times a 2 Mbps uplink. | It gets 1.5 times what the pacer passes. |
| A search's first probe left while the relay was still exempt, and so bypassed the limit. | The exemption ends before the probe. |

The first two apply only after the capacity has fallen below a rate that holds for a bucket of 1 s, so a constant link gets no such search.

## Tried and dropped

All figures are simulated.

| Option | Result |
|---|---|
| Taking any refuted bound for a fall | A deep bucket inflates the bound, so constant links were searched: 2.3 times a shaper's rate |
| Keeping the exemption during the search, up to 15 Mbps | 1.1 to 1.3 times a 5 Mbps policer, 2.4 with a deep bucket |
| Removing the limit instead of restoring the former one | 1.8 times a deep policer with sources of 6 to 8 Mbps |
| Taking the former limit at the step that proves the fall | Heavy loss lowers it in several steps, and a camera stayed at 0.6 Mbps |
| Shortening every probe to the budget | On a link far above the bound, no probe saturated it for long enough: relayed receivers stayed at 0 to 5% in 3 of about 270 mixed calls with a dip |
| No extra budget for any source above the bound | A camera 4% above it was neither dropped nor left room, so no probe was sent |
| Also dropping overloaded video until it is exempt | A source above the capacity never became exempt: 3% of its frames instead of 66% |
| Letting the controller search (not built) | Its probes ignore the limit over 2 s. In a call with relays they offered 12.6 Mbps for half a second to a deep 5 Mbps policer |

## Results

On real processes, with the tester's `mixed_call_after_uplink_dip.py`, both receivers decode 100% of the frames 40 to 60 s after the dip in 24 of 24 calls: cameras and keyframes of
220 and 264 kB from 20 Mbps, with dips to 500 and 700 kbps and without one. The tests are `MixedCallTest` and `FallbackTest.RelayedVideoOfAMixedCallRecoversFromAnUplinkDip`.

## Open

Behind a bucket of 0.5 to 1 s, a burst still passes for a recovery. Relayed video that is faster than the link, or has keyframes of 550 kB, then exceeds it until the bucket is empty: by up to 89% in the sweep.
Before, most such calls stayed at the dip's rate. Within C5, no probe tells such a bucket from a faster link while the video runs. `LargeKeyframesStayWithinADeepPolicerAfterADip` is expected to fail.

T33-2: an independent tester lowered a 5 Mbps policer with a 64 kB bucket to 1 Mbps for 4 s, and an adaptive camera stayed below 1 Mbps in 9 of 10 calls. Probably the lowered target admits the direct copy, which takes the probes' room.
Withholding that copy at once was tried and dropped. On real processes 5 of 8 calls recovered (0 of 4 without it), but three of them within 0.2 s, and the other calls' direct receivers got nothing.
`AdaptiveCameraRecoversBehindAPolicerThatKeepsItsBucket` is expected to fail.

Two direct receivers still share one copy of 1.5 Mbps; the lower target was not tried again.

`TargetBitRateOfAMixedCallFitsAPolicedUplink` fails in 10 of 30 seeds, before and after. The first probe gets 1.5 times the load, the policer's drops then lower the limit, and the relayed video waits 0.5 s for it.
`FirstSearchBehindAnUnknownPolicerCostsNoRelayedVideo` is expected to fail.

## Cost

- Recovery takes 5 to 30 s, and longer for an adaptive source of 8 Mbps.
- While an uplink stays slow, each search can lower an adaptive video to a quarter for a few seconds, at last every 30 s.
- A really slow downlink without a relay is overloaded for a moment by each retry, now also with a source that follows its target.
- Keyframes of 264 kB reach the direct receiver up to 1 s late.
