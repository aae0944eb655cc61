# Changing the fleet in one step

## Problem

Adding a relay took five manual steps and a copy of the cluster file to every host.

## Where the file is stored

| Option | Result |
|---|---|
| An outside store, such as etcd | Not built. It is one more system to run, back up and secure. |
| A separate Paxos group among the directory nodes | Not built. Recovery, reconfiguration and backups would exist twice. |
| Gossip between the nodes | Not built. Two changes at once have no order, so a confirmed one can be lost. |
| The registers of a reserved call in the directory | **Chosen.** They are already replicated, recovered and backed up. |

A message between replicas has at most 32 KiB, so the compressed file takes several registers, and the replacement of a head register commits it.
Changes are batched into one revision per second: 100 relays that registered together took 6 revisions.

Nodes poll. Each saves the newest file and calls its own `/v1/reload`, so a distributed file passes the checks of one installed by hand, and a
node starts and forwards without the directory. Gateways load a revision 2 s after relays, and directory nodes after 3 s, so nobody names
a relay to a client before the other relays know it.

## Stale files

Registrations change the file behind the operator's copy.

| Option | Result |
|---|---|
| Refuse every file whose revision is not the current one | With an autoscaler, `apply` would rarely succeed. |
| Mark registered nodes with a key | 0.5.0 refuses unknown keys, so upgrades one node at a time would break. |
| Three-way merge against the last applied or fetched file | **Chosen.** Only a conflict is refused, and the error names it. |

A restore compared the whole cluster file with the backup's. It now compares the directory's part, since the rest changes all the time.

## Results

Real processes on one machine that was busy with other work (load average about 100 on 32 cores).

| Case | Time |
|---|---|
| `cluster apply` on 121 nodes, until all have confirmed | 5.1, 5.0, 5.1 s |
| 100 more relays register at once: all serve | 14.3 s |
| The same: all 221 nodes have the last revision | 29.7 s |

Doubling and halving a loaded site loses no packet of SDK clients (`test_fleet_changes.py`). Browsers have a [handover](lossless-gateway-moves.md).
1,000 nodes were not run.

An operator's drill with faults found two bugs, both now tested there. A node that a revision removed kept running outside the cluster, and now drains. And two nodes could register
under one name at the same time.

The deployment's commands were run as [the page](../docs/operations.md#deploy) prints them, on 17 hosts: network namespaces with minimal Debian 12 file systems and the built package. A script stood in for `systemctl`, and ran
each unit's `ExecStart` as its user. Three sites with 16 nodes took six steps and one per host, and the page needed no correction.

With a gateway's core shared with two busy loops, `listcast status`, the metrics and `/v1/capacity` with its history showed 88 to 99%. A Prometheus 2.42 with the shipped rules fired `ListcastGatewayOverloaded`
and `ListcastSiteNearCapacity` within 90 s.
