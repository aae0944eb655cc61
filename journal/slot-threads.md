# Threads behind one port pair

This replaces the workers of [relay-threads.md](relay-threads.md).

## Problem

Worker *w* of every relay formed an overlay of its own. Calls that hashed to one worker got 20% of their video beside idle
cores, the count was fixed for the life of a cluster, and each worker kept its own links alive. Four cores carried 2.5
times one.

## Options

| Option | Assessment |
|---|---|
| Fixed shards behind one port, with a peer session per shard | Not built. Balance on 8 cores needs about 32 shards, which cuts peer batches 32 ways even when one thread runs them all. |
| A peer session per pair of threads, with advertised slot maps | Not built. It makes threads public again, and still needs a fallback for stale maps. |
| Moving a slot by a new handshake | Not built. It loses a round trip of media. |
| One core per thread, sessions that move, and a mailbox for decrypted peer media | Chosen. It costs one more copy of a peer packet on a relay with several threads, and nothing on one thread. |

A thread without a data session sends through thread 0, so no packet waits for a handshake. Thread 0 sums the sessions'
counters, and all threads share one attribution, so a link has one verdict. UDP GRO can merge datagrams of several slots, of
which the kernel's program sees the first. A core therefore checks each datagram's slot, which also covers the datagrams that
wait in a socket during a move.

## Mistakes

- The processor count was read once. A relay confined to one CPU after its start added threads without gain, and grew by
  690 MB under a flood. The count is now read again under load.
- Loads were smoothed over 400 ms. After a sudden load, two threads stayed saturated for 350 ms beside one at 35%, and shed
  video. Saturation and large drops now apply at once.
- A thread at 90% with three equal slots beside one at 60% could give it none, and did not use an idle processor either.

## Results

Measured with `listcast-bench`, 3 s trials, on a 32-vCPU machine with spinning generators on most other vCPUs.

| Cores | Capacity | Ratio | Participants per core used |
|---|---|---|---|
| 1 | 267 | | 372 to 466 |
| 4 | 894 | 3.3 | 303 |
| 8 | 1,245 | 4.7 | 296 |

Both goals, 3.6 and 7, are missed. Two things bound them:

- A participant costs about 35% more on four or eight cores than on one. The benchmark has one relay, so its threads share
  almost nothing. Shared hardware threads and caches are the likely cause, but independent relays were not run as a control.
- On eight cores, trials fail by loss (0.1 to 14%) at 51 to 63% utilization. All media starts at once on one thread. In a
  trial on three cores, the overload controller shed video on that backlog, and needed 2 s to admit all of it again. A split
  now resets the controller of the source thread, but the table was measured after that. The drop reasons on eight cores
  were not recorded. Faster recovery is the next thing to try.

## Utilization from CPU time

Utilization was "not sleeping", which includes the wait for a CPU. After a 2 s stall of a host with 8 CPUs, 4 relay threads
became 24 (measured), and the smaller batches kept the host saturated. It is now the thread's CPU time. A thread above
75% of that has almost a CPU to itself, so the rule limits itself without knowing the host.

- A relay under a quota uses little CPU time and is still full. A thread that does not sleep and stays below the split load
  therefore makes the relay report 100%. Remembering the granted CPU time as a capacity was rejected: one stall would leave the relay "full".
- My first version let starved threads report their low CPU time as their load. When the stall ended, the first thread to report
  gave its slots to the others, which looked idle. A saturated thread's load now only rises.
- The split load is 75% again, from 85%. With it, seven threads at 90% took the room of an eighth before a saturated one had
  reported. A thread that is not saturated now waits for both threads to settle.

## Idle data sessions

With slots that move during calls, 6 of 2,107 simulator seeds lost a packet or two without a fault. One end began to use a data session
while the other closed it as idle. A session now takes no new media for the last second before its timeout, and no seed fails.
