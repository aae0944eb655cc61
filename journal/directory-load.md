# Keeping the directory stable under load

All figures are measured with `listcast-directory-bench` on 16 virtual cores of a machine that other
jobs kept busy, one run each, with five nodes and five replicas unless stated.

## Congestion collapse at 10,000 changes per second

The first version passed every unit test and the read burst, and never finished the change phase: a
minute after the load had stopped, all nodes were still at 100% of a core. The profile showed the push
timers. Each change caused 15 pushes and 15 acknowledgements (five members, three watched replicas). Once
acknowledgements queued for 100 ms, pushes were repeated, and a loop iteration ran all due timers but read
only 128 datagrams.

| Step (12,000 calls, 50,000 changes offered in 5 s) | Done after | p99 | Socket overflows |
|---|---|---|---|
| First version (40,000 calls) | never | | |
| Only the proposer pushes at first; timed pushes limited to 8,000/s; hash index; client backoff | 13.0 s | 5,877 ms | 1,031,038 |
| The same again | 12.0 s | 5,221 ms | 888,682 |
| Delay-based window of rounds; equal read time per socket; values parsed once into an arena; commits without the value | 5.1 s | 359 ms | 0 |

The changes within a step were not measured separately. The second step failed because the peer socket
had priority by datagram count: saturated by replica traffic, a node read about 5,000 client datagrams per
second, so clients failed over and their proposers competed. A fixed window cannot fit both 0 and 340 ms,
so it follows the prepare phase's delay above the least round-trip time. Before the arena, allocation and
protobuf copies were about a quarter of the profile. Now it is flat: no function exceeds 5%, and the top
ones are cache misses in look-ups and timers.

With 40,000 calls, five nodes saturate at 7,200 to 9,100 changes per second (three runs), but without collapse: no overflow,
and no member later than the acknowledgement. One thread per node is the bound. More nodes divide the
work, so threads per shard were not built.

## No burst when a site dies

Relay failover causes no request. But with five nodes, 60% of the clients watch the dead one.

- Replacing it at once costs about ten datagrams per client (polls, link keepalives, handshake, close)
  against a normal 3.75 per 15 s, or 2.6 times the rate (arithmetic).
- It needs no hurry. A quorum without the dead replica still includes one of the other watched ones, and
  every holder forwards commits. So one silent replica is only polled at the normal rate, and replaced
  with probability 1/3 each time. A second silent one triggers the fast path.
- The link's own keepalive was a fifth of the idle traffic and retried every 2 s when unanswered. Polls
  replace it.

`LossOfAReplicaCausesNoBurstOfDatagrams` holds all datagrams, those to the dead node included, within 1.2
times the normal rate.

## A proposer that is cut from its peers

It still answers clients, so they saw no failure and it held each request for its full 2 s timeout:
`directory-minority.json` measured a join p99 of 2,521 ms. Challenges now run every 100 ms instead of 200,
a peer is unreachable after a round trip plus 450 ms instead of 1.5 s, and a proposer without a majority
gives up its waiting requests at once. The same seed then measured 895 ms.

## Watches after a restart

A restarted replica has no watchers for up to 15 s. If all watched replicas restart, nobody pushes.

| Option | Cost |
|---|---|
| Poll every second | 600,000 requests per second |
| Wake all members at start | A burst of handshakes |
| **Wake the members of a call when it changes** | One datagram per member |

The simulator then found three holes, together about once in 4,000 seeds: removed members were not woken;
a change accepted just before the crash woke nobody; and the stored address was stale after a NAT rebinding.

The first fix for the second hole stored the counter of 2 s ago and woke every call above it. A node that
was killed right after its recovery had no such sample and woke all its calls: its restart took 2.9 s
instead of 0.5 s. It now wakes the 512 calls that changed last, which needs nothing stored.

## Retries that outlast the overload

A client without a majority retried five replicas every 750 ms, to apply changes within 2 s after a partition.
200,000 clients then sent 700,000 datagrams per second, which kept the directory silent ([scale.md](scale.md)).

| Option | Finding |
|---|---|
| An overload flag in answers | The clients that retry are those that get no answer. |
| Always back off, and rely on pushes | Misses 2 s after some double faults, also where retries cost nothing. |
| **A node with 2,000 calls permits backoff in advance** | Only the replica knows which clients lack a roster, so its pushes keep the bound at a cost in proportion to the changes. |

With backoff forced on, 10,011 `directory_faults` seeds of the simulator pass, P2 included. *Missed at first:* a
request made after an outage waited for the next slow retry, up to 12.7 s in the benchmark.

