# Fallbacks exceeded narrow uplinks in 8 of 3,470 seeds (C5, K35)

**Found by** the simulator, in the `fallback` seeds among the 40,000 from 6,000,000, and in 5388 and 11384. Traces of the bound and of each datagram showed five causes.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 6018690 (1.35 times), 11384 | One datagram with 22 ms of jitter began a saturation while a 32 kB bucket had tokens, and the real queue continued it. The bound was 1.84 Mbps on 1 Mbps. | A saturation that a delay began ends when a datagram finds the queue drained. | `JitterShortlyBeforeTheBucketEmptiesProvesNoRate` |
| 6022103 (1.37), 6010009 | Random loss began a series of drops 10 ms before a policer did. | A beginning that is faster than the longer remainder allows is removed, with the bound that rests on it. | `RandomLossShortlyBeforeTheBucketEmptiesProvesNoRate` |
| 5388, 6016999, 6020619 (1.05) | At the relays' return, up to 25 kB of MTU probes came on top of a full window. | An MTU search waits for the limit over 2 s. | `MtuSearchWaitsForTheMeanRateLimit` |
| 6007802 (1.07), 6031515 | After a false fall, [the recovery search](bug-mixed-call-dip.md) got 768 kbps beside 276 kbps of audio, on 1 Mbps. | Without relayed video, that room ends at the formerly proven rate. | `sim.seed_6031515` |
| 6032252 (1.08), which failed only after the first three fixes | With a demand just below the maximum, the limit ended with the last copy although its window was full. | It lasts another window from two thirds of the maximum on. | `sim.seed_6032252` |

A sixth cause showed in `SearchAfterALastingFallStaysWithinADeepPolicer`, at 1.0006 times: the bound subtracted one second of its own rate for a policer's bucket, which holds one second of the link's higher rate.
It now divides by the period plus one second.

## Wrong guesses

- Capping the search's room at the recovery rate fixed 6007802, but not 6031515, where the former link had no limit.
- With that cap in mixed calls too, the direct receiver of a 300 kbps source never recovered from a dip (`DirectCopyOfALowRateSourceRecoversFromADeepDip`).
- Removing the refuted beginning alone left a bound that it had already raised: 4.2 Mbps on 1 Mbps in the unit test.

## Results

With the first three fixes, 3 of those 3,470 seeds failed, at 1.08 times at most. With all, 1 fails, at 1.04. The median peak is 0.86 times the uplink, and p99 0.96, before and after.

## Open

- Random loss throughout a burst that tokens pay for gives the same samples as a policer with a small bucket. `RandomLossInABurstThatTokensPayForProvesNoRate` is still expected to fail.
- In 6030894 (1.04) a queue of 171 ms over several new direct paths gave 2.47 Mbps on 2 Mbps. Probably a path that begins behind that queue has too high a base delay. No fix was tried.

## Cost

A direct session that starts in a full window keeps an MTU of 1,280 bytes until the window has room.
