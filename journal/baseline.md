# Baseline

Commit `d379baedcaca`, tagged `baseline`. It is the first commit on which both `make demo` and
`reference.json` were run and passed.

**Main number: 268 participants per relay core** (268, 260 and 270 in three runs), with delivery 1.0 and
an added delay of 8.9 ms at p99. Measured on a 32-vCPU AMD EPYC VM that ran nothing else, with
`listcast-lab run` on `reference.json` without its fault and its attribution check.

The baseline already batches, since the wire format was designed for it. An earlier commit, `abcce38`,
carried real calls but failed the reference workload in three of three runs (delivery 0.960 to 0.991, p99
17 to 23 ms): its relays had one worker. See `relay-threads.md`.

## WebRTC baseline

Commit `b4eee4226ebb`, on a 32-vCPU AMD EPYC VM that ran nothing else. Calls of six, [constant frames](bug-benchmark-constant-frames.md), packets 1 ms apart.
`a628e5314b8b` has the same instruments and the gateway from before its overload fixes. Three runs of each, in turn.

| Measure | `listcast-bench` arguments | `b4eee4226ebb` | `a628e5314b8b` |
|---|---|---|---|
| Browsers on one core, gateway and relay together | `search --forwarder gateway-and-relay --duration 2` | **33, 29**, one search unfinished | |
| µs per delivered packet at that load | | 18.5, 21.0 | |
| The same with 24 browsers | `trial --forwarder gateway-and-relay --participants 24 --duration 3` | 25.4, 26.1, one lost | 25.1, 26.3, 26.5 |
| Browsers per gateway core, one per call and gateway | `search --forwarder gateway-per-member --duration 2` | **13.7**, two searches unfinished | |
| µs per delivered packet with 15 per gateway | `trial --forwarder gateway-per-member --participants 90 --duration 3` | 19.5, 21.1, 21.1 | 21.1, 21.1, 21.8 |
| CPU time of a join, its standby and its leave | `joins` | **10.4, 10.6, 9.3 ms** | 21.3, 21.6, 24.2 ms |
| Memory per browser, 24 on one gateway | As above | **601, 601, 601 KiB** | 737, 731, 734 KiB |
| Memory per browser, 15 per gateway | As above | 747, 746, 746 KiB | 971, 979, 974 KiB |

The overload fixes cost no measurable CPU time per packet. The unfinished searches reached a timeout of 110 s, and the lost figure was cut from the
captured output. Both capacities are limited by the delay of 10 ms, not by CPU time: with one browser per call and gateway, the gateways
use about a third of a core each, and 15 browsers per gateway passed in one of three trials. Compare µs per packet, at equal loads.

`reference-webrtc.json` **did not fit 32 cores**: all three runs were invalid, since the lab's proxy was 2.3, 4.0 and 2.1 ms late at p99
(the limit is 2 ms; the load generator was late in two). Each of the 19 gateways has a CPU of its own, which leaves 13 for everything else.
Their figures: added delay 15 to 17 ms at p99, first media 0.7 s, a gap of 0.24 to 0.34 s after the relay's failure, and **1.59 to 1.66 s
after the gateway's, against a limit of 1 s**. One run missed the delivery checks before the faults (0.967 for the first percentile of flows).

**`participants_per_server_core` is 36.0** (414 on 11.5 cores, 9.9 of them the gateways'), from a valid run of the scenario's first 21 s without its faults.
A second such run gave 35.3 and was invalid (2.3 ms late). In a third, `listcast-lab` aborted on an out-of-range vector index while the
participants joined. There was no backtrace. The lab indexed its gateway loads without a check when a packet reached a participant that had no
active gateway. That is corrected, but not confirmed as the cause.
