# The health of a path as a state machine

`Liveness` kept a path's health in five flags and its probe in two more. Of the 32 combinations of the five, most meant nothing or the same as another.

| Option | Verdict |
|---|---|
| One enumeration: connecting, healthy, suspect, failed | The two directions recover separately, and the feedback flags report only the inbound one. A flat list needs ten states. |
| **Two small enumerations in `PathHealth`, with events as its only inputs and `HealthState` as its one output** | Chosen. `Liveness` keeps the timers. |
| Also merge `RelayPath` and `SlowRelayDetector` into it | They compare a relay with the client's other paths, which one session cannot see. `RelayPath` already derives its `Reachability` from `HealthState` in `classify_path`. Its remaining flags are inputs (listed, backlogged) and the detector's verdict. |

No transition changed. The traces of simulator seeds 1 to 120 are identical before and after, so the comparison of failure rates over 100,000 seeds was not run.
