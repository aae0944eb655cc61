# The kernel interface, and the roofline

## Problem

Two thirds of a loaded relay's time is in the kernel. Would another interface be cheaper than one
`sendmsg` per train?

## Measurement

`experiments/udp_send_cost.cc`, on an 8-vCPU AMD EPYC VM. Microseconds of the sender's CPU per train of
1,472-byte datagrams, to 500 plain sockets that other CPUs poll. Median of three runs.

| Datagrams per train | `sendmsg` | Connected socket | `sendmmsg` of 20 | io_uring, 20 per submit |
|---|---|---|---|---|
| 1 | 6.3 | 5.9 | 6.2 | 6.3 |
| 2 | 9.2 | 9.2 | 9.0 | 9.3 |
| 7 | 16.0 | 16.3 | 16.2 | 16.5 |
| 14 | 26.1 | 26.7 | 26.4 | 25.8 |

No interface wins. Entering the kernel is about 2% of a send, and the route lookup about the same.
The relay keeps `sendmsg`, straight from the buffer that it has just encrypted, and `recvmmsg`.

AF_XDP was not built. The benchmarks run on loopback, and on veth the design study measured 4.6 µs per
datagram in copy mode, against 2.3 µs here at seven per train. Receiving through io_uring was not built
either: on the send side it saved nothing.

## Wrong guess

The starting design assumed 0.9 µs per datagram in a train, from a test that drained the sockets on the
sending CPU. With receivers on other CPUs it is 1.4 µs. On loopback the sender runs the receiver's
half of the stack: it splits the train, and allocates socket buffers that another CPU reads and hands back.
The top of the profile is those cache misses: `__udp_enqueue_schedule_skb`, `__copy_skb_header`,
`__skb_defer_free_flush`, `skb_segment`, `__alloc_skb`, `skb_release_data`.

This probably also explains why results move so much, since the host decides which vCPUs share a cache. One
binary used 0.90 cores for 277 participants and, 20 s later, 0.85 for 419. Janus pays for one such buffer
per 6 µs trip, so it varies less.

## Roofline

A participant of the benchmark receives 1,178 packets/s. At a 7.5 ms hold they make about 110 trains and 755
datagrams.

| Cost per participant and second | ms |
|---|---|
| 110 trips at 6.2 µs | 0.68 |
| 755 datagrams at 1.4 µs | 1.06 |
| AES-GCM, both directions (from the profile) | 0.22 |
| Sum, without receiving or any logic | 1.96 |

That is 510 participants on a core that is 100% busy, or about 460 at the 90% that the delay limit allows.
The relay uses 2.0 to 2.9 ms. Its profile is 74% kernel, 9% AES-GCM, 3% `memcpy` and 14% its own code, in
which no function exceeds 1.2%. Even free logic would add only a sixth. On a real network the receiver's
half runs on another machine, which `--receiver-gro` approximates: 25% less CPU.
