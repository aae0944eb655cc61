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

**Still open.** No rule in the gateways is exact. To the new gateway, an old packet of a sender that does not answer looks the same whether or not the previous
gateway has delivered it. `KnownIssueSlowRelayOfAStalledSenderRepeatsNoPacketAfterAMove` shows that. Only the browser knows what it has played. An exact design would
pass each receiver's last `rtpTimestamp` (`getSynchronizationSources`) in `resume`, with the mapping from that timeline to the track's. It was not built:
every signaling client would have to follow, to avoid repeating a few packets of 20 ms after two simultaneous faults.
