# V34, J42: a burst of browsers from one address lost its handshakes

**Found by** an independent tester: of 192 browsers that opened the page from one address within 2 s, 3 to 31 joined. Behind a proxy, all clients have one address.

**Causes.**

- The server kept 256 connections without a credential, and then closed the oldest of the busiest address. 192 browsers open 1,152, and a browser does not repeat a request that fails on a new connection.
- The handshake worker closed the oldest of more than 192 waiting TLS handshakes.
- A join that met a transient limit was refused after 0.4 s. Pages retry, but LiveKit's SDKs do not: 58 of 192 got 503 from one thread.

**Options.** To stop accepting would let one address keep all others out. To park accepted sockets behind a small limit saves memory, but a slow flood then fills the queue and delays its neighbors by seconds.
With a large limit, a request survives if it ends before that many newer connections arrive. That also covers a flood through a proxy, whose own requests take milliseconds.

**Fix.**

- A gateway keeps six connections per browser that fits it, up to 4,096. Requests over 16 KiB keep the limit of 256, and a silent TLS connection no longer allocates OpenSSL's buffers. One scan closes a 64th of the list, so the cost per connection stays constant.
- `HandshakeQueue` gives the workers 32 TLS steps at a time. The others wait, and addresses take turns. With 128, another address needed 1 to 2.5 s to join during a flood.
- LiveKit and WHIP joins wait for up to 4 s. A forwarded join keeps 0.4 s, since its first gateway tries another.

**A mistake on the way.** A handshake that had waited was the oldest connection when its turn came, and a flood closed it before the client could answer. Its turn now renews it.

**Measured** once each on a busy machine: one thread, RSA-2048, 4,000 to 6,000 connections/s for 6 s from the address of a running Chromium call. That call lost and concealed no audio in any run.

| Each connection sends | Resident MB, before | After | Joins from that address | From another |
|---|---|---|---|---|
| Nothing | 49 | 68 | 6 of 6 | 3 of 3 |
| One byte | 53 | 205 | 6 of 6 | 3 of 3 |
| A ClientHello | 55 | 211 | 4 of 6, some after the flood | 3 of 3 within 0.5 s; before, 1 of 3 |
| The header of a ClientHello of 128 KiB | 96 | 525 | 6 of 6 | 3 of 3 |

All 192 LiveKit joins succeed, the last after 3.5 to 4.7 s.

**Tests.** `test_join_bursts.py` and `test_livekit_join_waits_for_a_full_handshake_queue` fail without the fix. `HandshakeQueueTest` and `LargeRequestsHaveALimitOfTheirOwn` cover the new bounds.

**Cost.** The memory in the table. **Not covered:** a flood above the gateway's rate of TLS handshakes still keeps out some new connections of its own address, and so do more newer connections than the limit during one handshake.
