# Large catalogs exceeded the uplink at the relays' return (C5, T38-7, T44-1)

**Found by** an independent tester: with 16 tracks per member in a call of 12, senders offered up to 8.2 Mbps to 5 Mbps, and 6.6 without a camera. 0.4.0 has it too.

**Cause.** Each change and each repetition of the peer state carries the whole catalog of 1.7 kB, to 11 peers and after a failover through four paths. Only the number of changes is limited.

**Tried and undone.** States of over 500 bytes got a budget of 5 kB per second and peer, with a burst of 10 kB, half of it for the first report of a failover.
With the tester's script, members without a camera then offered at most 2.6 Mbps. Cameras' senders still offered up to 5.1 Mbps behind a shaper and 7.2 behind a policer (one run each).
But the reports to dead standbys used up that budget, so the state that announces a fallback waited. A second tester measured audio gaps of 1.3 to 2.4 s instead of 0.75 s (T44-1).

**Fix.** A state leaves out the codecs and labels while the peer's *latest* message acknowledges a version that has them. The highest acknowledgement ever seen would be wrong: a
member that resumes on another host has lost them, and its old host may still answer. The short state has a field of its own, so a receiver of release 0.5.0 cannot take it for tracks without labels.

| Option | Why not |
|---|---|
| Leave out the whole catalog | Its measured rates and mutes change often |
| Do it for short labels too | The request costs each state 2 bytes and saves about 10. That alone changed the outcome of nine seeded tests, of which four fail 3 to 50% of their seeds with and without it. |
| Compress against the last acknowledged state | The receiver would need a history of states |

**A second cause** remained in 4 of 40 seeds. The limit over 2 s ended 2 s after the last copy, also while repairs for the returning receivers kept it full. The waiting video then left
at 16 to 21 Mbps. A limit that holds back video now lasts one more window.

| Simulated, a 5 Mbps policer | Seeds over the uplink | Worst load |
|---|---|---|
| Without labels | 4 of 40 | 1.29 |
| And the limit lasts while the queue exceeds its allowance | 1 of 60: the queue was empty for a moment | 1.29 |
| And while the allowance has no room for 600 ms of video (kept) | 0 of 60 | |

With the final messages, 2 of 160 seeds fail without that second fix, by up to 35%, and none with it.

**Tests.** `LargestCatalogsStayWithinTheUplinkWhenTheRelaysReturn`, and `TrackLabelsTest`, which fails if a receiver accepts a short state without having the labels.
