# Noticing a NAT rebinding

## Problem

After a rebinding nothing reaches a client until it sends. The independent check found two consequences: a
member without media applied roster changes up to 9.2 s late, and a client without relays lost its peers until a
relay returned.

## Idle members

P2's 2 s, less a round trip to the relay and two of 370 ms to the directory, leaves 1.1 s between datagrams. No
design avoids that rate, so the options differ only in who pays for it.

| Option | Verdict |
|---|---|
| Shorten the answered 10 s exchange on all three attachments | Six datagrams where one does |
| Poll the directory | Multiplies the load that C4 bounds |
| Drop keepalives from unchanged addresses in a socket filter | The kernel counts them as socket drops, which would blame the relay |
| Relays grant keepalives from a budget | A budget small enough for 200,000 clients on one machine would be spent at a normal relay's load |
| One unanswered datagram to the primary relay, from every member | 180,000 per second at full scale. At 10 to 20 µs per cold client event that is over 3 cores (extrapolated), which one machine does not have to spare. |
| The same, only in calls with a track | Chosen |

A call without tracks has no sender for P2 to bind. Its first sender probes the primary and holds media for that
round trip, or for 800 ms if the answer is a path challenge, so a removed member gets nothing. A member that joined
during the blind period misses the held packets.

`membership_apply_max_ms` counts every member, so `quiet-members` still fails through its trackless calls.

A replica used to answer a poll from a new address at the old one, which cost a 600 ms retry. The client now polls
again when it is challenged.

**Failure.** Distant standbys report the same rebinding later. Each report extended the hold, to 1.5 s in all.

## Without relays

Only a node that does not filter can see the new address, and only one that the peers listen to can publish it.
The directory is both. When its last direct session falls silent, the client sends it a keepalive, and on the
challenge saves locators without an address. The directory already completed those with the source address, so
replicas of version 0.1 do it too. Peers behind non-filtering NATs could stand in for a directory without a
majority; that was not built.
