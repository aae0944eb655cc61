# How many threads a relay runs

## Problem

With one worker per relay, `reference.json` failed. Each Frankfurt relay carries about 280
participants, which saturated its core (delivery 0.96 to 0.99 in three runs on a quiet machine), and
after the kill one relay has to carry both shares (delivery 0.50 on a busy one). The default has to
use several cores. But the main number is participants per core used, so spare threads must be free.

## Options

Measured on one 8-core VM, with half of the reference workload on one relay per site, two runs each.
The two blocks ran minutes apart on a shared host, so compare only within a block.

| Option | Participants per core |
|---|---|
| One worker | 295, 292 |
| Two workers, one thread each | 257, 256 |
| Four workers, one thread each | 241, 243 |
| One worker (second block) | 336, 372 |
| Four workers, threads added on demand | 325, 391 |

I had estimated 8% for four threads, from their wakeups, and hoped that a quarter of the working set
per core would win some of it back. It was 18%. A thread that sleeps most of each millisecond starts
every tick on a cold core.

Not built: one worker that hands finished trains to sender threads. It needs no extra ports and keeps
relay links thick, but sending is only about half of the work, so it stops near 1.7 times one core.
The failover in the reference workload needs two.

## Decision

Four workers by default. One thread runs all of them; the count doubles when a thread was busy for 95%
of 40 ms, and halves when the load would fit in 70% of the remaining threads. Workers move between
threads under their own lock, which is uncontended otherwise. The difference from one worker is within
the noise above, although each relay link carries a quarter of the traffic.

The hold time follows the load of the whole relay. By each worker's own load, four workers would not
start to batch until four times the traffic.

## Load shedding

The first rule shed video when the sockets had not been empty for 5 ms throughout 50 ms. It fired at
87% utilization, in the wave of keyframes at the start of a run, and whenever the host stalled: 5,000 to
24,000 packets lost on healthy relays. The rule is now 50 ms throughout 500 ms (`batching.md`), or a receive buffer that
is half full. Delay above the 10 ms limit for a moment is better than loss.

## Sharing workers between threads

Four cores carried only 2.5 times one. A call's cost grows with the square of its size, so 150 calls hash unevenly onto
four workers, and at capacity the relay used just 2.4 of its cores. With one worker per thread nothing can move.

I first planned to measure each worker and repack them periodically. Letting a thread with spare time run any worker that
is overdue in the current tick needs no measurement, and also covers a stalled thread. The thread count now changes by one.

| Measured on one machine, one search each | Participants | Cores used |
|---|---|---|
| One core | 308 | 0.78 |
| Four cores, 4 workers | 757 | 2.4 |
| Four cores, 16 workers | 1,164 | 3.5 |

At 1,100 participants and 16 workers, alternated with 0.1.0, the p99 was 8.6, 8.3 and 9.1 ms against 10.0, 22.9 and 9.3. That
includes the [prefetching](cache-misses.md). The default stays at four, because each worker adds ports, keepalives and
thinner relay links: four already cost 2 to 4% more than two.
