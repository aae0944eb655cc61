# Heartbeats only with news

A muted browser cost 51 packets per second, of which 20 were the gateway's heartbeats on the WebSocket and their TCP acknowledgements. They tell a stopped gateway from random loss,
report a cut uplink, and carry the gateway's health.

| Option | Verdict |
|---|---|
| A longer interval for everyone | Pages of release 0.5.0 would fail over after 375 ms of random loss, and not 750 |
| Frequent heartbeats whenever the browser has been silent for 100 ms | A muted browser is that silent most of the time |
| **The page asks for quiet ones, and withdraws that at its first doubt. The gateway also reports the end of a flow of datagrams, and a change of its health.** | Chosen |
| The same for the standby's keepalives, which are 10 more packets | Not built: the page would have to wait a round trip for the standby's answer, and a machine's loss has no time to spare |

| | Before | After |
|---|---|---|
| Heartbeats per idle browser and second, measured | 10 | 2.0 to 2.5 |
| Gateway CPU per idle browser, `listcast-bench idle`, three concurrent pairs on a busy machine, ms/s | 1.17, 1.25, 1.24 | 1.10, 1.14, 1.16 |
| Worst gap of 139 simulated seeds with gateway faults: median, maximum | 559, 918 ms | 545, 868 ms |

**A first version reported a flow's end only after 100 ms of silence.** In a cut of both UDP and TCP, the heartbeats then stalled up to 100 ms later, and the page sometimes took it for a cut of UDP alone and opened
a new standby: 3 of 13 runs in Chromium on a busy machine, against 0 of 15 before. With a report from 33 ms on it was 1 of 18.

The profile had suggested 20% of the CPU time, and the gain is 7%. The rest is flat: receiving takes 18% of a media thread, and no function of ours over 3%. Each tick finds its state cold.
