# K52: a muted page whose gateway does not hear it

**Found by** the review of the rule for cut uplinks ([bug-gateway-cut-in-one-direction.md](bug-gateway-cut-in-one-direction.md)), and kept as the expected failure `muted-uplink-cut`.
The page moved after 3 to 15 s, and applied changes that late (P2).

**Cause.** The rule needed the gateway to report missing datagrams. A page without media sends one ICE check in 2.5 s, so TCP usually stalled before any report, and only the signaling timeout of 15 s was left.
With a report, it waited 3 s, to avoid false moves on lossy links.

| Option | Assessment |
|---|---|
| The page probes its uplink with datagrams | A browser sends none on request, except through a data channel, which the page does not negotiate. |
| The standby reports a newer roster version | It has no watch, and one would double the directory's steady load. |
| The short wait only on a link that has lost nothing for 10 s | Not built. At 1% loss, most periods of 10 s lose a keepalive, and P2 would fail there. |
| **The end of the heartbeats is the evidence** | Chosen |

**Fix.** A page without media asks both gateways once its WebSocket has been silent for 0.7 s, and moves at 1.2 s if only the standby has answered. Quiet heartbeats come every 0.5 s, so TCP has then repeated one twice.
The [damping](move-storms.md) covers these moves too. Pages with media keep their rule.

**Result.** In seeds 1 to 8 of `stability/muted-uplink-cut.json` the slowest change takes 0.89 s (simulated); before, seeds 1 to 3 never applied one.

**Cost.** A real stall of 1.2 s now moves a muted page, which then misses about 0.1 s of the others' media. Three muted Chromium pages at 10% loss in both directions made one such move in 300 s in all (measured, one run).
A change would have waited for that stall too.

**Tests.** `scenario.stability.muted-uplink-cut`; "a muted room leaves a gateway whose WebSocket stalls" in `web/test/failover.test.ts`; `test_browser_without_media_leaves_a_gateway_that_does_not_hear_it`.
