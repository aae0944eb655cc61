# A gateway's host drops were blamed on its links

The first [run at full size](where-the-time-goes.md) counted 316 false blames, and nobody had traced them. Its summaries and each machine's `/proc/net/dev` were enough.

| Hops with a `loss` verdict and no drop that the lab saw, warmup included | Count | Machines | Their interface's outbound drops | Truth |
|---|---|---|---|---|
| From a gateway to a relay | 339 | 26 of 215 | 403 to 44,653. The median of the other machines was 5. | **The wrong hop**: the gateway's host had dropped them. |
| A relay or a gateway | 95 | All had lost CPU time or saturated their tunnel | 577 to 44,653 | Right. The lab read only the sockets' drop counters. |
| Between relays; from a relay to a gateway; within one machine | 0 | | | |

The first guesses were stalls, moves and the lab's proxy. But each gateway was blamed toward up to 37 relays at once, in one direction, and no proxy had dropped anything.

**Cause.** A relay reports its host's drops in each session's feedback ([B68](bug-send-drops-blame-links.md)), and a gateway did not. The monitor hides a gateway's links only while the gateway has a verdict of its own, and that
needed a browser that misses packets. Muted browsers get none. Its sockets toward the relays were also not told of drops in a tail-drop queue, so those were counted nowhere.

**Fix.** These sockets get the same reporting and confirmations as the browsers' socket, and their sessions a `SendDropLog`. That alone would hide the loss. So the gateway also matches its host's drops to the gaps of each relay session,
in both directions, and blames itself. On several machines, the lab counts the interface's outbound drops for the relays and gateways of that host, and for no link.

**Test.** `test_queue_drops_on_the_way_to_a_relay_are_the_gateways` failed before, with and without reports from the queue. It was not tested for inbound drops.

Seed 348 of `faulty_drains`, which an earlier build had failed, passed at the start of this work, and that build is unknown. 2,500 further seeds had no false blame.
A run of 1,235 browsers on starved CPUs, with 60 pauses of random nodes and a site's loss, blamed no link that had not dropped.

## At full size

The second run had 62 machines whose interface dropped over 400 packets, against 77. 3 links of gateways were blamed instead of 339, and the lab counted 14 false blames instead of 316.

| Hops | Evidence | Cause |
|---|---|---|
| 3 links from one gateway, during the initial joins | 2 of 7 to 59 datagrams each, while its interface dropped. The gateway had no verdict of its own then. | Still the wrong hop. Presumably a thin session's report of the drops came after the gaps had settled. |
| 13 relays and gateways | `interface_send_overflow`, over 20 s after the interface's last drop | The drops were real, and the verdict late. Presumably an idle session shows its gaps only at a later keepalive. For gateways that is new, because they now match their idle relay sessions too. |
| 1 gateway | `queue_overflow` while its machine had 33% steal | Probably right. The lab reads no such counter of a gateway. |

4 links from two relays of one machine were also blamed, for 2 or 3 datagrams each, while its interface dropped. The lab accepts those, because it cannot tell where between two machines a datagram was lost.
