# Deadline scheduling, and work per run of packets

All figures are measured with `listcast-bench trial` on one core, alternating with release 0.2.0. The machine's other
cores were compiling, so the same load cost 30% more a few minutes later. Compare only within a table.

## Work per run of packets

A frame arrives as five to forty packets with one receiver list. The relay now groups up to eight of them into a
`PacketRun`, and looks up routes, attachments and stream counters once per run.

| 245 participants, two runs, link protocol 1 | Cores | p99, ms |
|---|---|---|
| 0.2.0 | 0.506, 0.494 | 8.1, 8.7 |
| Runs, with the new checks for denied senders, class limits and weights | 0.484, 0.470 | 7.9, 8.5 |

The gain is 4.6%. A later profile has 2.8% in the five largest functions of `src/relay` and `src/wire`, so little is left there.

## Deadlines

The hold began at 55,000 copies per second, which was a third of a core on one machine. It now begins at a measured
utilization of 25% and ends at 10%. Both versions hold nothing at 37 participants, and hold at 73.

A packet's deadline was a fixed part of a tick before its budget ended, so late rounds added to the delay. The margin now
follows the measured spacing of the rounds, such that 1% of the deadlines are missed.

| Participants, 7.5 ms budget | 0.2.0: cores | p99, ms | Measured margin: cores | p99, ms |
|---|---|---|---|---|
| 73 | 0.163 | 7.9 | 0.188 | 5.6 |
| 245 | 0.483, 0.493 | 7.9, 7.9 | 0.575, 0.520 | 6.3, 6.8 |
| 473 | 0.948, 0.875 | 17.6, 8.4 | 0.997, 0.999 | 8.4, 9.2 |

By itself this trades about 10% of CPU for delay, and keeps the 10 ms limit on a full core. In these runs the driver still
gave every packet the worst-case wait in the socket, so the mean hold was 1.5 ms shorter than before.

## With kernel arrival times

Link protocol 2, Zen 5, one 3 s trial per cell, beside compilers. Cells are cores and p99 in ms.

| Participants | Budget 7.5 ms | 8.5 ms | 9.2 ms |
|---|---|---|---|
| 308 | 0.70, 8.1 | 0.62, 9.0 | 0.64, 9.8 |
| 345 | 0.79, 7.7 | 0.81, 8.6 | 0.81, 9.3 |

The p99 follows the budget, and the gain in CPU is within the noise. With 8.5 ms the reference workload had 9.7 ms at p99, so
the default is 8 ms.

- Five of seven trials at 389 to 437 participants had a p99 of 25 to 36 ms, one at 63% utilization. One wait of 25 ms started
  the overload hold of 20 ms for a whole period of 400 ms. It now ends when the queue has drained.
- Limiting the margin to a third of the budget missed 7% of the deadlines with late rounds (simulated), and was reverted.
- Protocol 2 cost 20% more than 0.2.0 at 245 participants (0.63 and 0.70 cores against 0.53 and 0.56), before the link's
  queues were made cheaper.

`make bench-peer` then gave 267 participants against 108 for Janus, 2.5 times. At 267, three trials used 0.61 to 0.89 cores, so
the host's slow phases saturate the core, and no schedule helps there. The profile bounds the rest: `sendmsg` is 63% (the
receivers' half of loopback 43%), `recvmmsg` 4%, the cipher 7%, copies 4% and Listcast's code 20%. Four times Janus needs 38% less
CPU per participant, which is more than everything outside the kernel.

Participants per core on `reference.json`, alternating, seeds 1 to 3:

| Version | It | 0.2.0 in the same run |
|---|---|---|
| `7d991df`: 8.5 ms budget, threads split at 75% | 146 (invalid: the host stalled), 284, 269 | 266, 280, 302 |
| `6b726cf`: 8 ms budget, threads split at 85% | 262, 277, 277 | 288, 304, 292 |

`reference-lossy.json` gave 266 on seed 3. One core with 245 participants used 0.67, 0.68 and 0.74 cores, against 0.68, 0.61 and
0.68. The largest added delay rose from 33 ms to between 121 and 206 ms, for a reason that was not found.
