# K50: a gateway fails just after a drain has moved browsers to it

**Found by** an independent tester, and kept as the expected failure `failure-after-drain`: in a site with two gateways, audio stopped for 4.8 s at a round trip of 300 ms to the next site (P5).

**Causes**, from a trace of the pages:

1. The draining gateway still ran, but refused every new connection. A new connection to the other site needs eight round trips.
2. It is the nearest, so it won four races in a row, each of which closed the socket to the distant site. That was half of the gap, and could also hold up a planned move when a whole site drained.
3. Other pages waited for a standby in the other site whose socket had not even opened.

Keeping a distant standby through the drain was not built: a move to it takes about three round trips after the 0.4 s of detection, which is over 1 s too.

**Fix.**

- `standby` and `resume` have the flag `failover`. A draining gateway admits those, and then asks the browser to move again, which is a handover. It therefore waits up to 0.5 s for a new connection's first message before it refuses.
- A page without a standby races its gateway and the site's next one at once. It gives up a standby that has no answer yet.
- A gateway that has refused with `draining` is left out of further races for 2 s. This also covers gateways of release 0.6.0.

**Result.** The worst gap of seeds 1 to 8 is 0.95 s (simulated), and is that of the later handover to the distant site, which was not traced.

**Cost.** A drain can take longer by these browsers, within its timeout. If the draining gateway has already stopped, 2 s after its start, the distant site's round trips remain.

**Left.** The third cause remains if the gateway's WebSocket closes, as at a crash: the page then resumes on its standby, even if that is still connecting to a distant site. A test's random jitter showed this.
Giving up a standby without an answer there too should fix it, and was not tried.

**Tests.** `scenario.stability.failure-after-drain`; `test_draining_gateway_admits_only_a_failover`; the tests with "drain" in `web/test/failover.test.ts`.
