# False blame of relays in overloaded runs

Overloaded runs of `full-scale.json` reported 2 to 36 false verdicts on relays (`bug-idle-traffic-after-site-loss.md`).

## Trace

Measured with 10,182 clients and 60 relays, on a busy machine. From second 5 all relays were confined to a few CPUs, and `/v1/verdicts` was saved every second. One run each:

| | Former checker | Now |
|---|---|---|
| Delivery | 46% | 52% |
| Relays with a loss verdict | 56 | 44 |
| Such verdicts that cite no drop counter of that relay | 0 | 0 |
| `false_blame_count` | 2 | 0 |

The verdicts cite `overload`, `expired` and `queue_overflow` drops. The checker knew of the first two only under a `relay_overload` fault.
Otherwise it inferred them from a flow that lost a packet for no other reason, and a repair, a second path or any other drop on the path hides that.
Two more runs, one with each checker, confined the lab too. Neither had false blame.

## Fix

The lab reads each relay's `schedstat` every second. A second counts as a real drop of a relay if its threads waited for a CPU for a tenth of it, and
a loss verdict on that same relay cites shed or expired packets within the checker's memory. Neither is enough alone, and neither excuses a link or another relay.

| Not chosen | Why |
|---|---|
| Accept the verdict's evidence alone | The monitor would be its own witness. |
| Accept starvation alone | A relay that is late need not drop. |

The drop count still comes from the monitor, so a count that it invented for a starved relay would pass.
The original full-scale runs were not kept with their evidence, so it is inferred that they had this cause.
