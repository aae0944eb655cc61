# The SDK's threading model and C ABI

## Problem

The client core is single-threaded and sans-I/O. Applications send from capture threads, may have an
event loop of their own, and in a gateway host thousands of clients. The rules have to be simple enough
to state in six lines and to carry over to C and Python.

## Options

| Option | Against it |
|---|---|
| A thread per client | Thousands of threads |
| Commands queued to the loop's thread | `send` cannot return its error or sequence number, and `leave` cannot promise that nothing is delivered after it returns, unless each call waits for a round trip between threads |
| Events queued and delivered without a lock | A queued packet can be delivered after `leave` has returned; every packet is copied |
| One recursive lock per context, held during callbacks (chosen) | A slow callback delays every client of the context, and a callback that waits for an application lock can deadlock |

With the lock, both promises are trivial: when `leave` or the destructor returns, no callback is running
on another thread and none will start. A destroyed client stays in the driver, without its listener,
until its leave is saved, so a callback can destroy its own client.

One descriptor serves both threading modes: an epoll set of the sockets and a timerfd. The application's
loop needs no timeout computation, and a deadline that another thread moves wakes it.

The Python package's event queue had the fault of the third option: `read_event` returned packets after
`leave`. Queued packets of a departed sender now become skipped gaps.

## C ABI

Structures that the application allocates start with their size, and lists are arrays of pointers, so
every structure can grow. A version script exports the `listcast_*` functions and two C++ classes; a test
compares the dynamic symbols with the header. Python uses ctypes, which needs no compiler and releases
the interpreter lock in each call. That matters: a callback takes the interpreter lock while it holds the
context's lock.

## Overload: two fixes that did not help

Experiment: one context with 100 receivers of 50 packets/s, whose callback spins for 190 or 260 µs (95%
and 130% of a core), for 4 s, on a machine that other jobs kept busy. Another thread timed `get_state`.
Two runs of each, measured:

| Variant | Failovers at 95% | At 130% | Median wait for the lock at 130% |
|---|---|---|---|
| As shipped | 0, 196 | 366, 359 | 396, 412 ms |
| Read a client's socket again before a late timer | 376, 324 | 321, 327 | 847, 736 ms |
| That, and a mutex that is fair to waiters | 340, 361 | 296, 267 | 663, 1066 ms |

The guesses were that a late timer takes unread datagrams for a silent relay, and that the loop starves
other threads by retaking the lock. Neither is the cause. One pass over the sockets takes hundreds of
milliseconds, during which the clients really are silent and the lock is held. Both changes were
removed. A lock per client would
shorten the wait, but callbacks that call other clients would then need a lock order.

## Recovery from overload

That experiment asked whether an overload can be harmless. The better question was whether it ends. Measured on a
busy 32-core VM:

| Experiment | Before | Change | After |
|---|---|---|---|
| 100 receivers at 75% of a core, with 5 s at 450% (one run each) | Packets up to 4.2 s old for 7 more seconds | Discard media that waited 400 ms in the socket | Under 100 ms within 2 s |
| The same: a sending thread | Sent 1 to 13% of its packets; waited up to 979 ms | Release the lock for 0.2 ms every 2 ms, between trains | At least 93%; 15 ms |
| 4,000 clients with a track join at once (three alternated runs) | Still saturated after 18 s; 3,037 to 5,468 failovers | Read a client's socket before its timers once a pass is 2 ms old | Settled after 5 s; 15 to 173 |

The last change is the one rejected above. It matters only beyond 256 clients: a pass read 256 sockets but ran every
due timer, so probes timed out with their answers unread, and the failovers sustained the load. A first attempt to
reproduce this had the senders in the same context, where the lock throttled them and everything recovered.

## Use as a newcomer

| Packets of 1,200 bytes in one frame | 1 | 50 | About 500 | About 2,000 |
|---|---|---|---|---|
| Python to Python, ms | 0.5 | 1.0 | 3.9 (400) | 19.5 (2,000) |
| Through two RTP bridges, ms | 0.7 | 1.7 | 6.5 (500) | 21.0 (1,500) |

These medians of five are linear and mostly the test script's. The worst gap was not speed: a sender that was faster
than the 1 ms assembly timer, or ran the event loop itself, silently lost a frame's packets beyond the session queue's
448 KB (377 of 500 arrived). A frame now leaves every 64 packets. Python also refused `bytearray` and `memoryview`.

## Callbacks without a lock

Two contexts whose callbacks sent through each other deadlocked, because the core called the application under the
context's lock. The core now queues events, and the driver releases the lock around each callback.

- A packet in order still points into its datagram, so queueing costs no copy and no allocation.
- The leave filter moved to the moment an event is polled. A packet can have passed it while another thread leaves, so
  `leave` waits for that one callback. From a callback it does not wait, or the deadlock would return.
- Each client has its own lock. That removed the sleep with which a busy event loop let other threads in.

After `fork`, a child's exit handler sent a leave with its parent's keys and counters. Each call now compares the process id.
`pthread_atfork` would save that system call, but `_Fork` and `clone` bypass it.

The SDK cannot verify a token, and checking its expiry locally would refuse valid ones on a host with a wrong clock. A refresh is
therefore a request, and the directory's verdict decides which token stays.

The first warning about failed sends blamed `wmem_max` for any error, and appeared on healthy hosts. It now needs a full buffer, or a
second in which every send fails.
