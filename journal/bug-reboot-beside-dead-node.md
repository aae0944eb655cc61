# K8: one dead node and one reboot block a shard of three replicas (open)

**Found by** reading the documented limits, and shown by an independent tester's `restore/dead_node_and_reboot_block_joins.py`, which still fails.

**Any fix would weaken P1.** The proof of bug-memory-restore.md applies with f = 1, a backup of the files as the image, and "powered off and booted" for "suspended".

| | History 1 | History 2 |
|---|---|---|
| At t0 | V is cut off. T stops, and its disk is copied. | The same |
| Until t1 | T stays off. | T boots, and saves a join with P. |
| At t1 | P dies. T boots, and reaches V. | P dies. T's disk is restored, and T boots and reaches V. |

A boot erases T's memory, its disk is the copy in both, and V has received nothing since t0. So T and V act alike. If they serve in history 1, they lose the join in history 2. It does not matter
whether T stopped cleanly, or how long P has been unreachable before t0: in history 2 it reaches T again, and DIR4 makes the two serve. The requirements demand P1 after a restart with an old disk, so the shard waits. Only state outside T's disk that survives a boot, such as a TPM's counter, or an
operator's word that the disk was not restored, could separate the two.

| Attempt | Finding |
|---|---|
| A clean-shutdown record on T's disk | The backup of a stopped node has it too. |
| V witnesses T's shutdown, for one use | T can restart with its marker and vote with P while V is cut off, so V's record stays unused. Forbidding that restart breaks DIR4, and a power loss has no shutdown. |
| While P is dead, T and V agree that no change is saved without V, so that T can recover from V alone | Safe, and it covers the usual order of the two faults. But if V then dies and P returns, T and P are a majority that has lost nothing, and must refuse. That trades this block for one that breaks DIR4. |
| Trust the inode's change time | A file system snapshot restores it. |

Five replicas tolerate this case. With three, replacing the dead machine with an empty one ends it.

**Test.** `DiskIdentityTest.KnownIssueRebootBesideADeadNodeBlocksTheShard`.
