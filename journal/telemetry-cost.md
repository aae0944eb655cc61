# Keeping telemetry under 3% of relay CPU and 1% of bytes

All runs: `scenarios/attribution/cost.json`, 397 participants on three relays, 8-core VMs.

## Method

Paired runs with and without `--no-telemetry` are too noisy for a 3% limit: the same pair varies by
about 7% (standard deviation). `perf record -e cpu-clock` on the relays resolves it, because the
cost is in a few symbols; the inlined counting shows as growth of `forward_media`. A profile does not
show the cache lines that telemetry evicts, so both methods are reported. Bytes are the loopback
interface's total for one seed, monitor polls included.

## The stream table

| Table | Profile: per-packet counting | Probes and sampling | HTTP | Paired runs, CPU on / off |
|---|---|---|---|---|
| Fixed, 32,768 entries of 128 bytes per worker, pages touched on first use | 1.9% (one run) | 0.3% | 0.2% | 0.99 to 1.11, median 1.03 (5 pairs) |
| `absl::flat_hash_map`, capped at 20,000 entries | 1.0 to 1.3% (three runs) | 0.3% | 0.2% | 0.87 to 1.12, median 1.01 (12 pairs) |

The wrong guess was that one lookup per packet costs a few nanoseconds whatever the layout. A few
hundred streams hashed into 4 MiB per worker put each on a page of its own, and the kernel's send
path evicts caches between two packets of a stream. The dense map still takes roughly 130 ns per
packet (derived from the profile), so what remains is probably cache misses. It is also less code.
It allocates when it grows, which a fixed table did not.

Counting per client was never built: a relay has one lookup per packet, and counts branches to
neighbors inside that entry. Downlinks are judged by their datagram counters.

## Probes

One probe per second for video and one per 2 s for audio cost under 0.04% of bytes on the reference
traffic and 0.15 to 0.21% on audio-only calls, far below the estimate of 0.1% and 0.75%. Probes share
datagrams with media, and most copies of a packet are downlink copies, which carry no probe.

## When every flow is lossy

With 2% loss on every home link, each relay holds hundreds of verdicts and degraded flows. Workers
only copy them; JSON is written on the HTTP threads, which rose from 0.2% to 1.4% of relay CPU.
Loss beyond the configured rate stayed under 0.04%, with telemetry on or off.

The monitor was the real problem: 0.36 cores for 2,000 verdicts, polled four times a second by the
lab. At 400,000 home links that extrapolates to far more than a machine. A monitor now reads only
each relay's worst home links, about 20,000 for the fleet, but always every relay and link verdict.
