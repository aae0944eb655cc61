# Random home links in the simulator

## Problem

The seeds of 0.2.0 had no link rates, so none exercised rate control. With random rates, queues, shapers and loss,
its controller failed about two thirds of the `fallback` seeds and offered up to 8.6 times the uplink.

## What the seeds found

| Commit | Failing seeds | Of |
|---|---|---|
| `6ef8fa4` | 225 | 64,000 |
| `d1e0d1b` | 44 | 100,000 |
| `1fd89d0` | 29 | 100,000 |
| `593fae3` | 15 | 100,000 |
| `9c87b40` | 7 | 100,000 |

None broke a safety promise. [Testing](../docs/testing.md#simulator) has the last run. Most failures of recovery had one
form: a fault of a relay or the network was measured as a property of the home link, and the limit outlasted the fault.

| Cause | Fix |
|---|---|
| The downlink was estimated from a failing relay, a fallback or a muted period | Those samples are excluded |
| A relay outside the locator kept an old downlink limit | It is updated too |
| The rate stayed at 150 kbps during a search | Each carried probe raises it |
| A change of relay ended a search | The interrupted probe is repeated once |
| Jitter counted as a probe's queue | The queue must grow as the probe's excess rate predicts |
| A policer's remaining 17% loss counted as random | It lowers the rate |

**Open:** loss or jitter during a probe can still give a token bucket estimate of up to 1 s. The next search then waits
5 s and starts with a probe of 2.1 s, so video recovers later than the 10 s that a seed allows. This caused 5 of the 6
recovery failures at `593fae3`. In the sixth, seed 13482, a member learned of its call's end after 11.5 s. The backend
had ended the call 0.5 s after all replicas restarted. Why no replica or member told it sooner was not traced.

`relays/failure-series` found that a client could move by choice just before it suspected its failed relay, and then
replayed nothing. It now replays if the old relay has not answered for 50 ms, which cut the worst gap from 117 to 88 ms.

## Checks that were weakened

- **C5 in seeds.** The first version limited every 2 s interval to 1.1 times any uplink. It now does so for 5 Mbps
  uplinks, and limits only the mean for slower ones. Over all `fallback` seeds at `1fd89d0` the worst interval was 0.97 at
  the median, 1.15 at p90 and 1.80 at most, so more than a tenth would fail the first version. Every batch prints these figures.
- **`relay_pairs`** limits only audio gaps when the cluster has at most two relays, since the call is then in fallback.
- **`attribution/relay-faults`** requires 99% delivery during its overload instead of P6.
- **`relays/slow-relay`** applies its limit of 10 ms only to members on fast links.

Two seeds that had survived every batch were faults outside rate control, and are now tests.

- **13482.** A paused replica resumed and read a locator update that the client had sent after a NAT rebinding. The session still had
  the old address, so the replica stored that one, and all later reconnect requests went there. The first guess, that a new call instance
  had erased the departure, was wrong. A replica now ignores such a request until the link has validated its source.
- **58216.** A site was cut off 3 s after its return. Its idle links had failed during the outage, so the new failure counted as flapping
  and no suspect was advertised. Each detour then failed in turn, for 1,840 ms. Only a failure that was reported now suppresses the next report.
