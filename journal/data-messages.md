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
one that has not increased. Our client repeats all that is unconfirmed, and loses nothing.

A LiveKit client that rebuilds its connection forgets the ids that it has seen, and a test showed one message twice. Its core now refuses what was addressed to an earlier epoch, and the sender reports that as unconfirmed.

## A LiveKit sender that changes its gateway

The SDKs replay packets after a resumption, but trim that buffer by `bufferedAmount`, so it lacks what SCTP has in flight. Only the SCTP stack has those. At 20 messages per second,
each failover lost those of the outage, with a notice unless they were the first.

| Option | Result |
|---|---|
| An exact `last_message_seq` | The packets are no longer in the SDK's buffer. |
| A small window, so that they stay there | Android and Rust keep not even the last one. |
| Continue the association after a DTLS restart | Built first. libwebrtc answered with an INIT: it replaces its socket when DTLS restarts. |
| **Continue DTLS and the association, and acknowledge late** | No loss and no repetition in six flows at 50 messages per second, across a pause, a drain and a kill in a row. |

- **Receiving** is our own code, because usrsctp acknowledges on arrival. libwebrtc never retransmits a chunk of a gap block, so the first version sent none, and each
  loss cost a timeout: 300 kB at 80 ms took 2.35 s without loss and 16.9 s at 5%, against usrsctp's 1.37 and 1.33 s. Now 3 kB behind a missing chunk get gap blocks, and a release is spread over up to 16 SACKs:
  0.88 and 0.55 s (one run each, in that order on one association, and with the higher rate below). Meanwhile the token makes the next gateway have the connection rebuilt, and report `interrupted`. An SCTP restart
  worked with libwebrtc, but a usrsctp peer with outstanding data never sent again.
- **Where to start:** the token's position is only a lower bound. Without SACKs the client retransmits its oldest chunk first, so the first repeated TSN is the start. That takes up to two timeouts:
  5.9 s after a pause. A drain stops acknowledging and sends the exact position.
- **Sending:** five FORWARD-TSN chunks lead the client's stream sequence number to 0 from any value, and usrsctp gets an emulated handshake and a TSN offset.
- **A silent recipient** would stop the sender for 15 s, so a message is released after 300 ms without progress. The token says so first, and the next gateway then reports `interrupted`.
  So it does for a message above the congestion window, whose beginning had to be acknowledged.
- **The first message:** `livekit-client` and Flutter replay nothing for a `last_message_seq` of 0, and drop packet 1 for a value of 1. The gateway sends an RPC at the join, whose replies use that number.
- **Repetitions:** Rust's SDK numbered packets a year before it dropped repeated ones, so the gateway skips what the `SyncState` names.

## When both ends move

A receiver that has forgotten its ids got the last few messages twice if their sender moved too: the sender's next gateway took them for new ones.

| Option | Why not, or why |
|---|---|
| The receiver's token names each delivery | 3 kB per message, and nothing orders the token before the delivery. |
| The sender's token leases a range of numbers | Wrong if the WebSocket fails while the media path works. |
| The repetitions end when the sender falls silent | A lost retransmission looks the same, and a steady flow is never silent. |
| **The next gateway sends an RPC, and all before the reply may be repeated** | Exact, because the reply is in the same ordered stream. Such a receiver refuses them, and the sender reports that. Our browser client marks them itself. |

A sender without RPCs gets a timeout of 15 s instead, and only if its token says that it was sending. That flag shares the race of the first option.

Reading the SDKs showed a second cause. `livekit-client` replays its last packet at each resumption, and Swift's SDK up to 2.5 MB, while receivers forget ids after 30 s. A test showed an old
message reaching a member that had joined later. The token now names the completed packets within 1 s, which costs a sending client one token per second.

An independent tester also saw a lossy message twice, at both gateways of a browser, after a relay's failure. Each now names the receiver's epoch.

## A steady flow postponed its own retransmission

Messages paused for 2.66 s at a relay failure that cost video 0.12 s. We first blamed the sender's backoff, and ended it when a receiver resumes, which is needed but was not the cause. Each new fragment restarted the timer,
so it fired only when the window of 128 was full: 2.56 s at 50 per second. The timer now belongs to the oldest fragment: 0.26 s.

## Rate

Each recipient gets its own copy, within 2 Mbit/s. Members of the sender's gateway need no relay, and now have 8 Mbit/s besides: 15 kB reach 15 of them in 0.06 s, against 1.0 s before, and 1 MB reaches one in 1.2 s against 4.2 s
elsewhere. Between gateways, a relay's limit for control messages stands in the way. One copy with a receiver list would divide that cost by the number of recipients.

## Release 0.5.0

A flag in the peer state first told senders who reads data. Its three bytes changed the outcome of six seeded rate control tests, in calls without any data. So nothing is announced:
a frame looks to 0.5.0 like an acknowledgement of peer data that it never sent, and its sender learns of the failure after 15 s.
