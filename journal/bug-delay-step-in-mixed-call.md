# Open: a step of an uplink's delay holds back the video of a mixed call

**Found by** a developer while [another test](bug-assumed-demand.md) was written, and repeated on real processes. A sender's delay rose by 40 ms for good, and it started a video 4 s later.

| Over 39 s, 1.5 Mbps | Relayed receiver | Direct receiver |
|---|---|---|
| 0.4.0 | 11% of the packets, longest gap 1.9 s | Nothing |
| Now | 7%, longest gap 16 s | Nothing |
| The step comes 6 s after the video's start | 100% | 98% |

**Cause.** The base delay is 15 to 30 s old, so every datagram looks queued. `CapacityBound` takes the rate of the audio for the link's capacity, the pacer keeps to it, and each search ends at its first probe.

**Not tried.** Requiring that the delay grows before a saturation gives an estimate. Jitter would satisfy that, and a wrong guess exceeds the uplink (C5).

**Test.** `VideoStartsInAMixedCallAfterAStepOfTheUplinksDelay` is expected to fail.