That choice broke P2 for senders after a partition of over 3 minutes, or one in which their replicas restarted: up
to 19 s. A promise outranks the load goal, so only calls without tracks now back off. For the others, the defense is the
next paragraph's, and the benchmark's `outage` phase measures it with every client as a sender.
The new test also found an older miss: with restarted replicas 340 ms away, a sender needed up to 2,072 ms. The retry
interval is now 500 to 600 ms instead of 600 to 900.

The price, in one run with 200,000 senders: 1.7 million datagrams per second during a 30 s pause of all nodes, and up to
15.8 s for a change after it. Every request finished within the 20 s phase, and saved changes were applied within 866 ms.
Not tried: letting the members of a call that hear each other take turns to poll.

A second loop is in the socket. It holds seconds of handshakes, which a node answered after their clients had given
up. The node now drops by queue delay, handshakes first.

A load generator can collapse in the same way by itself. At 3,000 joins per second on three threads, the benchmark
had not finished a 67 s phase after 140 s: late joins timed out and repeated five handshakes each. Real clients
have a processor each, so the benchmark now starts joins only while it keeps up with its socket, and counts that wait
as latency.

## CPU per join and per change

Measured on an 8-vCPU virtual machine whose host withheld up to a fifth of the time. libsodium, mostly key exchanges, is 24% of a
node's time under leaves and joins; the profile of changes is flat, and mostly cache misses.

| Option | Result | Kept |
|---|---|---|
| At most 250 iterations per second; receipts wait 40 ms for a datagram; prepared SQL statements | With the early poll, against nodes of 0.1.0 in three alternating runs: 1.40 to 1.49 cores against 2.48 to 2.57 at 750 joins per second, and 0.18 to 0.24 against 0.41 to 0.48 idle. Not measured separately. Without link delay, the median join rose from 11-16 ms to 21-23 ms. | Yes |
| Huge pages for glibc's heap (cores at 4,000 changes per second, against 3.96 and 3.88) | 3.56, 3.72 | No |
| mimalloc; with huge pages | 3.82, 3.88; 3.32, 3.41 | No: the relays share the program |
| jemalloc with huge pages | 3.57, 3.28, and 60% more memory | No |
| OpenSSL's X25519 | 59 µs against libsodium's 53 µs. Debian 12 has no lib25519. | No |
| One handshake request for all replicas | Saves 4 of 18 multiplications, but a replayed answer would give two sessions one key | Not built |
| Standby sessions from a secret in the join's answer | Saves 12 of 18, but loses forward secrecy and the early poll | Not built |

## Storage and tokens

SQLite was chosen over RocksDB for its single file and small size, and over LMDB, which persists through
`mmap`. It takes 5 to 6% of a busy node's time. Checksums per row miss a lost or outdated row, as a copy of a
running database can have, so a sum of all checksums is stored too. After a failed fsync the page cache may
show data that the disk lacks, so a start without a matching marker rewrites the file.

cpp-jwt encodes and decodes tokens, but compares signatures in variable time and reads the system clock. The
signature is therefore checked first, in constant time, against every key, and no unsigned JSON is parsed on
a node.

## One rule for muted and speaking members

Muted members backed off and could miss P2 by 17 s; senders kept it and flooded a recovering directory. A client
cannot tell its own partition from an outage, so no client-side rule gives both.

| Option | Finding (arithmetic) |
|---|---|
| Nobody backs off | 1.7 million datagrams per second during an outage |
| Retry only a majority, as slowly as 2 s allows | Still 13 times the normal rate |
| Members take turns | Misses P2 when only one of them regains the directory. |
| A restarted replica wakes every member | A burst of handshakes |
| **Replicas track who lacks a change, and ask those members to reconnect** | The cost follows the changes, and an outage has none. |

The earlier pushes failed because they lived in sessions. A version that is unconfirmed after 1 s now sets a stored
flag, so the duty survives a restart; a flag for every change would double the writes. A replica that the member does
not watch never gets an acknowledgement, so it asks its peers, with backoff: at a constant rate, ten crashed members
per second would cause 135,000 messages per second. The 1 s is the least that keeps a normal change at a 340 ms round
trip (0.72 s) from counting as overdue.

Measured with 20,000 clients and five nodes on 8 cores, one run each:

| | 0.2.0 (senders) | Now |
|---|---|---|
| Peak datagrams/s in a 30 s pause of all nodes; after it | 181,858; 127,606 | 22,497; 19,791 |
| Socket overflows | 1,344 | 0 |
| Join p99 and slowest change after the pause | 664 ms; 888 ms | 649 ms; **1,576 ms** |
| Cores when idle; at 2,000 changes/s; after the pause | 0.15; 1.45; 0.78 | 0.18; 1.44; **1.08** |

At this size the old flood did no harm yet, and backing off made the slowest change slower. The idle cost includes
catch-up and the write made every second.
