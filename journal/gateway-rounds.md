# When a media thread starts its rounds

**Problem.** With one browser per call, 50 browsers took two thirds of a core, yet p99 was already 9.1 ms. A packet waits for a round at both of its gateways. Rounds started 1 ms after the previous one, while holds end at whole
milliseconds, so a call's turn was late by 0.5 ms on average. And in a profile with callers, `sock_wfree` took 1.1% of the core: the kernel calls into epoll for each batch that a registered socket sends.

**Method.** "Paired" is two gateways at once on the same CPUs of a busy EPYC (family 26), as the median ratio of their CPU time per packet. Single pairs scatter by 2 to 4%. "Idle" is a machine that ran nothing else. All figures are measured.

## Decision

| Utilization | Rounds |
|---|---|
| Up to 5% | At each event |
| Above | At whole milliseconds. The thread reads the browsers' socket itself, and epoll watches it only after 2.5 ms without input. |
| Above 60% | At half milliseconds |

A light thread later got [rounds of 2 ms](gateway-long-rounds.md).

| Change | Own effect |
|---|---|
| Rounds at whole milliseconds | The median delay of a local call fell by 0.3 ms. Its CPU time was only measured with the [smaller working set](gateway-working-set.md#a-smaller-set). |
| The socket outside epoll | Paired: 0.985 (0.965 to 1.037, four pairs) |
| No sleep on an idle thread, and no DTLS poll right after a flight | A join, paired, with all other changes since `4be16b96`: 0.95, 0.96 and 0.93 |
| Half milliseconds | Below: 1.4 ms less at p99 for 4% more CPU time. Below 60%, the delay has room and the CPU time counts. |

| 60 browsers per gateway, one per call, idle, two trials | µs per delivered packet | Median, ms | p99, ms |
|---|---|---|---|
| Rounds of 1 ms | 11.5, 11.2 | 5.5, 5.4 | 9.6, 9.0 |
| **Rounds of 0.5 ms** | 11.9, 11.7 | 4.7, 4.6 | 7.9, 7.8 |
| 1 ms, and browsers' input before all other work, every 0.5 ms | 11.0, 11.5 | 5.3, 5.4 | 9.2, 9.3 |
| The same, with periodic work on a grid of 5 ms instead of 20 | 11.3, 11.9 | 5.3, 5.4 | 9.7, 24.2 |

## What failed

The same variants with local calls, eight trials each. Four trials ran at once on the idle machine, which made each slower.

| Variant | 138 browsers: trials passed | Median p99, ms | 156 browsers: trials passed |
|---|---|---|---|
| Rounds of 1 ms | 3 | 18 | 0 |
| Periodic work on a grid of 5 ms | 0 | 15 | 0 |
| A hold of 5 to 7 ms instead of 3 to 6 | 1 | 16 | 0 |
| Browsers' input first | 0 | 96 | 0 |
| Rounds of 0.5 ms | 1, and one at the limit | 15 | 0 |

**Wrong guess:** that bursts set p99, and that a better order would raise the capacity. No trial passed above 5.8 µs per packet, which is 0.88 of the core, and the host moved that figure between 5.0 and 7.5. The capacity is that of the
host's slow phases, so only CPU time raises it.

**Polling without a fallback** made 60 to 200 silent browsers cost 7 to 18% more: their packets came in clusters, and most rounds were empty. Returning to epoll after one empty round removed that, but cost a gateway
with ten sending browsers 1.8%. Counting the relays' sockets as input did not help (1.003). The gap of 2.5 ms has 0.983 of that CPU time with media, and 1.00 to 1.03 with silent browsers.
