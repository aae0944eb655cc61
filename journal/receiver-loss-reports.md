# Receivers report their own loss

**Problem.** Relays imitated the receiver's deadlines of 140 and 800 ms, and senders imitated them again for outages. Four known issues remained: `degraded` rows
were missing, too mild or false. The receiver has exact gaps.

| Question | Options | Choice |
|---|---|---|
| Who owns an episode | A relay adds up increments; the client keeps the sums | The client. A report is complete in itself, so loss, repetition and failover need no handling. A monitor keeps the report with the highest total. |
| Delivery | `kLatestValue`; unreliable and repeated | Repeated each second for 12 s. A retransmitted report would carry stale ages, and would not reach the next relay. |
| Row | Per flow; per receiver | Per receiver, with a list of flows. One bad downlink in a call of 12 would give 22 rows. |
| Hop | Only the monitor, from verdicts; the relay first | The relay first, because only its probes show which relay links are on the path. |
| Older relays | Send anyway; a status flag | The flag. They would count each report as malformed. |
| Episode id | Random; a counter | A counter from the resumption epoch. A random draw would change every simulator seed. |

**What failed.**

- Only probes of the worst track named the hop at first. Those of a lossy or withheld video often do not arrive, so any track of that sender counts.
- With 60% loss of large datagrams, a receiver moved through up to six relays, and the last had seen no drop. The monitor therefore keeps an earlier report's hop, or takes a verdict's.
- A gap is reported only before the next packet, so a hop that drops a whole track gave no count. Declared losses now count after one sample.
- The memory test rose from 32,157 to 33,401 KiB, over its limit. An uplink's path no longer has the two windows of a relay link: 31,093 KiB.

**Costs.** Older clients get no row. A home link's residual loss in a trace is of all its streams.

**Video that is turned off.** At first only lost packets counted. An independent tester dropped 60% on a downlink for 10 s: the row had 453 to 497 lost packets, while about 1,330 were not delivered, most of them video that was turned off.
Counting `skipped` gaps as well was rejected: they also cover layer switches and the application's own choices, and appear only when the video returns.
A report now has the seconds in which an expected source delivered nothing on any layer, whatever the cause. The episode lasts until that video returns.
Video that is off without any loss still opens no episode, so a slow link sends no reports.

**Tests.** `LossReportTest` compares rows with the application's gaps, and has the four former known issues. `LossReporterTest` checks 200 seeds for double counting.
