# Drops and addresses on a relay's host

`tests/e2e/test_real_hosts.py` has each case on a veth pair. All nine fail on release 0.2.0 and pass now.

## Drops in the interface queue

Linux reports a send that the queue dropped as a success, so the relay blamed every downlink.

`IP_RECVERR` was rejected without a trial. It misses drops at dequeue and of single segments, and it lets a forged ICMP message
fail the next send. The relay instead reads the counters of its interfaces and root queues over netlink, five times per second
while it has media. Those include other processes' packets.

## What counts as evidence

The socket's drop counter includes wrong checksums, so a stranger could cause a verdict, or hide one for an uplink. Reading the
code showed a third way: a forged, unroutable source makes the relay's reset fail, which counted as a send failure.

Kernel counters now only explain datagrams that authenticated sessions miss. A socket's drops count as overflow only if a
read found its buffer over half full, and only failed sends of sessions count. A flood that really fills the buffer is the
relay's overload, and does mask inbound link loss meanwhile. Drops in the kernel's per-CPU input backlog are not read.

The first version of the checksum test passed on 0.2.0: its datagrams reached worker 0, and the call another worker.

## Batches and a short queue

With a 150 kB queue, 0.2.0 dropped 63 batches in 3 s of keyframes. Pacing would need the interface's rate, which a virtual
machine does not know. A socket is charged for its datagrams until they leave the queue, so a small send buffer gives exact
backpressure at any rate. The buffer starts large, because a small one limits throughput where completions are coalesced. It
falls to 32 kB at the first drop and then halves. The test then sees no further drop.

## The reply address

Passing a local address through every core's interface would have touched the link layer and the directory. A cache in the
socket could be poisoned by a forged source. The local address is instead part of the peer's `SocketAddress`, like a scope id,
so a session keeps the one from its handshake.

## A small receive buffer

The relay warns, and reads at each arrival instead of once per tick. The gain of the latter was not measured.
