# One launcher and one link emulator

**Problem.** `listcast up`, the lab and two benchmarks each built the nodes' command lines, and each waited for readiness in its own way. Three of them initialized any directory node that was not ready, and only `up` first
checked that no disk had data. Three Python proxies had their own models of loss and queues, beside `emulation/`.

| Part | Choice | Rejected |
|---|---|---|
| Processes | `src/launch` has the command lines and the start of a cluster, with the check of `up`. Callers add what is theirs: CPUs, disk faults, reloads. | One class that owns the processes. The lab stops, throttles and snapshots them, and `up` reloads and reaps them, so it would be the union of both. |
| The end-to-end tests | They keep starting nodes from Python, with the commands of the manual. | Driving `src/launch`. They would no longer test `directory init`, `status --wait` and the documented options, and could not start an earlier release. |
| Links | The Python proxies keep their sockets and call `emulation::Link` through ctypes. | A proxy process in C++. Tests change conditions and read counters per path between two statements, which would need a control protocol. |

A shaped Python link now has a token bucket of one MTU instead of a serialization delay, and draws its loss after the queue instead of before.

**Code for earlier releases.** Everything that only talked to nodes before 0.5.0 is gone, with one exception. A client offers a large roster, instead of sending it, only after the peer has answered an offer.
Without that flag, `RosterBurstTest` was late in 4 of 96 seeds instead of 2, so it stays.
