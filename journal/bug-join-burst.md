# K20: a burst of joins on one thread can stall

**Found by** this project's load tests. An independent tester saw one of two runs with 15,000 joins stall, on saturated CPUs.

**Cause.** Inferred: a context runs all due timers before it reads other clients' sockets again, and the directory forgets a handshake after 5 s.

**Tried.** Reading the sockets after every 20 ms of timers passed the test below, but did not help a real burst, and is not kept. On a busy machine, 15,000
joins took 82 s with it and 49 s without; 6,000 joins with callbacks of 4 ms took 55 and 48 s (one run each). All joins were saved in all four runs, so the stall
itself was not reproduced.

**Test.** `HostSafety.JoinCompletesDuringABacklogOfOtherClientsTimers` was expected to fail. It shows the wait, not the stall.

**Fix.** After every 50 ms of timers, only the joining clients read their sockets. That test passes. Seconds until the last join, side by side on a busy machine:

| Burst | Before | After |
|---|---|---|
| 15,000 joins | 34.3, 28.5, 22.0 | 32.0, 27.3, 22.3 |
| 6,000 joins with callbacks of 4 ms | 48.4, 46.4, 41.7 | 47.7, 43.9, 39.3 |

Reading every client's socket was tried again, and was worse than no change in 7 of 7 pairs. A join costs about 1.3 ms of CPU, 46% of it in libsodium. When the thread got only
0.4 cores, 15,000 joins had not finished after 70 s before the fix, which is probably the tester's stall. The fix does not add CPU time to such a thread.
