# Making the collapses of 0.3.0 reproducible

Release 0.3.0 passed every test of the project and still collapsed after a host stall (S2), on a relay link that was 5% short
(S3), and after a short stall of the home links (S4). No test had a shared bottleneck or a CPU that clients compete for, and several
checks had been loosened. All figures are of the data path of c65bb35, seed 1, one run each, and simulated unless stated.

## What fails on c65bb35

| Case | Result | Limit |
|---|---|---|
| `host-stall`, 10 calls | 91.8% delivery from 3 to 8 s after the stall; 3 members in another site 10 s after it | 99.9%; 0 |
| `host-stall`, 30 calls, measured on a busy machine | 85.6%; 124 members | The same |
| `relay-link-95` | 2.96 times the rate offered; 97.9% of audio; 11% of frames decodable | 1.15; 99.9%; 75.7% |
| `relay-link-50` | 5.8 times; 84.0%; 1.4% | 1.15; 99.9%; 36.5% |
| `link-stall` | Audio-only uplinks at 0.163 of their rate; 5.0 bytes per delivered byte; 97.2% delivery 2 s later | 0.0075; 1.8; 99.9% |
| `shared-links` | 98.6% of audio, 493 ms late at p99 | 99.9%; 150 ms |
| `fallback-policer`; with a 150 kB bucket | 1.07; 1.38 times the uplink | 1 |
| `fallback-fair-queue`, video from 5 s | 16.9% | 17% |
| `false-suspicion` | 99.975% | See the file |
| Generated `overload` 3105, 3219, 3276 | Video gaps of 3,063, 1,471 and 1,059 ms | 1,000 |
| `fallback` seeds, C5 without allowances | 38 of 82 fail, at up to 1.40 | 1 |
| `disturbance` seeds | 48 of 133 fail: 43 send over twice as much, 7 lose media, 4 have not recovered after 2 s | |
| `directory_faults` seeds | 1 of 2,107 moves a member twice in 40 ms. 4 lose one or two packets when a slot changes threads. | 0 |

The lost packets were traced in three seeds: the neighbor closes a data session after its 5 s of idleness just as the new thread
uses it again, and its unacknowledged records are dropped with it.

Restored checks that pass: `hot-relay` at twice the capacity (40 calls at speed 0.2), one capped relay among healthy ones, the 1 s gap
of `relay-faults` (12 calls), blame on a stalled relay only with a drop, and P2 in mixed and fallback seeds (none of 8,000 seeds fails it).

## Decisions

**A host stall on simulated time.** Pausing clients and relays together leaves no backlog: nobody sends while everybody is paused.
In the real stall the sources catch up afterwards, and the clients read late because they share CPUs. So after the pause the clients
share one modeled CPU with a cost per datagram, the relays are capped likewise, and the sources submit what they missed. Delivery
from 3 to 8 s after the stall depends on the earlier utilization: 100% at 0.4, 99.95% at 0.5, 98.5% at 0.6 and 91.8% at 0.75. The
file uses 0.75, as the real case did. A limit on the later datagram rate was dropped: with 10 calls, one join raises it by 25%.

**A congested relay link.** The first version passed on 0.3.0, with 99.95% of frames at half the rate. Offered bytes stayed at the
link's rate, so clients had evidently moved to the other site's relay. Two partitions now remove that way out. The rate is a fraction of the
measured load, so that a change of the protocol's overhead or of the seed does not change the case.

**Several machines.** The history of the 40,000-call run is gigabytes, and 64 MiB can be fetched. A call's participants share a
machine, so each machine checks its own calls, and only drops, verdicts and loads are merged. Percentiles are the worst machine's, which is
an upper bound and needs no histograms.

| Way to record real loss | Verdict |
|---|---|
| Interface and socket drop counters | They miss what a tunnel or the underlay drops. |
| Probes between machines | A million pairs, and they sample little. |
| A sequence number in the proxies' tunnel | It exceeds the MTU, and covers only relay links. |
| Gaps in the sessions' clear counters | Chosen. Exact for relay links and downlinks. Uplinks end at a relay's own socket, so they are excused by their thread's downlinks. |

A participant machine does not know which relay machines were late when it summarizes. It therefore also lists each call's media
results and relays, and the merge reports the calls that used no late machine. The result is still decided by all machines: overload makes
machines late, so leaving those out would hide the collapse that the run looks for.
