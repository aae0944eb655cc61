# Rate control on home links

## Problem

The controller of release 0.2.0 ([its journal](rate-control-0.2.md)) had 81 constants, each added for one scenario, and
failed on links that no scenario had. With real codecs it decoded 0% of the frames behind a policer and 26% behind a token
bucket, and its target fell to 104 kbps beside one TCP upload. In a fallback through a fair queue it offered 2 to 3 times
the uplink for good. Link protocol 2 reports every datagram's arrival time, so a published controller became possible.

## Design

A delay controller moves the rate below a measured capacity. Three separate parts surround it.

- **Capacity comes only from datagrams that waited or were dropped.** Any token bucket was empty then, so it cannot
  inflate the result. A passed probe only leads to a faster one.
- **Whose queue is it?** A fit of `departure gap = size / capacity + share * send gap` gives the share of other traffic:
  0 for our own queue, 1 for a stall or a longer route. This replaced the stall thresholds and the 1.2 s wait.
- **Beside TCP** the rate follows AIMD with a decrease of 0.85 and Reno's mean rate.
- **Loss** starts a test only if it is significant and correlates with the short-term load. The test lowers the rate, and
  restores it if the loss stays.

## NADA against GCC

Both run inside the same frame, so this compares only the delay laws. GCC uses a least-squares trend instead of the draft's
Kalman filter. NADA's ramp-up multiplies its own rate, and is slower than the RFC's. SCReAM v2 was not built. The cases
follow sections 5.1, 5.2 and 5.4 to 5.8 of RFC 8867, without its 30 ms of jitter; 5.3 (congested feedback) is not modeled.
Simulated with `listcast-compare-controllers --random-cases 1000`, five seeds, with the pacer at 94%. Rates are the mean and the
slowest flow in Mbps, the queue is the 95th percentile in ms, and "missed" counts intervals outside the limits in
`tests/bottleneck/cases.cc`. I wrote those limits before the first run, but debugged the frame with NADA and the first 600 random links.

| Case | NADA rate | Queue | Missed | GCC rate | Queue | Missed |
|---|---|---|---|---|---|---|
| Rfc51VariableCapacity | 0.98 / 0.98 | 18 | 0/20 | 0.88 / 0.88 | 16 | 11/20 |
| Rfc52VariableCapacityTwoFlows | 1.11 / 1.01 | 48 | 2/25 | 0.99 / 0.81 | 21 | 11/25 |
| Rfc54ThreeFlows | 1.37 / 1.32 | 43 | 0/10 | 1.30 / 1.25 | 16 | 0/10 |
| Rfc55RoundTripFairness | 0.80 / 0.72 | 92 | 1/5 | 0.71 / 0.51 | 8 | 2/5 |
| Rfc56LongTcpFlow | 1.10 / 1.10 (TCP 0.90) | 294 | 0/5 | 1.07 / 1.07 (TCP 0.92) | 294 | 0/5 |
| Rfc56LongTcpFlowDeepQueue | 0.90 / 0.90 (TCP 1.09) | 951 | 0/5 | 1.07 / 1.07 (TCP 0.93) | 937 | 0/5 |
| Rfc57ShortTcpFlows | 0.74 / 0.73 | 209 | 0/5 | 0.26 / 0.25 | 86 | 5/5 |
| Rfc58PauseAndResume | 1.30 / 1.15 | 63 | 2/15 | 1.08 / 0.83 | 26 | 13/15 |
| RateStep | 1.06 / 1.06 | 15 | 0/10 | 1.01 / 1.01 | 18 | 0/10 |
| Shaper | 1.08 / 1.08 | 27 | 0/5 | 1.01 / 1.01 | 10 | 0/5 |
| ShaperWithDeepBucket | 1.07 / 1.07 | 27 | 0/5 | 1.07 / 1.07 | 48 | 2/5 |
| Policer | 1.06 / 1.06 | 0 | 0/5 | 1.06 / 1.06 | 0 | 0/5 |
| PolicerWithDeepBucket | 1.06 / 1.06 | 0 | 0/5 | 1.06 / 1.06 | 0 | 0/5 |
| ShallowQueue | 1.08 / 1.08 | 11 | 0/5 | 0.96 / 0.96 | 0 | 1/5 |
| FastWifi | 1.57 / 1.57 | 15 | 0/5 | 1.57 / 1.57 | 15 | 0/5 |
| SlowWifi | 1.10 / 1.10 | 40 | 0/5 | 0.96 / 0.96 | 15 | 0/5 |
| RandomLoss | 1.57 / 1.57 | 0 | 0/5 | 1.57 / 1.57 | 0 | 0/5 |
| RandomLossOnSlowLink | 1.05 / 1.05 | 34 | 0/5 | 0.90 / 0.90 | 0 | 0/5 |
| CubicUpload | 1.54 / 1.54 (TCP 3.47) | 196 | 0/5 | 1.53 / 1.53 (TCP 3.48) | 197 | 0/5 |
| CubicUploadOnSlowLink | 0.85 / 0.85 (TCP 1.15) | 196 | 0/5 | 1.01 / 1.01 (TCP 0.99) | 196 | 0/5 |
| CubicUploadShallowQueue | 1.08 / 1.08 (TCP 3.91) | 38 | 0/5 | 1.47 / 1.47 (TCP 3.50) | 38 | 0/5 |
| CubicUploadFairQueue | 0.92 / 0.92 (TCP 1.05) | 35 | 0/5 | 0.82 / 0.82 (TCP 1.17) | 5 | 0/5 |
| Random | 1.22 / 1.22 | 17 | 13/2000 | 1.19 / 1.19 | 12 | 24/2000 |

