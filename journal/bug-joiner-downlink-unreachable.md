# A joiner's working downlink was called unreachable (P7)

**Found by** seed 3 of `scenarios/independent/degraded-relays.json`, on simulated time, during the joins.

**Cause.** The joiner's queue added 200 ms to a standby's round trip of 350 ms. That session missed its first echo, and needed two samples to recover.
Both showed traffic in both directions, which kept only loss from being discarded, and did not end the outage.

**Fix.** An outage begins at its latest sample with two-way traffic, on relay links too. This replaces `two_way_time`.

**Tests.** `scenario.independent.degraded-relays.seed_3`, an expected failure before, and `LinkOutageDetectorTest.OutageBeginsAfterTheLastTwoWayTraffic`.
Both fail if two-way traffic does not move the outage's start; the scenario then has two false verdicts.

**Cost.** None.
