# Proving that a disk is current, and that it still writes

## Problem

The restart marker was a file. Restoring it together with the data directory made a rolled-back replica vote
at once; with a second replica that had missed the changes, 27 to 30 of 30 calls lost a saved join and listed a
kicked member again. That second replica never caught up, however long it was connected. The model had
*assumed* that a marker never matches an old disk, and the simulator and the lab restored only the data.

## Where the marker lives

| Option | Finding |
|---|---|
| A file with its inode's change time | A file system snapshot restores that too. |
| systemd's descriptor store | Works only under systemd. |
| The kernel keyring | Has timeouts, which would clean up after tests. Container runtimes commonly filter its system calls, and each transaction costs one. Not built. |
| **A System V shared memory segment** | In no file system. The update is one store. It needs no library and no privilege. |

A machine has 4,096 segments, and a killed test cluster removes none. Rather than make four launchers clean
up, a segment records its data directory, and a starting node erases those whose directory is gone. Erasing a
marker is always safe.

## Peers as witnesses

A machine image with memory restores the marker as well. Each message now carries a durable position.

- A count of all batches does not work: the write made every second would let an isolated node overtake what
  its peers saw. Only batches that change a register count.
- The peer stores the boot id with the position. The node compares an earlier boot's position with the one
  that it loaded, and its own boot's with the current one.
- The check needs no new wait. Two votes form a quorum only if each voter knows the other's boot id, and the
  challenge answer that teaches it carries the position.
- A node that is recovering anyway only adopts the position. Otherwise a peer that returns late would force a
  second recovery after each disk replacement.

It cannot help when the node first meets a peer that saw nothing after the image was taken.

## Catch-up

| Option | Finding (arithmetic) |
|---|---|
| Resend commits when a peer returns | Commits are in memory only, so a restart forgets the debt. |
| Copy whole shards when a peer returns | 12 MB per peer at each flap, and overload causes flaps. |
| One digest per shard | At 10,000 changes per second it always differs. |
| **8 bytes per register, every 2 s, to one peer** | 80 kB/s per node at 20,000 calls. It reuses recovery's messages. |

It adopts values that are accepted and perhaps not committed. `directory.pml` now lets a replica learn any
proposed value at any time: 9,581,598 states with two restarts, 7,758,857 with reads, 116,594,128 with the purge,
and no counterexample.

## The new model

`restart_marker.pml` has 1,421,078 states, and 5,164,537 with memory restores. It finds a counterexample with the
marker in a file (the original fault), before the fsync, after the vote, and without the peer's check.
*Wrong guesses:* its first version voted on a batch that changed no register, and so found a false
counterexample. And adopting the lost position was expected to be needed for safety; the model found no
counterexample without it. It only prevents repeated recoveries.

## Health

With one fsync hung for 40 s the node was ready, and its peer "safe to restart". The age of the pending write is
not enough: an idle node has none, and a disk that takes 5 s per write would look healthy for 2 s of every 5. A
node now writes every second, and reports the larger of that age and the last duration.

A stalled peer changes only the status. Taking it out of the protocol's majority would turn three slow disks from
slow joins into no joins.

## Positions of a replaced disk

Adopting a lost position was not enough. A peer that was down during a disk replacement, and alone had seen the old disk's last
positions, forced a second recovery after the node's next plain restart. With two other replicas down, three healthy ones then refused all joins.

| Option | Finding |
|---|---|
| Number the recoveries | The highest number can be known to the one peer that is down. |
| Order them by wall clock | A wrong clock brings the fault back. |
| **A random lineage id per recovery; peers remember the last four that ended** | A recovery is forced only on proof. It replaces two flags. |

The model now asserts that nothing forces a recovery without a memory restore, and finds the fault if a recovery keeps its lineage.
It also found the price: an image whose lineage the peer never met looks like a replaced disk. Memory restores are outside the fault model.
