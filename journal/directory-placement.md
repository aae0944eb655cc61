# Removing a node and changing the replica count

A node could only be added. A shard then treats the replaced replica as a lost disk, and nodes with different placements ignore each other.

| Option | Finding |
|---|---|
| Joint consensus | Keeps shards available throughout, but every register's quorum, the fence and the purge would need two replica sets. |
| **Generalize the addition** | Chosen. A shard pauses while the file is distributed. |

`placement_change.pml` now takes any two replica sets, and was written before the code.

| Change | Result | States |
|---|---|---|
| One of three replaced | Safe | 845,135 |
| 1 to 3; 3 to 5 | Safe if the added replicas recover | 6,140; 5,045,622 |
| 5 to 3, the three keep voting | Loses a change that only one of them held | |
| 5 to 3, all three recover from each other | Safe | 23,468,669 |
| 3 to 1; two of three replaced | Loses changes, so both are refused | |

Replacing one of five needs six nodes and was not checked; the unit tests run it.

## Two hazards outside the model

- **A placement can recur.** Add a node and remove it: a node that slept through both would match the hash, and vote on a shard that it
  had lost in between. A generation in the file is now part of the hash. The file also names the last change, so that a node can
  compute the placement before it and check the step itself. Storing the replica lists on disk instead would not work for disks of 0.3.0.
- **Two steps in a row are two lost disks.** Only the manual said to wait. Each shard now stores who has yet to recover, and a node refuses
  the next step until it has seen them vote. A step that removes that very replica is allowed, or a dead added node could never go.
