# Cluster files and fleet operations

## Problem

An operator has to change a 600-relay cluster (add a site, replace a replica, rotate keys, upgrade)
without losing media, and nothing on a call's path may depend on a configuration service.

## Files and SIGHUP, not a control plane

Storing the configuration in the directory was the alternative. It would make relay restarts depend on
a directory majority, which the requirements forbid. So there are two files, and the operator's own
tools copy them. The cost is that nodes run on different files for a while, and nobody knows who has
which. Two things cover that:

- Each node reports a fingerprint of the files it has loaded, and `listcast status` fails while any
  differs from the operator's copy. The fingerprint hashes the canonical form, so comments do not count,
  and only the keys of the node's role, so an exported file matches the full one.
- `check_reload` refuses the changes under which two files disagree about where a call lives: the worker
  count, the shard and replica counts, and the list of directory nodes.

Mixed files were the expected weak point, since a relay's neighbors follow from the weights. The test
adds a relay that takes half of a 6-relay site and reloads one node at a time under media. It lost
nothing on its first run. So did a call in which one member never learns of another member's site.

**Not built:** changing the number of directory nodes. It needs joint quorums per shard. Replacing a
node under its old name needs no new protocol, because an empty disk already recovers from its peers.

## Key rotation

| Option | Why not |
|---|---|
| One step: new key first, old key second | A node that has reloaded uses a key that the others do not accept yet. |
| Three stages, inferred from key ids | Admin tokens have no id, and ids wrap. Running `promote` twice would silently undo it. |
| **Three stages, recorded in the keys file** | Chosen. A stage out of order is an error that names the right one. |

The two files cannot be replaced together. The cluster file is written first and the keys file, which
holds the stage, last, so an interrupted stage can be repeated. For the same reason a directory node
checks only that the key *in use* of each file is present in the other.

Writing the test showed a gap in the SDK: a running client had no way to take a new cluster file, so it
could not have verified rosters after `promote` or found a moved replica. `Context::update_cluster`
came from that.

## Drain

Drains with the default timeout lost nothing, but every drain took exactly the 10 s. With a
timeout of 600 s the relay was still running after 60 s. The relay waited for its last attachment to
close, while clients keep a session to an avoided relay in order to notice its return. Each side was
reasonable alone. The relay now waits for its media to stop instead.

| Measured | Before | After |
|---|---|---|
| One drain, loopback | 10 s | 1.5 s |
| One drain, round trips up to 340 ms | not measured | 1.5 to 2.3 s |
| Rolling restart test, 10 nodes | 69 s | 18 s |

The test keeps the 600 s timeout, so a drain that ends only by its deadline fails. A companion test
kills the relay instead and expects loss, which shows that the check can fail.

## Parsing

Validation works on the parsed structs, so generated and edited clusters pass through the same checks.
An error carries a key path such as `relays[3].site`, and the parser looks that path up in the TOML
tree to add the line. This avoided a source position in every struct.

53 respellings of a cluster file and a hosts file (line endings, byte order mark, case, quoting,
non-ASCII names and so on) gave 23 equal results, 30 errors that name the cause, and no silent misread.

Host names are refused. Resolving them would add a dependency to every client's start and every relay's
reload, and a name with several addresses has no single meaning here.

## Command speed

`status` asks all nodes at once, so 621 silent nodes cost one 2 s timeout. The guess was that 600
threads would be its cost. The profile showed JSON instead: each relay returned about 80 link rows,
27 MB of output in all, and the command spent 1.3 s of CPU on parsing, copying and freeing them. Asking
for the status without the rows took the median from 1,112 to 402 ms. The two runs were not
alternated, and the relays went from 1 to 4 workers in between, which loaded the machine more.

`up` first polled every node every 20 ms, from a thread each, and took 33 s for 606 nodes on a saturated
machine. It now polls only the first node that has not been ready yet, and took 14 s in one run on
16 reserved cores, so the two figures do not isolate the change.

Two mistakes found late: the argument parser gave `relay --cluster FILE drain NAME` its file
at the `relay` level, so the drain would have gone to the default cluster (now an error); and the
monitor accepted a reload with another shard count.

## Mocking the kernel

A mocked wall clock has to move the kernel's receive timestamps too. The relay compares the two to find
stale packets, so shifting only `clock_gettime` would test a state that no real clock step produces.
The preloaded library therefore also rewrites `SCM_TIMESTAMPNS`.

With six copies of the synchronized keyframe test on two cores, 3 of 24 runs skipped 10 to 20 video
packets, from the tail of the first keyframe on. Nothing was lost in the network: the clients took the
scheduling delay for congestion. The test stayed strict and the client changed: it now discards delay
samples around a silence of over 65 ms. After that, 48 of 48 such runs passed.
