# Direct video of a low rate started after 6 to 10 s, or never

**Found by** an independent tester, who saw videos stop for 4.6 and 9 s with all relays down. Simulated calls of 0.15 to 0.6 Mbps on unlimited links stopped for
3.4 to 9.8 s, and one flow for all 20 s. In a mixed call, a direct receiver never got a video of 0.3 Mbps.

**Causes.**

- A search had about 120 kB per 2 s. It sent each probe as soon as 60 kB were free, which fits the assumed bucket of 64 KiB and proves nothing.
- In a mixed call its room was half of the relayed rate, which never exceeds that bucket at a low rate.
- Once the bound was sufficient the pacer was off, so the probes for twice the demand were not sent. That search never ended, and halved the encoder's target.

**Fix.** A fast probe of the first search that has waited for its budget waits until it exceeds the bucket. A mixed call's search has at least 512 kbps while the link
has shown no limit. A search without a pacer ends at the sufficient rate.

**Tried.** Short probes that continue a series proved nothing more, and delayed the next one. A higher floor than 512 kbps would exceed slower uplinks, and was not built.

**Tests.** `FallbackTest.LowRateVideoStartsAfterOneWindowOfTheLimit` and `LowRateVideoReachesTheDirectReceiverOfAMixedCall`.

**Open.** The stop is now 3.1 to 3.9 s, and was 5.7 s in one of four runs with 3% loss. `LowRateVideoStartsSoonInAFallback` asks for 2 s and is expected to fail.

**Cost.** One probe can last 200 ms instead of 100.

## Second attempt

The doubling probes used up the search's room just before one would have exceeded the bucket. A first search on a link without any sign of a limit may now send half of what a
probe has carried, up to 950 kbps, and a probe that fits the bucket lasts 50 ms while the budget is short. After a policer, a probe that exceeds the bucket by less than half is sent once it has waited for a window; before, none was ever sent below about 1 Mbps (B6).

| Simulated stop of the video | Before | With the room | And short probes |
|---|---|---|---|
| 3 members, 300 kbps | 3.4 s | 1.9 to 3.4 s | 1.9 to 2.1 s |
| 3 members, 150 kbps | 3.6 to 4.0 s | 2.0 to 3.1 s | 1.9 to 2.1 s |
| 6 members, 300 kbps | not run | 3.3 s | 3.2 to 3.4 s |
| Through a forwarder without media of its own | about 5 s | about 3 s | about 3 s |

In larger calls the audio's copies take that room, so `LowRateVideoStartsSoonInAFallback` now has six members. `FallbackTest.LowRateVideoOfASmallCallWaitsForNoWindowOfTheLimit` has the
three. The cost: an uplink under 950 kbps with a deep bucket can be exceeded once.

Seed 1016073 then offered 1.006 times a 1 Mbps uplink, so the room is 900 kbps. Calls of three and the forwarder keep the figures above, but 300 kbps with keyframes of 8 frames need over 3 s in 7 of 10 seeds instead of 3.
