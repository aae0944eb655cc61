# B112: video resumed up to 4.7 s after all relays were throttled: not reproduced

**Found by** an independent tester, without a script. [Earlier attempts](bug-open-recovery-and-rate-limits.md) did not show it either. All runs have 3 relays, 6 calls of 6 and 18 s of throttling.

| Throttle | Video is complete after |
|---|---|
| Simulated, 3 to 50% of the CPU used, 30 runs | 1 s |
| Simulated, 0.3 to 8 ms of every 50 to 200 ms, 30 runs | 2 s, and 1 s in 29 |
| Simulated, 1%, 6 runs | Up to 6 s. That is the simulator's fault: a round that began under the cap keeps its end time. With that time rescaled, 1 s in 12 of 12. |
| Real processes, stopped for 96 to 99 ms of every 100 ms, on a busy machine | 1 s to over 10 s; release 0.4.0 also had a run of about 5 s |

In the slow real runs that we sampled, the relays' threads still waited 2 to 7 s per second for a CPU, so the overload had not ended. That may have been the tester's cause too.
A run on an idle machine would tell.

**Test.** `scenario.relays.all-throttled` checks the promised 2 s, and passes. No run fails repeatably, so no test is expected to fail.
