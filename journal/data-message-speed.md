# What data messages wait for

**Problem.** After the fixes of lost messages, 2,000 tiny ones from `rtc-node` had taken 3.4 to 4.7 s against 2.9 to 3.2 s in 0.6.0, and 300 kB at 5% loss 1.15 s against 0.63 s.

Side by side, neither repeated. The first follows the machine's load, and the second whether a loss comes before the congestion window has opened: 0.6.0 took 0.54 to 1.19 s in seven runs.
But a temporary log of chunks, SACKs and acknowledgements found four waits, and one real regression.

| Traffic | It waited for | Change |
|---|---|---|
| Small messages through relays | The limit of 1,000 frames per second | Those that have waited share a frame. Each counts as 50 bytes, which bounds a gateway's work. |
| Small messages from `rtc-node` at one gateway | The SDK: its loop alone takes 0.8 to 1.8 s. The gateway needs 0.1 to 0.2 s of CPU, and a result at most 15 ms. | None |
| A large message to a LiveKit client | usrsctp's burst of 4 packets and its initial window of 3 | 16 and 10 |
| Bulk data from a LiveKit client, with loss | 3 kB behind the gap, which a small window sends a round trip later or never; and 20 ms after each repair | Gap blocks at once within a message whose beginning is already acknowledged, and no wait after them |
| Bulk data in a call without media (the regression) | A relay without media sleeps for 20 to 30 ms. That made a round trip of 17 ms take 90, and the new congestion window took it for a queue. | A control record of 1,000 bytes or more keeps the relay awake. |

## Results

Measured with the floods of `measure_livekit.py` between two or three `rtc-node` clients. Both versions ran at the same time, three times, at a load of 75 to 85 on 32 cores.
Each row shows one change, apart from the last two: the home link's receiver also gains from the larger burst.

| Seconds, all runs | 0.6.0 | Now |
|---|---|---|
| 2,000 of 10 bytes, from the Python SDK (for 0.6.0, with a library from before this change) | 1.91 to 1.94 | 0.44 to 0.55 |
| The same from `rtc-node`, two sites | 1.91 to 2.18 | 0.90 to 1.88 |
| The same at one gateway | 1.28 to 2.38 | 1.24 to 2.19 |
| 200 of 100 bytes to two, two sites | 0.31 to 0.33 | 0.16 to 0.21 |
| One of 15 kB to a client at a round trip of 80 ms | 0.28 to 0.30 | 0.12 to 0.22 |
| One of 15 kB to two, two sites | 0.08 to 0.09 | 0.09 to 0.13 |
| 1 MB, two sites | 4.15 to 4.17 | 4.17; up to 7.2 before the relay's change |
| 300 kB at 80 ms, the first at 5% loss | 0.62 to 1.19 | 0.55 to 0.65; 1.78 in one of three earlier runs |
| Each of the next four | 5.7 to 7.6 | 4.4 to 5.4 |

At a load of 130 to 170, 1 MB still took 4.2 to 9.8 s in ten runs; 0.6.0 was not measured there. A gateway of 0.6.0 at either end gets or sends single frames, and lost nothing.

## What stands in the way

- 1 MB takes 4.0 s at the limit of 2 Mbit/s, which is half of what a relay allows for control messages.
- At lasting loss, the client's own congestion control is the limit: Reno's formula gives 3.7 s for 300 kB at 5% and 80 ms. The rest is the wait for each message's recipients, which keeps it safe in a move.
- The small regression of one 15 kB message between two sites was not traced.

**Cost.** A loss of one packet within a split message now makes the next gateway rebuild the connection, if this one fails in the next second. Before, that needed 3 kB behind the gap.
A sender can cause up to five times as many small messages per second.
