# The SDK's CPU time in a 12-person call

Goal: under 3% of a core. [docs/sdk.md](../docs/sdk.md#cost) has the result.
Unless marked quiet, figures are measured on a shared 32-core AMD EPYC VM that other jobs kept busy. There
the final code gave medians from 4.3% to 5.1% within half an hour, so only figures from one interleaved
series are comparable.

## Where the time goes

The first version took 4.3% in C++, 4.5% in C and 14.9% in Python. Join to first packet (9 ms) and leave
(3 ms) were the same in all three, so Python's CPU time was the worst gap.

The first guess was decryption, at 2,500 packets per second. It is 2% of the profile. The kernel is 70%,
half of that in `finish_task_switch`, and liblistcast's own code is 13%.

An idle relay holds nothing, so each frame and each audio packet of 11 senders is a wakeup: 640 to 750
per second, and 80 more in the sending thread. For the roofline, a program that only calls `epoll_wait`
and `recv` 640 times per second took 2.2% to 2.7% (quiet: 2.3% to 2.5%), about 37 µs per wakeup. At 830
wakeups that extrapolates to 3.1%, so delivering at once leaves no room under the goal on these VMs.

## Changes

One interleaved series, three runs of 3 s each, in percent of a core:

| Variant | Runs | Median | Kept |
|---|---|---|---|
| `ppoll` on the epoll descriptor, then `epoll_pwait2` | 5.31, 5.38, 6.13 | 5.38 | |
| A: block in `epoll_wait` directly | 4.93, 5.56, 5.04 | 5.04 | Yes; within the noise, but one system call fewer |
| A, and send each finished frame on the caller's thread | 4.41, 4.53, 4.73 | 4.53 | Yes |
| A, and at least 2 ms between wakeups | 5.06, 5.07, 5.25 | 5.07 | No gain |
| A, and at least 4 ms | 4.01, 3.26, 3.72 | 3.72 | As `batch_interval` |
| A, the caller's thread and 4 ms | 4.39, 3.41, 3.35 | 3.41 | |
| Python on A | 17.06, 17.90, 16.40 | 17.06 | |
| Python, keeping the thread state | 10.40, 11.31, 9.14 | 10.40 | Yes |
| That, and `struct.unpack_from` instead of ctypes fields | 10.26, 10.01, 9.81 | 10.01 | No |

The likely reason that 2 ms gains nothing: packets are 1.4 ms apart on average, and a sleep that ends
with nothing to read is an extra wakeup.

ctypes creates and destroys an interpreter thread state around each callback from a foreign thread. One
extra `PyGILState_Ensure` per thread keeps it, at the price of one leaked state per context. Field
access was expected to be the main cost; bypassing it gained 4%, which does not pay for reading raw
addresses.

## Why a fixed `batch_interval` is not the default

| Interval | C++ CPU, quiet 8-core VM | Busy VM | Join to first packet, quiet |
|---|---|---|---|
| 0 | 4.2% | 4.6% | 10 ms |
| 4 ms | 2.7% | 3.7% | 24 ms |
| 10 ms | 2.1% | 2.9% | 43 ms |

It adds up to its value to every packet's delay, and the overlay's whole budget is 10 ms at p99, most of
which a loaded relay already spends on batching. That batching should also reduce a client's wakeups;
this was not measured. Nor was the interval's effect on the delay-based bandwidth estimator.

## Automatic batching

The profile stays flat: 63% kernel, 23% in `finish_task_switch`, and no SDK function above 3%. Only fewer wakeups help.
An idle relay spends none of the delay budget and causes the most wakeups, so the SDK spends it there.

| Variant | C++ CPU against no batching, same series | Verdict |
|---|---|---|
| At most 250 reads per second, in bursts of 50 | 4.8% against 6.8% (3 runs, partly disturbed) | I expected a loaded relay's trains to stay under that rate. A real downlink spreads a train over many wakeups, so both delays would add up (reasoned, not measured). |
| 167 per second, only while the relay's feedback says that it holds nothing | 3.8% against 6.6% (5 runs) | Chosen |

The burst allowance keeps joins fast (15 ms either way). The thread waits on the timer descriptor, so pacing and
frame assembly are not delayed, as they were by the sleep. No batching took 4.2% on this kind of VM a day earlier and
6.6% in these series; the old build was not run beside them.

## Thousands of clients

2,000 clients in one context, driven from Python, hold 89 MiB and idle at 6% to 9% of a core. Joining
all at once takes under 4 s. A join costs about 2.7 ms of CPU with a site and 5.6 ms without, when the
client first measures every site. With the cluster and all 2,000 clients confined to one contended core,
182 joins were refused and 411 of the joined pairs exchanged nothing for two minutes: the overload did
not clear by itself. [sdk-threading.md](sdk-threading.md#recovery-from-overload) has a cause.

## No automatic batching

A read delay also delays loss reports and repairs, so it was deleted; `batch_interval` remains as an option. The goal of 3% with no delay is
missed. Measured in C++, three alternated runs of 3 s on 8 cores of the busy VM:

| | 0.2.0 | Now |
|---|---|---|
| No read delay | 3.96, 6.24, 3.59 | 4.38, 4.32, 3.76 |
| 6 ms | 2.76, 2.95, 2.63 | 3.05, 2.98, 2.61 |

In a profile taken before link protocol 2, the kernel had 67%, with 42% in `finish_task_switch` alone, liblistcast 15% and decryption 2%. Each
wakeup makes one `epoll_wait` and one `recvmmsg`. Even with no time in the library, about 3.6% would remain (extrapolated).