NADA is the default: it uses about 10% more of a constrained link, is fairer, and does not starve beside short TCP flows.
GCC keeps shorter queues between calls and does better beside TCP in a shallow queue. It stays in `experiments/congestion`.
CI runs seed 1 and 100 random links.

## Failures and wrong guesses

All figures are simulated.

| Symptom | Cause | Change |
|---|---|---|
| Five calls on one link kept a 298 ms queue | Each took the others for TCP, and a decrease of 0.85 never emptied the queue | No increase while the queue falls: 95 ms. A slower ramp-up and a longer timeout: 68 ms. |
| 6 to 20% lasting loss behind policers | The loss crept into the average of random loss, which then inflated the capacity | Only a test or a missing correlation raises that average |
| The test itself was wrong | A rate from the first to the last delivered datagram includes saved tokens | Measure from the first loss, less one datagram. With a longer test: 22, then 5 of 1,200 intervals missed. |
| 0.40 Mbps beside short TCP flows | One long gap made the fit uncertain, and doubt meant "own queue" | A long gap rules that out: 0.58 Mbps |
| A fall to 0.6 Mbps froze the picture for 1.2 s | The keyframe waited behind frames that nobody could decode | Discard them: 0.63 to 0.78 s. Do so earlier if the link's queue is long: 0.50 to 0.65 s. |
| 3% random loss cost up to 17% of the video | The test paced a keyframe at the mean rate | The correlation comes first |
| 0.5 Mbps of 3 with 80 ms of jitter | Jitter that keeps the order lifts the least delay of a dense flow by 30 to 50 ms | Subtracting the spread gave 0.6 to 0.9 Mbps. Subtracting the least mean delay gives 1.4. |
| Downlinks limited to 4 Mbps in a fallback | A sender's uplink queue passed for the receiver's | 95% of the bytes must see a queue |
| 1.1 times the uplink when all relays fail | Video replays and MTU probes went to each dead relay, and closing a session flushed its queue unpaced | All three wait or are paced, and the rate halves without feedback |
| A joiner on 2 Mbps exceeded its uplink in 9 of 16 seeds | Its first, unpaced burst was followed by no idle time | 75% of the rate for 750 ms after the first limit: 1 of 16 |
| A 5 Mbps link had "carried" 8 Mbps | Late samples of one path were moved forward in time | They are dropped |

Tried and reverted: a first probe at 1.5 times the rate in a fallback (audio p99 rose to 120 ms), and a 600 ms probe that
empties a deep bucket before faster ones (peak load 2.7 to 1.8 times in one run, unchanged at 2.2 in another).
Pacing at 94% and at 95% each missed a different few limits by under 2%; I kept 95%.

## Still open

`fallback-fair-queue.json` counts video from 5 s after the failure. From 2 s on, as in `fallback-5mbps.json`, it delivers 16 to 17%,
just under that file's limit.

A search must exceed the capacity to find it. Behind a deep bucket its probes grow to several times the rate before one is
policed, so the offered load over 2 s is not bounded by the uplink there. `docs/home-links.md` has the figures. Several limits
of `home_link_test.cc` are tight enough that other seeds than CI's miss them.

## The first lower share beside a TCP download

Measured with two real VP8 senders into a 10 Mbps downlink with one CUBIC flow, 60 s per run, on a busy machine. The figure is the decodable share of the worse video.

| Version | Runs |
|---|---|
| A source that has followed its target counts as its share | 72, 87, 89 and 95% |
| That is also recognized for a target just below its mean; the first decrease is only 15%, and had taken 6 to 8 s to recognize | 89, 96 and 97% |
| A flowing source also has 2 s to follow its first lower share, if the excess fits a queue | 65, 96.4, 98.9, 100 and 100%; 100% at 8 Mbps; 90 to 97% at 5 Mbps |

Without the bound on the excess, a constant source of lower priority stayed for 2 s and damaged the preferred video. In the traced runs that still lose video, the estimate sinks below
two shares of 512 kbps, and one video is declined on purpose.
