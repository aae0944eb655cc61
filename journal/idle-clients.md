# Making 200,000 idle clients cheap again

## Problem

`full-scale.json` passed with 0.2.0 and collapsed afterwards. In one run 197,150 clients joined; in another, 5 live members were removed. Since 0.3.0 idle
members have every promise, and each sent 1.6 datagrams per second instead of 0.5, most of them answered.

## Runs

Measured on 32 vCPUs, one run per row unless stated; each row includes those above. The generator has 14 CPUs and the nodes 15. The hosts differ in speed and in the
time that they withhold, so only large differences count. Rows 2, 3 and 7 had counters of datagrams by kind compiled in.

| # | Change | Steady cores: generator, relays | Result |
|---|---|---|---|
| 1 | Unanswered keepalives; no pinhole refresh without a track | 10.7, 10.4 | The nodes saturate in the join burst, before any fault. Relay links go from 130,000 to 750,000 datagrams/s. 80% delivery; 34 members removed. |
| 2 | Light relays tick on a busy host; idle advertisements are not acknowledged; the lab reads before its timers; overload vetoes expiry | 9.0, 6.8 | The generator saturates at the site's loss. 86%; nobody removed. |
| 3 | Standbys replaced after 10 to 20 s; locators announced after 2.5 s | 9.4, 7.2 | The nodes saturate in the join burst. 90%. |
| 4 | The tick grows with the host's load (two runs) | 9.8, 7.7 | One collapses under steal time. The other survives the loss and saturates at the return: 99.7%. |
| 5 | Keepalive interval from measured round trips; retries after 30 to 60 s | 9.1, 7.5 | Saturates at the loss: 98.4%. A new field in the members' state made every failover send a message again. |
| 6 | Replacement and announcement only after the first retry | 9.3, 7.6 | No collapse, but the nodes are full in the join burst, with 1.4% steal: 99.6%, false blame, 3.9 ms late. |
| 7 | Directory nodes iterate 125 instead of 250 times per second (three runs) | 8.4 to 9.0, 6.7 to 7.5 | Valid, and every check passes. |

Row 7 also had quieter hosts in two runs, so its own gain is uncertain; the directory used 4.3 to 4.7 cores in the burst, against 4.7 to 5.1. It adds up to 4 ms per step of a
request on a busy node, which the directory's benchmark has not measured since.

## Decisions

**Keepalives.** Only the outbound datagram reveals a NAT rebinding, so it needs no answer, and it is due 2 s less the measured round trips after the last one. An idle client sends under 100 datagrams
in 100 s instead of 157, and under 130 per minute without relays instead of 334 (simulated, with a near directory). The price: a dead primary goes unnoticed for up to 10 s
instead of 1.1 s. A first speaker was already covered for that time by its second path. A rebinding within it delays a change until the next check or poll.

| Not built | Why |
|---|---|
| No keepalives in calls without tracks | Members that have published nothing have P2 too. |
| Let polls and standby checks stand in for keepalives | A distant or dead destination would then break P2. |
| An unauthenticated keepalive that skips the session | About one core (estimated), for a new datagram type that older relays drop. |

**Wakeups.** The 170 relays with a canary call woke for every keepalive, and a false suspicion makes more relays carry media. Ticking saved 3.6 cores in the relays and
1.7 in the generator, which had paid for waking them; that is with row 2's other changes.

**Wait before rebuilding.** A member of the lost site changed its locators three times, and told five peers each time: about 65 datagrams in 4 s, and as many again for the replacement and for the
return (simulated, 2,000 clients). It now retries once after 30 to 60 s before it replaces or announces anything, so a 25 s outage causes no message between members. It can depend on one relay for 65 s.
After a longer outage the deferred work still happens, spread over 30 s; the scenario ends before most of the return.

**Advertisements** were acknowledged, the acknowledgement carried the neighbor's, and so on while routes changed. They were the largest kind of datagram between relays after a simulated stall.

## The removals

All 34 of run 1 appeared only in the final state, for members that had joined long before. The directory nodes had had half of the CPU time that they needed, and such a node drops what has waited for
1.5 s. It then counted its own drops as a member's silence, while a luckier peer served as the witness. A unit test produces exactly that; the run's members were not traced one by one. A replica that has shed, rate-limited
or overflowed in the last 40 s now reports its presence as unknown, which vetoes any expiry. None of the five later overloaded runs removed a member. A flood on one node suspends expiry on its shards.
A host that does not run a client at all for 60 s still looks like a crash.

## Joins on an overloaded host

6,000 joins on one generator thread, about 15 s of work, never finished: 3,000 directory handshakes per second for the rest of the run (measured). Each join ran into its own timeouts, opened all five replicas, was refused,
and was repeated. A join's timeouts now exclude the time for which its process was late. A unit test covers a delay of 3 s; the burst was not rerun. Beyond 5 s the replica forgets the handshake, and nothing
slows the client's next one.

## Wrong guesses

- **That the keepalives were the cost.** Removing their answers still left 24 cores busy before the joins. The rest was wakeups, and the reactions to a failure.
- **That a deferred announcement is harmless.** The peers' replies went to the dead relays, so some members repeated their messages for the rest of the run: 12,000 replies per second. A member that awaits a reply now announces at once.

## Muted calls

Late replacement and unanswered keepalives first applied to every idle member. In 60,000 seeds that gave three P5 misses of 1.3 to 1.8 s after an unmute, and one P2 miss of 2.9 s after
a NAT rebinding: the member's only working relay had failed unnoticed. They now apply only while the call has no track. So do the slower
checks of the primary and the late announcement of locators, which caused two more P5 misses of 1.0 and 1.3 s. The first track of such a call can still meet the same state.
