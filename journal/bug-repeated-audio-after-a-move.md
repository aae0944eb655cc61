# A browser that changes its gateway can get audio again

**Found by** a stress test of 0.5.0: once, three audio packets arrived twice or out of order while three gateways collapsed. 571 provoked moves did
not reproduce it.

**Reproduced** with `BrowserOrderTest`: three browsers on the real client, relay and directory cores, 100 random steps per seed. A step moves a
browser with a record of any age, stalls its gateway for up to 3 s, or adds 20% loss. The previous gateway dies or keeps running. With link delays of up to
600 ms as well, 61 of 200 seeds failed. With moves alone, 3 of 200 did.

**Cause.** Each core delivers in order, and no violation was within one core. But a resumed core starts a track at the first packet that arrives, and
does not know what its predecessor has delivered. That first packet can be old:

- a second copy through a slower relay, or a link's repair. Neither has the *resent* flag, which was the only guard;
- audio that a stalled previous gateway of the *sender* forwards seconds late, in an epoch that the receiver's previous gateway had already left.

A wrong guess: that two cores could get one epoch from a stale record. The attempt count prevents it.

**Options** (simulated; failing seeds, without the link delays).

| | Failing seeds | Cost |
|---|---|---|
| 0.5.0's rule | 54 of 400 | |
| Drop a sender's audio until it has acknowledged the move, for at most 100 ms | 2 of 400 | The round trip to the sender, up to 100 ms, at each move |
| The same for at most 400 ms, or without a limit | 2 of 400 each | Up to 340 ms of P5's second; without a limit, silence in a one-way partition |
| 100 ms, and a gateway drops a browser's audio that has waited 400 ms in its socket (**chosen**) | 1 of 1,000 | Audio that is too late to play |
| That, and refuse epochs older than the sender's newest state | 1 of 1,000 | No gain, so removed |

The dropped packets also raise the track's start, so a live stream that arrives during the wait excludes everything older. Video is exempt: it starts at
a keyframe that is requested after the move, and dropping that keyframe would cost 300 ms.

**Second fix.** The limit of 100 ms left a case: a sender that is stalled for longer, while its packets wait in a slow relay. To the new gateway, such a packet
looks the same whether or not the previous gateway has delivered it.

| Option | Assessment |
|---|---|
| The browser passes its last `rtpTimestamp` in `resume` | Exact, but every signaling client would have to follow |
| The record reserves sequence numbers that the gateway may deliver | Exact, but each move skips up to the second between two records |
| The sender names its next sequence numbers when it learns of the move, and audio starts there (**chosen**) | Exact for a sender that answers. A move costs the round trip to the sender, also beyond 100 ms. |

The acknowledgement alone is not enough: it can take a fast path and overtake an old packet. The answer must also come from the epoch of the packet: in 1 of 300 seeds, the sender's previous host answered first. A sender that does not answer is delivered after 1.6 s, which
is longer than its uplink and the downlink together keep a packet. A one-way partition therefore costs 1.6 s of audio at a move, and not all of it.

**That timeout is gone.** A collapsed run on 74 machines delivered 37 packets of one flow out of order. With relay queues of up to 5 s, 3 of 1,990 seeds of `BrowserOrderTest` do the same,
and those three pass without the timeout. A longer one would only make the fault rarer. The price: a member that moves does not hear a sender that receives nothing from it on any path, until that ends.

**The sender is told in a smaller message.** Without a bound on delays, nothing but an answer proves that a packet was sent after the move. But a sender that keeps sending gets its relay's feedback, so small datagrams reach it.
From 200 ms without an answer, the new host therefore also sends its epoch without its state, between the retransmissions, so that it shares no datagram with them. The sender's resumption point is the answer, and
needs no acknowledgement of the state. `SenderThatDoesNotHearOfTheMoveIsDeliveredAgain`, whose sender receives at most 100 bytes per datagram, passes 120 of 120 seeds, and the tests of the order 393 of 393.
These messages end after 5 s of silence, so that a vanished peer costs no more than before.

The first version had a livelock. The sender made a new state for each such message, and the new host's reply to that state was another. Two members of one gateway then never left their timer.
The client's tests and 400 seeds without gateways had passed. A run of the gateway seeds had timed out, and was wrongly taken for slow. Only an epoch's first message now makes a new state.

| Not built | Why |
|---|---|
| The timeout, for packets that no relay has marked as delayed | A path has up to seven hops, and their allowances add up to more than a useful timeout. The order would only be likely. |
| A barrier through the sender's relays | It does not pass the sender's uplink. |

Video was exempt at first, since it starts at a keyframe. That was wrong once whole calls moved together: in 1 of 300 simulator seeds, a sender that had just moved
sent a keyframe, which the receiver got at its old gateway and, 100 ms later, at its new one. Video now follows the same rule, and the sender requests a keyframe when it learns of the move.

**A planned move still lost 2 to 9 packets per flow** (simulated), because the browser closed one connection before the next one carried media. Two designs were considered, and [a third](lossless-gateway-moves.md) was built.

| Design | Result | Needs |
|---|---|---|
| The old gateway stops delivery and issues a record with its exact positions. The new one requests the rest from the senders' histories. | Audio without loss, one round trip late. Video still waits for a keyframe, because the new connection has a new decoder. | A request and a wait in each browser client, and a standby that buffers media which overtakes `resume` |
| Both connections carry media until each track has switched at a sequence number that its sender names, for video at a keyframe. | No loss | Relays and routers that address two epochs of one member at once, and clients that play and encode on two connections |
