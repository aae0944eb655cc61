# The tunnel for blocked UDP

## Problem

An SDK client could not join where UDP is blocked. The goal was TLS on one port, chosen within 2 s, with timely audio.

## Where it ends

Relays could terminate TLS, but 600 of them would need certificates and a second send path, and directory nodes too. Gateways
already have a public port and a certificate. The tunnel carries the link layer's datagrams unchanged, so a change of transport
is a NAT rebinding, which sessions already survive. It is a WebSocket because reverse proxies pass those.

## Authentication without a key

| Option | Why not |
|---|---|
| The gateway verifies the token | It would hold the key that mints tokens. A member's token may also have expired when UDP fails. |
| It asks the directory | No failover without a majority (P8) |
| It verifies the ticket | The ticket key lets it attach as any member. |

A relay sends session datagrams only to the holder of a ticket, so the gateway watches for those. It cannot tell whose ticket it is:
a session that migrates into the tunnel shows no credential. One ticket can therefore verify many tunnels, and a full gateway
takes one from the address that has the most.

## When to switch

- Silence of all nodes is the wrong trigger. With only the outbound direction blocked, relays keep sending. Only resets and
  handshake responses prove both directions, so a ping is a datagram of an unknown session, which any node answers with a reset.
- A transport is taken only after a node has answered through it. Otherwise an outage of the nodes would move everyone to the gateways.
- The first trigger was the mode `direct`, with an audio gap of 1.08 s at a 30 ms round trip. When the client core began to wait longer before it
  marks silent relays as down, that became 1.88 s, and 2.33 s at 100 ms. With `expects_relay_loss` it is 0.97 and 1.51 s (all measured).
- That trigger exposed a bug: it restarted the search that a closed connection had begun. A killed gateway cost 1.54 s at 100 ms
  instead of 0.80 s.

## Keeping TCP's queue short

`TCP_NOTSENT_LOWAT` bounds only unsent bytes, and no socket option sees a proxy's buffer, so the tunnel has acknowledgements of its own.
They carry arrival times: with round trips alone, a slow direction's queue would also shrink the other direction's window.

| Window | Simulated at 800 kbit/s and a 150 ms round trip |
|---|---|
| The flight × target round trip / its round trip | It oscillated between 9 and 23 kB, and video got 488 kbit/s. A burst into an idle link queues too, which the formula took for a low rate. |
| The arrival rate of queued messages × target round trip | Over 600 kbit/s |

A queue that never empties would join the minimum delay and grow by 40 ms every 10 s, so video pauses for one queue length every 5 s.

Small datagrams do not overtake large ones, because the link layer would report each as a loss. A datagram that holds audio and
video counts as video. If it is dropped, the link layer repairs the audio.

## Browsers' promises

An end-to-end test that numbers audio frames in an encoded transform found two faults in 32 runs with Firefox:

- Twice a browser got a frame again after its gateway was killed. The relay replayed what the dead gateway had not acknowledged,
  through a backup at which the next gateway had just attached. Only the browser knows what arrived, and it has no access to
  sequence numbers. Discarding the first 250 ms would lengthen every failover. Replays now carry a flag, and start no track.
- Four times no new standby was opened. Firefox never settles a `getStats()` that is pending at `close()`, and the session's tick waited for it.

Neither occurred in 17 runs afterwards, and each has a deterministic test.
