# The monitor did not answer during a site's outage

In the [run at full size](where-the-time-goes.md), `GET /v1/verdicts` missed its timeout of 2 s from 3 s after the site's loss until 5 s after its return.

For each unreachable gateway, every such request asks whether browsers have left it. `BrowserIndex::list_moved_calls` scanned all members for that, under
the mutex that every gateway's poll needs. The index now lists the members of each gateway.

| 27 gateways among 215,000 members, measured three times in turn | CPU time |
|---|---|
| Before | 804 to 932 ms |
| After, with a warm cache | 0.2 ms |

The first guess was the neighbors' evidence, which is also a scan, over all relays. But with 646 idle nodes and one site paused, requests took 0.03 to 0.33 s.
The monitor's machine also lost 40% of its CPU time to its host in that period. That guess was [a second cause](monitor-under-overload.md) after all.
