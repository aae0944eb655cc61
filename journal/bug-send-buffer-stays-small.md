# V55: one second of interface drops crippled a relay for 20 minutes

**Found by** an independent tester, on real processes. A relay at 47% CPU delivered 41 to 81% of its packets long after its interface had had a quarter of its rate for 1 s.

**Cause.** The first own drop cuts `SO_SNDBUF` from 4 MiB to 32 KiB, and it grew by a quarter per minute whatever happened. A socket is charged until the device has released a datagram,
so on a fast interface that buffer limits the throughput, and the relay sheds video although no queue is in use.

| Option | Result |
|---|---|
| Restore the size 2 s after the last drop | Not built. A short queue with one keyframe per second would overflow again and again, which `test_batches_fit_a_short_interface_queue` forbids. |
| Restore it when the socket drains faster than during the drops | Not built. Own loss is known up to 1 s late, so the reference rate is often measured after the fault, under the small buffer. |
| 1 ms of the measured rate, as TCP Small Queues | Not built. It stays small wherever a device releases datagrams later than that. |
| Read the backlog of the interface's queue (**chosen**) | It comes with the drop counters, at no cost. Late video beside an empty queue means that the limit protects nothing. |

**Fix.** While video is late and the queue has been empty for 0.7 s, the size doubles with each sample. A size that delays no video still turns off `sendmmsg` and zero-copy sends,
so it doubles after 10 s, and then ever faster. If that causes drops, the next trial waits 60 s.

**Tests.** `SendBufferSizerTest`. The first case with 200 participants, on a busy machine: the buffer is back 2 s after the dip, and delivery is 100% 5 s after it.

**Cost.** An interface whose queue is too short for the relay's bursts overflows once more after 10 to 15 s, and then every 1 to 2 minutes instead of every 2 to 4 (calculated).
A device that drops without any queue, and stays saturated, overflows about every 2 s while video is shed (calculated).
