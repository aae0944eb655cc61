# The monitor under overload and churn

## It did not answer

The monitor answered no poll in a run of `full-scale.json`, and none during the outage of the [run at full size](bug-monitor-scans-all-browsers.md). In a profile of such an overload, 47% of its time was in `LinkLog::assess_outage`.
That scanned all 600 relays for each failed poll and each silent link, under one mutex, while the caller held its relay's mutex. Every request needs all of those.
Each request also copied, ranked, named and serialized all verdicts anew, and a client that timed out left that work running.

| Change | Gain |
|---|---|
| `LinkLog` indexes the reporters of each node | It visits 48 relays instead of 600 (counted). |
| One computation of the verdicts, the health or the sites runs at a time. A request waits 0.5 s for it, and then gets the previous result. | The response times below |
| The history compiles its statements once | Not measured alone |

`tests/e2e/measure_monitor.py` puts a monitor in front of 570 mock relays with 17,000 verdicts, and a dead site. Measured with the monitor on one CPU of a busy machine:

| Three runs in turn: median response, s | `/v1/verdicts` | `/v1/health` | `/v1/sites` | `/metrics` |
|---|---|---|---|---|
| Before | 4.1, 4.1, over 30 | 6.1, 12.7, over 30 | 1.3, 2.0, 10.0 | 4.8, 3.2, 2.3 |
| After | 0.62, 0.61, 0.56 | 0.52, 0.51, 0.51 | 0.53, 0.53, 0.53 | 0.44, 0.60, 0.18 |

The slowest response after the change took 3.0 s: a request that finds no result of the last 5 s waits for the new one.

A task that computes the verdicts once per poll was not chosen: it would add up to 1 s to every attribution. A lower priority for the polls would make a starved monitor report healthy relays as unreachable.

## It grew while a verdict lasted

A verdict listed every call that had ever crossed its hop, and [each poll parsed and stored that list](soak.md#browser-churn). At 8,192 calls it stopped growing, and later calls were missing from the history.

Once a minute, a node now moves the calls that have left it from the verdict into an ended copy. A monitor, also one of 0.5.0 or one that was away, unites both in one row. A parameter for only the new calls would
have left the node's own list at its limit. A query returns about 8,192 calls of a row, and the one that it names. The connections of a gateway that was removed after a crash were never forgotten either.

Measured side by side, once, with 10 new calls per second and a permanent loss of 8% between two sites:

| Minute | 2 | 5 | 10 | 15 |
|---|---|---|---|---|
| Before: % of a core; MiB | 1.8; 35 | 3.4; 43 | 6.3; 51 | 8.5; 62 |
| After | 1.7; 34 | 1.7; 35 | 2.0; 37 | 2.2; 38 |
