# The backend API, bulk reads and webhooks

## Events that make billing exact

| Option | Finding |
|---|---|
| Each replica posts the differences between the rosters that it sees | A replica skips versions, so a short stay can vanish, and times differ per replica. |
| A local spool per node | Needs its own majority, recovery and purge to survive a lost disk. |
| Events in the call's value, and nothing else | Atomic with the change, but a value must fit 32 kB. An hour without the receiver would block joins. |
| **The same, with overflow registers** | Chosen. They reuse replication, recovery and purge unchanged. |

Erasing delivered events is a round that changes no version, so no member gets a push. It doubles the rounds per join and leave.

- Events count against the call's departure budget by size. A leave needs no space: its event is smaller than the member that it removes.
- A node that is started without the backend file would have saved changes without events. Nodes now tell each other that they have a webhook.
- A standby's 30 s count from its own last failure. Otherwise all five replicas would send the whole backlog when the receiver returns.
- On a machine at four times its capacity, 202,750 events were delivered 358,427 times (measured): the standbys took over from slow proposers.

## Bulk reads

Merging the replicas' local lists needs their tombstones, to overrule a lagging one. That made `call list` ten times slower with ended calls.

1. The first design listed live names and read each with a READ round. 40,000 calls took 3.0 s with replicas 300 ms apart. On a starved machine
   the proposer's window shrank to 128 rounds, reads were refused after 2 s, and a third of the calls stayed unread.
2. Now nodes list versions too. If a majority agrees and one replica has that commit, the intersection argument of a READ round already holds.
   Only calls that are changing need a round.
3. Through the API, with 300 ms of TCP round trip between nodes, that took 15.1 and 15.0 s on the starved machine. Writing the text directly instead of
   building JSON values gave 7.0, 7.3 and 6.5 s.

Rosters cross the network once, as protobuf. Nodes forward over their admin API, because peer sessions exist only between nodes that share a shard.

*A wrong guess:* two full-size runs failed with a node that did not answer, and I looked for a deadlock. The cause was my measurement: its NAT rule for
delaying TCP had turned on connection tracking, whose table the clients' 600,000 flows filled.

## Joins in two round trips

Beyond 150 ms, every change waited a third round trip, so that a commit lost with its proposer could not break the 2 s. A repair takes 1.8 s
at 340 ms (arithmetic), and a joiner also gossips its roster, so joins no longer wait. Leaves do. Keeping the promise of the
previous accept would also save a round trip, but not for a call's first join, and versions would no longer tell a value's age.

The earlier answer exposed a starvation: a second proposer deferred for four timeouts, 2.02 s, and its joins were refused at 2 s. It now defers for at most 1 s.
That alone lost the tie with the other's prepared ballot in 30 of 60 seeds (4.0 s instead of 2.6 s, simulated), so it also skips two counters.
