# One gateway on all cores

**Problem.** A gateway used one core. A machine of 32 needed 32 gateways, each with its ports, its entry in the cluster file and its share of every browser's list.

**Design.** Each thread has a `GatewayCore`, a socket of the shared port and a handshake worker. Threads share only the call placement, the routes, the connection counts and the drain's pacer.

| Question | Choice | Rejected |
|---|---|---|
| Which thread gets a call? | The lowest sum of the measured load and an estimate by call sizes | A hash is uneven with 20 calls per thread. The measured load alone sends a burst of calls to one thread. |
| Our own protocol names the call only in its first message | A session on any thread handles the silent WebSocket, and is replaced at that message | A timer on the HTTP thread would repeat the timeout and the drain logic. |
| How does a datagram reach its thread? | An eBPF map by source address, and a queue without it | A port per thread needs a port range. Classic BPF needs no privilege, but has no maps: 4,096 instructions hold too few routes, and each join would load a new program. |
| The limit on connections | A table per thread with shared atomic counts | One table under a mutex: a standby can resume with the record of another call, and would then replace a session of another thread. |
| Handshakes | A worker per thread | One worker would be the limit when a large gateway's browsers all need new standbys. |

The eBPF program has 36 instructions, assembled in `io/source_steering.cc`, so the build needs no BPF compiler.

**Steering against the queue.** Two threads, 96 browsers, three alternated runs on a busy Xeon, whose load generator was late in all of them:

| | µs per delivered packet | p99, ms |
|---|---|---|
| eBPF | 6.9, 6.3, 6.7 | 6.8, 6.3, 6.0 |
| The queue | 6.6, 6.5, 7.9 | 8.0, 7.3, 70 |

The queue costs about a millisecond, and hardly any CPU time. The last run shows its weakness: a thread that loses its CPU delays everybody. That did not justify giving `CAP_BPF` to a process
that faces the internet by default, so the systemd unit leaves it to the operator.

**What went wrong.**

- A drain pacer per thread, with a share of the rate, sent a first burst of one notice per thread instead of 10 in all. The threads now share one.
- Reloads moved from the media thread to the main thread, so a reload that hung on a disk left the gateway ready. Readiness now covers both. Telemetry had moved there too, where a blocked netlink request delayed SIGTERM.

ThreadSanitizer reported nothing in the gateway's and LiveKit's end-to-end tests, nor in a benchmark trial on four threads.

**Limits.** A call never moves, so a thread can be full while others have room. One HTTP thread serves all WebSockets. It takes 3 to 4% of the time that the media threads take, so
it would saturate near 30 busy cores (extrapolated).

**On 8 cores**, one gateway passed with 720 browsers and failed with 864, at the CPU time per packet of 8 separate gateways
([one trial per load](gateway-output-path.md#against-the-webrtc-baseline)).
