# Large keyframes of a mixed call exceeded deep buckets after a dip (C5, T33-4)

**Found by** `MixedCallSweep`: up to 2.5 times a 5 Mbps policer with a bucket of 1 s. [The earlier attempt](bug-recovery-search.md) blamed the search's false recovery. Traces showed that the search stays within its limit.

| Cause | Fix | Test in `MixedCallTest` |
|---|---|---|
| Relayed video is exempt from the limit over 2 s. Each keyframe that was lost or delayed caused a request 300 ms later, so three or four of them shared a window. | During a fall of the capacity and for 30 s after it, a request waits until the maximum has room for the keyframe, and for its copy and a periodic keyframe that is due. | `RequestedKeyframesStayWithinADeepPolicerAfterADip`, `RequestedKeyframesStayWithinADeepPolicerAfterHeavyLoss` |
| A keyframe on 50 Mbps had raised the maximum to 5.9 Mbps. After a fall to 5 Mbps the relayed copy took the tokens, so the drops passed for the direct receiver's, and repairs filled that maximum. | Loss of a direct copy suspends the higher maximum for 30 s. | `LargeKeyframesStayWithinADeepPolicerAfterALastingFall`, formerly the expected failure `LargeKeyframesStayWithinADeepPolicerAfterADip` |

Letting requests wait in every mixed call gave the same peaks in 96 calls. It was dropped, because joiners on links that never showed a limit would wait too.

## Results

Of 120 calls with large keyframes behind deep buckets of 5 Mbps, 3 exceed the uplink after the fault instead of 30, by at most 23% instead of 148%.
Of 720 mixed calls on five uplinks, 28 exceed it instead of 59. All but three of those have a source of 6 or 8 Mbps behind a deep bucket, which is exempt itself and unchanged.
Relayed receivers decode 72.5% of the frames in the first 10 s after the fault instead of 74.0%, and 95% from 40 s on, as before.

## T42-1, T42-2: the first version also waited on constant links

It waited for 30 s after any saturation, and the results above are of that version. An independent tester found that a 200 kB keyframe saturates even 50 Mbps, so that joiners waited up to 4 s for good,
and that a first search behind a 5 Mbps policer froze a camera for 2 s. Now only a fall below a proven rate counts (`KeyframeRequestOfAMixedCallIsImmediateOnAConstantUplink`).
With the tester's script, 12 of 12 joiners have a picture within 0.3 s, and the longest freeze after a failover is 1.1 s. Behind the policer it is 0.6 s or less in 11 of 12 calls, and 1.1 s in one.
Of 180 calls with large keyframes, 4 now exceed the uplink after the fault instead of 30, and 3 before it instead of 4.

## Cost

- During a fall and for 30 s after it, a sender in a mixed call can delay a keyframe request by up to 4 s. Beside one direct copy of 1.5 Mbps, that affects keyframes from about 100 kB on (calculated).
- A direct receiver with loss of its own gets large keyframes only within the configured maximum.

## Tests that measured behind the policer

Four tests of `FallbackTest` read the load after `police_link` had dropped the excess. Three now read the offered load.
`SimulcastSenderThatRegainsItsRelayStaysWithinTheMaximum` stays as it was, and fails 3 of 30 seeds before and after, because relayed video is exempt from the maximum of 4.7 Mbps.
The offered load reaches 4.77 Mbps, and `SimulcastSenderThatRegainsItsRelayOffersNoMoreThanItsUplink` allows 4.8, with one keyframe per layer. Without [the fix that it guards](bug-exemption-on-full-window.md), 9 of 12 seeds offer 4.85 to 5.26 Mbps.

## Why `TargetBitRateOfAMixedCallFitsAPolicedUplink` depends on the seed

It includes the first search, whose probe takes 130 kB of a limit of 1.5 times the load. The drops lower that limit to 1.67 Mbps, which leaves a debt of 170 kB, or 0.8 s.
Frames are dropped if the backlog passes 600 ms before the encoder has slowed, which depends on the phase of the keyframes. That is the known issue of `FirstSearchBehindAnUnknownPolicerCostsNoRelayedVideo`.
Forgiving the debt would prolong the overload of the link, so it was not built.
Measuring from 4 s later passes 30 of 30 seeds, but a review refused that change. The test still fails 10 of 30.
