# A relay that waited for CPUs started a thread per CPU

**Found by** a profile of the reference workload on an overloaded machine: six relays had 126 threads, and the largest 281 MiB. It probably explains why an earlier build [fell below 0.5.0](relay-time.md#the-reference-workload-at-the-end) on such a host.

**Cause.** A thread's demand was its CPU time over the elapsed time less the growth of its backlog's delay. That delay also grows by a second per second while the thread waits for a CPU, and the socket's age and the video queue's delay were added. The
demand was then 16 times the utilization, so any stall of 8 ms could split a thread into a dozen. Threads never end.

**Fix.** The demand is now the cost of the work that arrived, over the span of its arrival times. Work that was read but not forwarded counts with three times the cost of reading it.

The first version still started 40 threads in one run. The span came from the older of both sockets' last batches, and a socket that the first read had emptied kept the age of the whole stall. Only sockets with input left count now.

With half of the reference workload confined to eight busy CPUs, three relays then had six busy threads, and no demand exceeded 1.5. The largest relay of the whole workload had 59 to 73 MiB on a quiet host, without its failure; it had about 105.
On a host that withheld a third of the CPU time, the relays used 15 threads instead of 8, because a guest counts that time as its own.

## The jump of 920 participants on four cores

A trace of each load report, on Zen 3, showed four more causes.

| Cause | Change |
|---|---|
| The first thread of a split got the slots that one report of 20 ms had overstated, and the source kept those that it had missed. In a model, the source then needed 1.11 CPUs, of a mean of 0.73. | Slots are dealt out by weight, and idle ones in turn. |
| The joins had already started a second thread. The first to report took both unused threads. | A thread takes the share of them that its slots have. |
| The second thread slept so much that it looked half idle, and got more slots while it fell behind. | A thread that is behind gets none. |
| Threads that were behind slept 50 to 200 times per report, at 40 to 70% utilization. Four threads shared two malloc arenas, and took page faults with their locks held. | Each has its own arena. With a `M_TOP_PAD` of 16 MiB too, a traced run had 0 to 7 sleeps per report. The padding was not kept, because no valid run showed its own effect. |

With the first change only, six runs had a p99 of 247 to 444 ms. Three on a quiet host lost up to 0.2%, and three with a late generator 7 to 38%. The other three changes were measured only together.

**What remains.** The split comes 30 to 50 ms after the first packet, and the first thread's socket then holds that much of all traffic. That thread alone reads and passes it on, into fresh memory, and those packets are over 1% of two seconds.
Leaving a thread's sleep out of the span would gain 15 ms, but would also split threads for every burst of keyframes. Starting threads when members attach would cost idle relays their wakeups. Neither was built.

## Result

At `9603a608`, on a quiet host, six runs of the jump had a p99 of 55 to 175 ms and lost at most 0.14%. Release 0.5.0 had 294 to 440 ms, and lost 24 to 36%. Sixteen earlier runs, with and without the arenas and the padding, were void: that host withheld so much CPU time
that every variant lost 32 to 70%.

The arenas probably cost memory. After the reference workload's failure, the largest relay has 117 to 133 MiB. It had 102 to 115 before all these changes, on another day, and 0.5.0 has 162 to 178.
