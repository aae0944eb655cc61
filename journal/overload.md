# Where the queue stands under overload

## Problem

At twice its capacity a relay lost no audio, but delivered it up to 530 ms late. The shedder had grown three entry
rules ([batching.md](batching.md#overload)), and each fix moved the fault. All figures are measured with
`listcast-bench trial`, on one core.

## First attempt: a better controller

I took it for a control problem, and replaced the rules with one proportional-integral controller on the sockets'
true queue delay, from `SIOCGSTAMPNS`. At 745 to 800 participants audio's p99 was 367, 62, 431 and 417 ms: no better.

A trace of the controller showed why. It has to tolerate a wave of keyframes, so the backlog grows for 500 ms first.
That backlog stood in the socket, where it also delayed the clients' feedback frames. Above 120 ms the clients took it
for congestion of their own uplinks and paused their video. The relay went idle, the controller let go, and all
senders returned together at their next keyframe.

## Decision

Reading and decrypting is a small part of a packet's cost, so the worker always empties its sockets. It forwards audio and
control at once, and at most 2,000 copies of video per round. Further video waits in `VideoQueue`, and the same
controller acts on that queue's delay. The kernel timestamps were no longer needed, and were removed.

| Load, alternating runs | Measure | Queue in the socket | Queue in the worker |
|---|---|---|---|
| 800 participants | Audio p99, ms | 61, 159, 323 | 31, 27, 30 |
| | Packets lost, all of them video | 59, 63, 56% | 44, 47, 51% |
| | Resident MiB | 26 | 72, 70, 45 |
| 300 participants, simultaneous keyframes | Audio p99, ms | 132, 70 | 22, 15 |
| | p99 of all packets, ms | 137, 86 | 195, 110 |

The price is in the last rows. Audio keeps causing sends during a burst, so the burst's video takes 30 to 40% longer. The
memory that the queue needs is now the process's and not the kernel's; it is bounded at 32,768 packets per worker.

A target delay of 15 ms shed up to 12% at 460 participants, a load that the relay can carry whole at about 20 ms because
its trains get longer. The target is 25 ms.

## Windup under a CPU quota

The independent check gave a relay half a core, which was enough for nearly all its load. Its shedding still rose from
7,000 to 52,000 packets per second over 12 s. A quota stops the process for 50 ms in every 100 ms, however little it
does, and the controller integrated the longest delay of each window. It now takes the shortest, and ignores a
delay above the target until it has stood for 100 ms. With that last rule, the same scenario's worst gap was 265 ms instead
of 13.9 s. The cost is a longer queue in real overload: audio's p99 at 800 participants is 35 ms instead of 30.
