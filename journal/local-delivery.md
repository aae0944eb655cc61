# Local delivery and cursors

**Problem.** Two browsers on one gateway thread exchanged each packet through a relay, and each receiver copied and parsed it several times. The goal is 5.5 µs per
delivered packet, of which the output takes about 4. That leaves about 1 µs for everything between a source's packet and a local receiver's output.

**Method.** `listcast-bench trial --forwarder gateway-and-relay`, calls of six, CPU time per delivered packet, measured on a shared Xeon VM with a load average of 50 to 125.
Other changes landed between the steps, so compare only within a row.

| Step | Browsers | Before, µs | After, µs |
|---|---|---|---|
| Packets by reference, flat lookups (one run, with the sans-I/O core) | 24 | 20.0, 21.2 | 20.3 |
| Local delivery, with those (alternated) | 24 | 21.2, 20.0 | 13.8, 13.7 |
| Cursors (alternated) | 72 | 6.37, 6.33, 6.25 | 5.86, 5.82, 6.28 |

Local delivery took the relay from 0.09 to 0.001 cores, and memory from 601 to 347 KiB per browser. In a profile, the client core and the gateway's member code fell from
18 to 20% of the gateway's time to 10.6% with cursors, which is 0.65 µs per delivered packet.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The stored packet | A new type with a cached parse; the link's `Payload` | `Payload`. The sender's one copy is what every receiver and retransmission refers to. A cache of one entry per thread parses it once, because its receivers get it consecutively. |
| Store once | A `TrackBuffer` per call with a receiver mask; references in each receiver's reorder buffer | References. They store the bytes once too, and skip notices, layers and repairs stay per receiver. |
| Control messages | Through the relay; local | Local, so that a call on one gateway needs no network. They wait for the receiver's timer, since their handlers answer a member that is still sending. |
| Who is local | A flag that all members share; each member's own knowledge | The newest core of that member on the transport, unless the sender has heard of a later epoch. It needs no state, and a stale core is marked as superseded. |
| A copy of control messages for a stale core | | No. It would acknowledge states that its successor has missed. |
| History for local receivers | Keep 800 ms; none | None, since nothing is lost. It saves 150 KB per sender of 1.5 Mbit/s (computed). |
| Repair requests and keyframe throttles | One per call and track; one per receiver | Per receiver, as before. The sender already resends to everybody at the second request, and asks for one keyframe in 300 ms. A shared one was not measured. |
| Idle relay sessions | Make them dormant | Unchanged: they cost 0.003 relay cores for 72 browsers. |

## Cursors

After local delivery, a packet still touched about 35 cache lines per receiver: the peer, the track's receiver, the event queue and the delivery filter. A `TrackCursor` of 32 bytes
replaces them while a track is steady. The delivery filter opens it, by passing the track's newest packet. Everything that reads or changes the bypassed state closes it first:
a roster, a filter, a control message, a leave, a packet out of order, and the update twice per second. Over 80% of packets take it in a test with 50 packets per second and track. Relayed
packets use it too. An SDK client has no `PacketSink`, and so opens none.

The alternative was to pack the hot fields of the existing classes, for an estimated half of the gain. It was not built.

## What went wrong

- Removing the copies gained nothing measurable by itself. Cache misses cost the time, not the copies.
- The relay had policed each browser's rate. `UplinkLimiter` now does so at the gateway.
- Traces had only relays' probes. The gateway now lists its browsers' streams. A fault on a gateway's relay link is not exercised by a call that stays on that gateway.
- In a backlog, `RankScheduler`'s tree node per packet and its allocations took over 20% of a profile, so a stall prolonged itself. It now has one node per rank. That change's own gain was not measured.
- Prefetching the oldest packet of a sender's history left `Payload::allocate` and `expire_entries` at 3% of a `gateway-per-member` profile, and was removed.
- The same workload looked unchanged in one comparison, because `--relay-program` replaces only the relay.
