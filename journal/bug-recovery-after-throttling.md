# B112: video resumed up to 4.7 s after all relays were throttled: open

**Found by** an independent tester, without a script. [Earlier attempts](bug-open-recovery-and-rate-limits.md) did not show it either. All runs have 3 relays, 6 calls of 6 and 18 s of throttling.

| Throttle | Video is complete after |
|---|---|
| Simulated, 3 to 50% of the CPU used, 30 runs | 1 s |
| Simulated, 0.3 to 8 ms of every 50 to 200 ms, 30 runs | 2 s, and 1 s in 29 |
| Simulated, 1%, 6 runs | Up to 6 s. That is the simulator's fault: a round that began under the cap keeps its end time. With that time rescaled, 1 s in 12 of 12. |
| Real processes, stopped for 96 to 99 ms of every 100 ms, on a busy machine | 1 s to over 10 s; release 0.4.0 also had a run of about 5 s |

In the slow real runs that we sampled, the relays' threads still waited 2 to 7 s per second for a CPU, so the overload had not ended. That may have been the tester's cause too.
A run on an idle machine would tell.

**Test.** `scenario.relays.all-throttled` checks the promised 2 s, and passes.

## Reproduced on narrow downlinks

All earlier runs had downlinks of 150 Mbps or more. In the simulator, with caps of 9 to 15% and five videos of 1.5 Mbps per receiver, 6 runs each:

| Downlink of 40% of the members | 99.9% of the video arrives after |
|---|---|
| 15 Mbps | 1 to 3 s |
| 12 Mbps | 3 to 5 s |
| 10 Mbps | 6 s to over 9 s |

Probably the relays' bursts limit those downlinks, whose search then needs that long. That was not traced, and no fix was tried. Whether the tester's links were narrow is unknown.
`scenario.relays.all-throttled.narrow-downlinks` is expected to fail.
