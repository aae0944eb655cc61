# Shared instants for the sessions' periodic tasks

**Problem.** A browser caused 860 allocations per second, most of them in tasks that run 1 to 20 times per second: ticks, quality reports, records and feedback. Each session had its own phase, so on a light thread such a task mostly ran alone, with its code out of the cache. The HTTP thread woke 89 times per second for 21 browsers, and took 3.3% of the gateway's time.

**Method.** Four gateways with 18 browsers each ran at once on one CPU of a busy EPYC (family 26). The figures are medians of four or eight such runs, relative to one variant; two copies of a program gave 1.002.

| On one phase | CPU time |
|---|---|
| The ticks of 100 ms | 0.983 |
| And the quality reports and records of each second | 0.979, 0.965, 0.968 |
| And the client's updates of 500 ms (not kept) | 0.972, 0.973 |
| And RTCP (kept for the transport-wide feedback) | 0.960 |
| As built, against the previous commit | 0.98 |

## Decision

`TickPhase` gives 32 consecutive sessions the same ticks, and 8 the same second. One phase for all would stall a thread with 1,000 muted browsers for tens of milliseconds (computed). Many sessions thus fill all phases evenly, which chance did before. Each thread starts at another phase, because gateways that share processors otherwise all work at once.

- A task reaches its phase only through shorter intervals, so no heartbeat is late. A quality report still covers at least 0.8 s.
- Phases are assigned with the measured load. A simulated gateway has none, so **the simulator runs neither phases nor [long rounds](gateway-long-rounds.md)**; unit and end-to-end tests do.
