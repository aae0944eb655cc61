# Batching: trains, cutting, hold time and wakeups

## Problem

A trip through the kernel costs 6.2 µs and a further datagram in it 1.4 µs (`kernel-interface.md`). One
send per packet stops near 130 participants per core. UDP GSO sends many datagrams per trip, but only of
equal size.

## Each change by itself

Relay cores at 200 participants (`listcast-bench trial --calls 40`) on an 8-vCPU VM. Each row changes one
thing from the default. Three alternating runs; runs of one row differ by up to 12%.

| Variant | Cores (median) | p99 ms | Datagrams per packet |
|---|---|---|---|
| Default | 0.54 | 8.2 to 8.8 | 0.64 |
| No GSO, records still packed | 0.99, saturated | 33 to 54 | 0.61 |
| Whole records with padding, instead of cutting | 0.74 | 8.6 to 9.6 | 0.85 |
| Wake for every datagram, instead of once per tick | 0.71 | 6.7 to 9.3 | 0.65 |
| Hold 4 ms | 0.60 | 4.6 to 5.4 | 0.67 |
| Hold 2 ms | 0.73 | 2.7 to 3.8 | 0.71 |
| No GRO on the relay's sockets | 0.57 | 8.2 to 9.5 | 0.64 |
| Senders' trains arrive datagram by datagram | 0.55 | 8.2 to 8.9 | 0.64 |
| Telemetry off | 0.54 | 8.2 to 8.8 | 0.64 |
| Receivers use GRO | 0.40 | 7.7 to 8.6 | 0.64 |

Five alternating runs each:

| Change | Before | After | Kept |
|---|---|---|---|
| Reassemble fragments in pooled buffers, not per session (277 participants) | 0.83 | 0.78 | Yes |
| Prefetch keys and payloads (277 participants) | 0.78 | 0.79 | Yes, although the gain is below the noise |
| LTO of the data path | 0.52 | 0.52 | No |
| PGO of the data path | 0.52 | 0.54 | No |

## Cutting against padding

Cutting records across datagrams fills every datagram, needs no padding and always makes one train. It is
27% cheaper, and it uses fewer bytes (1.031 of payload plus IP and UDP headers, against 1.039). But a
lost datagram then damages about two records instead of one, so a 3% link would deliver about 94% (computed).
The relay does both: it cuts while the peer has reported no loss for 10 s. A unit test shows that a lossy
link then loses exactly one record per datagram. The price is that a relay whose clients are all lossy
needs 37% more CPU. With whole records, the 7% padding limit splits trains at every short datagram.

## Hold policy

- **Fixed** would add 7.5 ms to an idle relay. Rejected.
- **By load** is the default: no hold below 55,000 copies per second (0.22 ms at p99 with 42 participants),
  the full hold from 75,000. The ramp is steep on purpose. Unbatched, 64 participants would cost about
  0.36 cores (extrapolated), and batched they cost 0.23.
- **Flush at the end of a frame** was not built. A receiver gets 154 frames per second, and ends of frames
  would only add trips to the 110 that the deadline allows.
- **A shorter hold for audio** was not built. Audio arrives every 4 ms, so it would set the hold of the
  whole train. The 4 ms row is its cost: 11%.
- 8 ms gave a p99 of 9.6 to 10.2 ms on the reference traffic, so the default is 7.5.

A train to a home link is 7 datagrams on average, about 10 kB, which is 0.5 ms at 150 Mbit/s. A client with a
slow downlink asks the relay to pace it.

## The tail

The first comparison gave only 200 participants against Janus's 100: trials failed on p99 at 63% CPU. A
packet that was read late still got its whole hold, so each stall counted twice, and the relay ran on
CPU 0, which takes the interrupts. Holding a late packet less and moving off CPU 0, together with
client changes of the same hour, took p99 at 377 participants from 19-22 ms to 10-13 ms. They were not
measured separately.

A shorter hold does not buy capacity. At 390 participants, seven trials each: 7.5 ms passed seven at 0.91 cores, 6 ms
five at 0.98, and 4.5 ms seven at 0.97.

The hold leaves 2.5 ms of the 10 ms for stalls, and Janus has all 10. That is why the search, which needs three
passes in a row, ends well below the best single trial.

## Four workers

Four cores carried 767 participants, 2.5 times one core, while using only 2.4 cores. A call's cost grows with the
square of its size, and 150 calls hash unevenly onto four workers, so one saturates first. More workers than
cores, assigned by load, would even that out, at the price of thinner relay links. Not built.

## Overload

At twice its capacity the relay lost no audio, and memory stayed at 24 MiB, but audio's p99 was 250 to
310 ms: the shedder raised its level only while the backlog stood above 50 ms, so it oscillated around
a large queue. Once overload is established it now reacts to 25 ms. In two alternating pairs at 745
participants, audio's p99 fell from 343 and 110 ms to 17 ms both times, and more video got through.

That made a false entry expensive. The keyframes that every sender emits at the start of media or after a failover
stood for over 100 ms, and `reference.json` then failed its false-blame check in two of five runs. The cause was
seen in a third run on a busy machine, where both Frankfurt relays shed half a second after media began. Entry now
needs 500 ms, and five of five runs pass.

With the slow entry the oscillation came back: audio's p99 was 271, 270 and 301 ms. Remembering an overload for 3 s
gave 56, 534 and 85 ms in alternating runs, and 8 to 16 points less total loss. The 534 ms run is not explained.
