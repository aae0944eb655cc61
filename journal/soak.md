# The soak test

## Problem

Thirty minutes under churn and random faults should leave every node's memory, disk and descriptor
counts flat. Restarts hide leaks, and a load that drifts looks like one.

## Design

`tools/soak.py` generates a scenario from a seed, runs it with the lab, and reads `/proc` every 5 s.

- No process of site `a` is ever killed. It is still paused, cut off and overloaded.
- Leaves are requested 1.4 times as often as joins. With equal rates the number of calls is a random
  walk, whose standard deviation after 30 minutes (38 calls) exceeds the 33 calls that a run starts with.
- The last third's median may exceed the middle third's by 10% plus 1 MiB, or by two descriptors.

## Results

Measured on an 8-vCPU AMD EPYC virtual machine; the two runs overlapped for 19 minutes. Each had about
7,400 joins, as many leaves, 5,800 filter changes and 140 faults. Both were valid, no node crashed, no safety
check failed, and 99.3% of the packets arrived. Medians are by third of the run, in MiB.

| Never restarted | Seed 1 | Seed 2 |
|---|---|---|
| Relay memory (one of two) | 20.1, 20.7, 21.1 | 19.1, 20.2, 20.7 |
| Directory memory | 25.9, 29.0, 29.6 | 26.5, 29.1, 29.8 |
| Directory disk | 15.8, 15.8, 15.9 | 15.8, 15.8, 15.8 |
| Monitor memory | 22.6, 23.2, 24.0 | 23.2, 24.0, 24.3 |
| Monitor disk | 6.1, 9.9, **13.6** | 6.1, 6.6, 6.6 |
| Descriptors of relay, directory, monitor | 19, 12, 10 throughout | The same |

**The tool exited with 1 both times.**

- Seed 1 flagged the monitor's disk. Its history grows by design, here at 0.4 MiB per minute, up to
  1 GiB. The tool now passes `--retention-mib 2`, and seed 2 shows that the limit holds.
- Seed 2 flagged the disk of a directory node that had 34 processes: 3.4, 4.7 and 6.3 MiB. Its files are a
  sawtooth, because SQLite's write-ahead log grows to 16 MiB and a restart resets it. They never exceeded
  the 15.9 MiB of the node that kept running. Medians of a restarted node measure its uptime, so this is a
  false alarm.

Comparing maxima instead of medians would have hidden 16 MiB of growth in a restarted node. The tool now measures
the log apart: it has a fixed limit, and the other files keep the growth check, whose 10% no longer includes the log.
Seed 2 also shows 6.6 MiB for a limit of 2, because the monitor's limit left out its 4 MiB log and was applied every
30 s. It now covers both files and is checked before every write.

## Is the remaining slope a leak?

Relays still gained about 0.2 to 0.4 MiB per 5 minutes at the end, and the directory 0.4. The first guess was
a leak of about 300 bytes per join. A run without faults at 15 times the join rate ruled that out:

| | Joins | Relay | Directory |
|---|---|---|---|
| Seed 1, after 30 minutes | 7,500 | 21.3 MiB | 30.0 MiB |
| Fast churn, after 7 minutes | 28,000 | 20.7 MiB | 28.6 MiB |

Much of the directory's anonymous memory was in many mappings of about 385 KiB each. That fits the malloc
arenas of its 32 HTTP threads, which the monitor's lookups of varying size fill one by one. It is no leak per
request: 20,000 identical lookups added 4 KiB after the first 300. The relays' slope fits their bounded logs
of ended verdicts and failovers, which fill slowly at this load. Neither cause was confirmed with a heap
profile, and no run has lasted longer than 30 minutes.

## Browser churn

A report (U6) said that directory nodes grew without a plateau over 10 minutes of churn, and that the monitor's CPU rose from 2 to 15%. A run of 22 minutes
with 19 browser joins per second (one directory node, two relays, two gateways, a busy machine) gave:

| Minute | 1 | 5 | 10 | 15 | 19 | 22 |
|---|---|---|---|---|---|---|
| Directory node, MB | 32 | 45 | 58 | 66 | 69 | 69 |
| Monitor, MB | 32 | 33 | 35 | 36 | 36 | 37 |
| Monitor, % of a core | 1.0 | 1.1 | 1.1 | 1.1 | 1.2 | 1.4 |
| A gateway, MB | 66 | 92 | 104 | 104 | 104 | 113 |
| A relay, MB | 31 | 31 | 31 | 31 | 31 | 31 |

The directory keeps ended calls until its purge, which runs every 10 minutes, so it levels off after about 20. The gateway's last step coincided with
a rise of the machine's load. The monitor's rise did not occur, and nothing was changed. The report's calls had video, and these had audio only.

A run of 32 minutes at the same rate, with a permanent loss of 8% between the two sites, did show it:

| Minute | 1 | 10 | 20 | 26 | 32 |
|---|---|---|---|---|---|
| Directory node, MiB | 38 | 63 | 70 | 70 | 70 |
| Monitor, MiB | 36 | 56 | 74 | 83 | 91 |
| Monitor, % of a core | 1.2 | 5.9 | 9.5 | 10.1 | 11.0 |
| A gateway, MiB | 48 | 62 | 64 | 68 | 65 |
| A relay, MiB | 33 | 35 | 33 | 33 | 33 |

A verdict that never ends lists every call that has crossed its hop, and each poll parses and stores the whole list. Writing the history took 45% of the monitor's time. The list ends at 8,192 calls, which
should bound the monitor, but this run ended before its memory levelled off. It was [fixed later](monitor-under-overload.md#it-grew-while-a-verdict-lasted).
