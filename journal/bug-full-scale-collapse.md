# V56 (partly open): `full-scale.json` collapsed, and blamed healthy hops

**Found by** the developers and an independent tester (also K47 and J25): 70 to 78% delivery, 4 to 36 false blames, and once 71 live members removed.
[Earlier work](full-scale-costs.md) has the budget. Full-size figures are measured on 32-vCPU virtual machines of EPYC family 25, without a profile-guided build.

## Causes

1. **The directory took the relays' CPUs.** In the join burst it needs 5.7 cores, the relays 9 and the proxies 1.4, on 16 CPUs, while the generator left 5 of its 16 idle.
   Relays that wait make their clients duplicate and probe, which saturates the generator.
2. **A lost site's idle clients kept trying it.** Each sent about 25 datagrams to dead relays, and opened handshakes to the site's third and fourth relay, before it took a backup elsewhere.
   30,000 clients do that within 5 s, at the generator's peak.
3. A profile of a sixth of the load was flat otherwise. The kernel has 35% of the generator and 45% of a forwarding thread. X25519 has 11% of the generator and 16% of the directory's main thread in the burst.

## Changes

| Change | Its own gain |
|---|---|
| The lab runs directory nodes with `SCHED_IDLE` on all CPUs | See the plans below |
| A client without tracks opens no session to the spare relays of a site that seems lost | 12 instead of 25 datagrams to dead relays, and its backup 1 s sooner (simulated, one client; the site's clients together sent 47% fewer) |
| A relay collapses its memory only after growth, and lists its peers once per rotation | Those had about a third of its main thread, and now have 2% (profiles on a busy machine). The totals at full size show no gain. |
| The generator does not read a client's deadline when a datagram only enters its home link | Not measured alone |
| 17 instead of 16 generator threads | Not measured alone |

One run each, with the third and fourth change. Joins then had two more round trips between replicas than now.

| Generator threads | Directory and monitor | Relays | Delivery | False blame | Generator late at p99 |
|---|---|---|---|---|---|
| 16 | With the relays | 16 CPUs | The host withheld 1,436 vCPU-seconds, and the setup did not finish | | |
| 14; 16; 18, real-time | All CPUs | The others | 92; 87; 87% | 9; 9; 5 | Over 100 ms |
| 16, real-time | All CPUs | All CPUs | 84% | 10 | Over 100 ms |
| 16 | All CPUs, the directory with `SCHED_IDLE` | The others | 100% | 0 | 4.4 ms |

The last run failed only the join time, with 3.4 s at p99.

**Rejected.** Serving datagrams before overdue timers would lower the measured lateness, but only by moving it to timers, which the validity rule does not count.

## The result: better, and still invalid

Three runs each, alternated on another host, on which the steady generator needed a tenth more. The host withheld 163 vCPU-seconds in 0.5.0's first run, and at most 9 in the others.

| | 0.5.0 | With all changes |
|---|---|---|
| Delivery | 82.6, 87.2, 85.8% | 97.7, 100, 100% |
| Worst gap | 18.7, 6.6, 12.0 s | 2.7, 0.8, 1.6 s |
| Slowest change | Never applied, in all three | Never applied, 0.75, 0.75 s |
| A join at p99, before the loss | Never saved, 0.8, 0.8 s | **4.5, 1.3, 1.2 s** |
| A join at p99, from 1 s before the loss | Never saved, in all three | **Never saved, 15.2, 12.9 s** |
| False blame | 15, 15, 22 | **24, 1, 3** |
| Unrequested removals; exits | None | None |
| Generator late at p99; the limit is 2 ms | Over 100 ms, in all three | **Over 100, 2.40, 2.36 ms** |
| Steady cores: generator; relays; directory | 9.5 to 9.9; 8.2 to 8.6; 1.3 to 1.4 | 7.5 to 7.8; 8.9 to 9.2; 1.7 to 1.8 |

**This compares two setups.** An independent reviewer found the new CPU plan easier, and the new code has no finished run under the old one. So the gain in delivery cannot be credited to the product.

**Cost.** Joins now wait instead of media: the earlier plan had 4.4 to 5.9 s at p99. A client without tracks whose two home relays fail stays in another site for 30 to 60 s, or until a track starts.

**What stands in the way.** From 4 to 7 s after the loss the generator uses 15 cores, the relays 10.3 and the proxies and the monitor 1.9. The directory gets 2.9 of the 5.7 that it had before,
and its backlog outlasts the burst. In the first run it never caught up. About 3 cores of work must go, or the directory needs a small guaranteed share, which was not tried.

## The false blame

Of 26 falsely blamed hops that were examined in the real-time runs, all were relays, and each cited drops of its own.

| Kind | Explanation |
|---|---|
| A first verdict of 2 to 11 `queue_overflow` drops, with starvation recorded | Records expired in a slow relay's queues to clients. The checker accepts only `overload` and `expired` as a starved relay's drops. A kept history at a sixth has such a verdict, of 12 control records, on a relay that was up to 412 ms late. |
| `expired` drops, mostly thousands, without starvation recorded before the verdict | Not traced. A guess is that the relay slept on a kernel lock behind a real-time thread. |
| Both reasons over the verdict's whole duration, with starvation recorded | Probably the first kind at its start |

So these verdicts are probably true. The checker was left as it is, because the lab has no independent count of those drops. The 24, 1 and 3 of the last runs were not examined; the first of each was a relay.
The 71 removals did not recur in 8 finished runs. The exits have [their own entry](bug-port-held-by-child.md).

**Tests.** `LargeSiteFailoverTest.MemberWithoutTracksSendsLittleToItsLostSite` failed without the fix, with 29 datagrams against a limit of 18. The CPU plan has no test below full size.
