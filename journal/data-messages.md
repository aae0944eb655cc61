# Data messages

## Problem

Applications need binary messages of up to 15 kB between all kinds of client. Chat had 1,000 bytes, only between browsers, inside the 2,048 bytes of peer data.

## Options

| Option | Why not, or why |
|---|---|
| Peer data | It replicates the newest value: one batch per round trip, and only gateways read it. |
| A track, with one copy and a receiver list | One upload for all. But tracks give up after 800 ms, count towards a member's 16, and have no confirmation or recipients. |
| **Fragments in control messages, per recipient** | Control messages already reach a peer through any relay or directly. Chosen, at the price of a copy per recipient. |

None was measured against another. The sender's fixed 2 Mbit/s is half of what a relay allows for control messages. There is no congestion control, so bulk data can fill a slower uplink.

## Once and in order across gateways

A gateway confirms a message only when its browser has it: by a `data` message, or by SCTP's acknowledgement. A resumed receiver therefore gets the rest again, and the browser drops ids that it knows.

The first version numbered messages in the sender's core. A browser could then not repeat anything at its next gateway without duplicates. Now the browser's own number is the id, and receivers drop
one that has not increased. Our client repeats all that is unconfirmed, and loses nothing. LiveKit's SDKs keep only what they have not yet sent, so they are told of the interruption.

A LiveKit client that rebuilds its connection forgets the ids that it has seen, and a test showed one message twice. Its core now refuses what was addressed to an earlier epoch, and the sender reports that as unconfirmed.

## Release 0.5.0

A flag in the peer state first told senders who reads data. Its three bytes changed the outcome of six seeded rate control tests, in calls without any data. So nothing is announced:
a frame looks to 0.5.0 like an acknowledgement of peer data that it never sent, and its sender learns of the failure after 15 s.
