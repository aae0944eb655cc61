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

## Second attempt, undone (T24-3)

The doubling probes use up the search's room just before one would exceed the bucket. The first search was allowed half of what a probe had carried, up to 950 kbps, and
probes that fit the bucket were halved.

| Simulated stop of the video | Before | More room | Short probes | Both |
|---|---|---|---|---|
| 3 members, 300 kbps | 3.4 s | 1.9 to 3.4 s | 3.5 s | 1.9 to 2.1 s |
| 3 members, 150 kbps | 3.6 to 4.0 s | 2.0 to 3.1 s | 2.1 to 3.5 s | 1.9 to 2.1 s |

A bucket inflates the carried rate, so that broke C5: an independent tester measured up to 1.29 times shaped uplinks of 700 and 800 kbps, and `sim.seed_1016073` failed. Both
changes are gone, and 0 of 36 senders of that script exceed their uplink. A start within 2 s needs more than such a link's rate before anything tells it from a fast one.

One change stays: after a policer, a probe that exceeds the bucket by less than half is sent once it has waited for a window. Before, none was ever sent below about 1 Mbps (B6).
