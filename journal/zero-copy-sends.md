# Batched and zero-copy sends

## Design

During a round's flush the packetizer encrypts into memory that the socket has reserved, and `BatchSender` submits up to 64 batches at once: with `sendmmsg`, or with
io_uring's `SENDMSG_ZC` from a registered huge page. The second is used if every interface that leads to a peer has scatter-gather and UDP segmentation offload, and is not
loopback; an earlier prototype had lost on the others.

- The huge page has 16 segments. One that the kernel still reads is skipped, and without a free one the thread copies. A dead neighbor's ARP queue thus blocks nobody.
- A batch that the kernel refuses is sent again by the immediate path, which learns the error and counts the drop. `sendmmsg` hides the error of any message but the first.
- A socket with waiting datagrams or a reduced send buffer sends immediately, because it needs each result before the next send.

## Each change by itself

Measured with `bench/peer/compare_relays.py` on a busy Emerald Rapids virtual machine, as medians of two to four rounds:

| Change | Path | Speedup of the process | With the receive stack |
|---|---|---|---|
| `sendmmsg` | Loopback | 1.04 | |
| `sendmmsg` | veth without offload | 1.04 | 1.01 |
| Zero-copy, about 16 batches per call | veth with offload | 1.11 | 1.12 |
| Then 4 batches per call | The same | 0.96 | 0.97 |
| Then up to 63 batches per call | The same | 1.05 | 1.03 |
| A 256 KiB buffer for `sendmmsg` instead of 64 KiB | Loopback | 1.01 | |
| `prefetchw` of the output | veth with offload | 0.96 | 0.97 |

## The process's time alone overstates these gains

With long system calls, the NAPI thread's `schedstat` rose from 0.145 to 0.19 cores, while its share of `perf` samples stayed at 13%. The likely cause is that a thread which wakes
while the relay is in the kernel is charged from its wakeup, before it runs. The sum of the two is right. In the paired method that time also reaches the *other* relay's NAPI thread, so
the last column is too high as well, and the gain of 63 batches per call may be none.

`perf` samples of the relay's CPU, in percent, relay plus NAPI, at 300 participants behind veth with offload, in three alternated rounds:

| Build | Samples |
|---|---|
| 0.5.0 | 77.0, 80.3, 78.1 |
| With the packet log | 76.0, 75.1, 66.0 |
| And zero-copy sends | 70.8, 70.5, 69.4 |
| And huge pages, timers and 64 batches per call | 70.5, 70.7, 64.0 |

No physical interface was measured. On a device that frees its buffers on the sending CPU, the earlier prototype gained almost nothing.
