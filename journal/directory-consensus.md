# Why the directory is per-call CASPaxos, and not etcd or Raft

## Problem

Acknowledged joins and leaves must survive any minority of failures, including a replica that comes
back with an empty or old disk and does not know it. A change must reach all senders within 2 s at a
340 ms round trip, and no node may be on every call's path.

## Options

| Option | Finding |
|---|---|
| etcd 3.4.23, the only line in Debian 12 | Measured during the design: with one of three members restarted from an older disk image and another paused, an acknowledged write was lost for good. Its documentation forbids that restart, but an operator cannot always know that it happened. It is also unsupported upstream, has no packaged C++ client, and needs one cluster per shard. |
| libraft 0.15, dqlite | The packaged version commits entries of earlier terms by counting replicas, and advertises unsynced entries in elections. Both were fixed only in later releases. |
| NuRaft, braft | Not packaged. Neither is sans-I/O, so neither could run in the simulator. |
| Own Raft per shard | Needs the same protection against old disks, plus logs and snapshots. Arithmetic at 340 ms: a 1 s election timeout, election, commit and push take 1.85 s, and pre-vote exceeds 2 s. |
| **CASPaxos per call** | No log, snapshot or election. A dead proposer costs only the client's own failover. Calls never need a common order. |

The price is that we own its correctness, and that deletion and versions need rules of their own
([directory-purge.md](directory-purge.md)).

## Recovery

A replica cannot tell an old disk from a current one, so after a start it copies from its peers before
it votes. That alone is unsafe: A and B accept, B loses its disk and recovers from C, D and E, and C's
delayed accept then commits a change that three of five lack. Each vote therefore carries the boot ids
that its voter knows, and only votes that agree form a quorum. Numeric epochs (highest seen plus one)
were the first design; a model showed two boots choosing the same number after aborted recoveries, so
ids are random. They have 64 bits instead of the planned 128, because five travel in every vote.

## Rules added while building it

**Restart marker.** With recovery after every start, killing two of three replicas and restarting one
blocks the shard. The id of each synced transaction now also goes to a file that a reboot invalidates.
Three details were not in the first idea:

- A crash between the commit and the marker leaves the disk one transaction ahead, so the database
  stores the previous id too.
- A restored old disk says "recovered". If the node writes once, renews the marker and is killed, that
  disk would count as current. The first batch clears the flags (`FIRST_BATCH_KEEPS_FLAG` in the model).
- The marker holds the kernel's boot id, so that placing it on a persistent file system by mistake is
  harmless. Its name leaves out the data directory, so that switching back to an earlier one is detected.

**Counter ceiling.** Syncing every promise doubles the writes. Promising more than was asked is always
safe, so a node stores one ceiling, 2^20 above its counter, and after a restart has promised all of it.
For the same reason a donor sends its counter instead of each call's promise. Versions jump by a million
at each restart.

**One-round reads.** The original rules run both phases for a read, which would make a burst of 100,000
reads 40,000 synced writes on each replica. A quorum whose accepted ballots do not exceed the known commit
proves that commit current.

**Acknowledge late.** A change is acknowledged once a majority holds the signed roster, one round trip
after the commit. The pushes are then already under way: in the benchmark every member had the roster
before the acknowledgement (measured apply delay 0 ms).

## Join latency with a dead replica

`directory-power-loss.json` missed its 1,000 ms join limit on two of six seeds (1,025 and 1,085 ms). With the
preferred replica dead and the other two 110 ms apart, a join took the 450 ms connect timeout, 134 ms for the
request and 330 ms for three round trips (arithmetic), and 110 ms more behind another change of its call.

| Option | Finding |
|---|---|
| A shorter connect timeout | A live replica can be 340 ms away. Its calls would get two competing proposers. |
| Send the join to every replica | Several open attempts turn refusals into unknown outcomes. |
| **Poll with the datagram that completes the handshake** | The answer names the dead replicas. It also registers the watch, which saves 6 of a join's 19 datagrams. |
| Keep an accept's promise of the next ballot for any later change | A join would be accepted before the proposer knows that it has a majority, and stay unknown for the whole outage. An old counter as a version also makes a departure look expired. |
| **Use that promise only for changes that arrived during the accept** | No change takes a fourth round trip. It is an accept followed by a prepare, so the model needs no new step. |
| Always acknowledge at the commit | At 340 ms, the repair of a commit lost with its proposer ends 1.4 s after the acknowledgement, and one conflict exceeds 2 s (arithmetic). |
| **Acknowledge at the commit up to a 150 ms round trip** | The slowest member now applies a change about 100 ms after the acknowledgement instead of 50 ms. |

| Join p99 in that window, measured (runs over the lateness limit) | Seed 4 | Seed 11 | Seed 1 |
|---|---|---|---|
| Early poll and next ballot | 878 ms | 772 ms | 951 ms |
| And the early acknowledgement | 661 ms | 812 ms | 602 ms |

Two runs of the first row also missed the delivery ratio; the cause was not traced.

At 961e831, the five `directory-*` scenarios ran on seeds 1 to 7 and 11, on 8-vCPU machines. That p99 was 602 to
669 ms. 16 of the 40 runs were valid and passed. The others were over 2 ms late, and passed every check except the
delivery ratio of one that was 27 ms late. `participant-outages` and `membership-races` had no violation in either
checker on seeds 1, 2 and 202; the runs of seed 202 were invalid. 37,638 directory and mixed simulator seeds passed.

## Adding a node

Joint quorums would keep every shard available throughout, but need a configuration per shard that is itself
agreed on, and a second kind of quorum. Rendezvous hashing gives a cheaper way: one added node replaces at most
one replica of a shard, which is the loss of one disk. Nodes with different placements already ignored each other,
so the new node can recover only after a majority has left the old placement, and no old quorum can form after
that. The price is a pause while the nodes reload, and the loss of their sessions. `models/placement_change.pml`
has 2,002,023 states and no counterexample, and one with each of three conditions removed.

Removing a node is symmetric, but the disk stores only the placement's hash, from which a node cannot check that
just one is missing. It was not built, nor was a change of `shard_count`.

## The model

`models/directory.pml`, three replicas and three ballots, measured with Spin 6.5.2:

| Configuration | States | Counterexamples |
|---|---|---|
| Recovery, marker and ceiling, two restarts | 6,446,068 | 0 |
| With reads, one restart | 5,144,721 | 0 |
| With purge, one restart | 67,893,460 | 0 |
| Each of 11 conditions removed | 88 to 7,132,112 | 1 each |

Purge or reads with two restarts did not finish in 15 minutes and 7 GB. The first read model blocked
inside an atomic step, which Spin reported as an invalid end state; `models/check` therefore demands a
violated assertion, not just any error. Five replicas are covered only by the simulator and unit tests.
