# Cache misses and ticks

## Problem

On the reference traffic 37% of a relay's time was in user space, and 24% in its own code: 0.9 µs per delivered
packet for a few hash lookups and queue operations. Each hot function had one hot instruction, a first load.

A pointer chase explained it. These virtual machines report 32 MiB of L3, but other tenants use it:

| Working set | 32 KiB | 256 KiB | 768 KiB | 2 MiB | 4 MiB | 64 MiB |
|---|---|---|---|---|---|---|
| ns per load | 1.5 | 5 | 10 | 20 or 160 | 165 | 185 to 280 |

The kernel moves about 0.6 MB of socket buffers through the cache per millisecond (computed), so a session's 3 kB of
state and keys, and every held packet, come from main memory on each use.

## Method

Runs of one binary differ by 20%, which had hidden every small gain ([batching.md](batching.md)). For these figures a
temporary build switched between variants every 100 ms inside one process, and added up the CPU time of each variant.
That repeats to about 2%. The load was half of the reference workload on one relay per site, on 8 vCPUs. All figures
are measured.

## Each change by itself

| Change | Relay CPU, relative, per run | Kept |
|---|---|---|
| Before a flush, prefetch all due sessions, and the next one's key and packets | 0.977, 0.969, 0.962, 0.982, 0.951 | Yes |
| Before a batch is decrypted, prefetch its senders' sessions and keys | 0.992, 0.976, 0.998, 1.006, 0.992 | Yes |
| Forward a batch in stages, prefetching the receivers' sessions | 1.001, 0.985, 1.000, 1.011, 0.986 | Yes |
| The last two together, on top of the first | 0.965, 0.973, 0.934 | |
| All three | 0.953, 0.922, 0.945, 0.967, 0.942 | |
| 5 ticks per hold instead of 8 | 0.961, 0.971, 0.956, 0.973, 0.974 | |
| 4 ticks | 0.942, 0.976, 0.949, 0.955, 0.960 | |
| 3 ticks | 0.947, 0.965, 0.931, 0.939, 0.937 | Yes, unless the thread is busy |
| `sendmmsg` of 16 trains | 1.012, 0.987, 0.988, 1.013, 1.017, 0.988 | No |
| `sendmsg` without the C library's cancellation point | 1.008, 1.003, 1.000, 0.998, 1.012, 0.988 | No |
| Huge pages for the heap (separate runs, participants per core) | 250, 245, 258, 250 against 252, 250, 250, 256 | No |

The two receive-side changes gain nothing alone, because either leaves the other's chain of misses on the same packet.

The whole reference workload, on 32 vCPUs of an older processor (Zen 3), relative to 6 ticks and a 7.5 ms hold:

| Variant | Relay CPU | Added delay p99, ms | Kept |
|---|---|---|---|
| 3 ticks | 0.959, 0.955, 0.960 | 8.7 to 8.8, from 8.5 | Yes |
| 4 ticks | 0.966, 0.955, 0.962 | | No |
| 8.4 ms hold | 0.964, 0.944, 0.981 | Over 9.2 | No: too little room for a stall |
| 4 ticks and 8.4 ms | 0.936, 0.925, 0.934 | Over 9.2 | No |
| Two workers instead of four (separate runs) | 0.961, 0.981 | 8.7 to 8.8 | No: a relay could use only two cores |

On that processor AES-GCM is 15% of the profile, because IPsec-MB 1.3 uses VAES only together with AVX-512.

## Wrong guesses

- I expected 12% from prefetching and got 5.5%. A worker's batch is only about 20 datagrams, and the prefetches
  themselves now show in the profile: one core cannot keep more misses in flight.
- Fewer ticks are not better everywhere. Near saturation, on one relay, 5, 3 and 1 ticks cost 4, 4 and 5% **more** than 8
  (two runs). A thread that hardly sleeps saves no wakeups, and a coarse tick shortens the mean hold. A thread therefore uses
  three ticks, and six while it is over 75% busy.
- With 4 ticks the p99 at 319 participants rose from about 9.2 to 11.2 ms. Each tick was timed from the previous
  wakeup, so late wakeups added up over a hold. On a fixed grid, 5 ticks gave 8.2 to 8.8 ms at 377 participants, beside
  9.0 to 9.2 ms for the previous release.

## What is left

68% kernel, 8.5% AES-GCM, 3% copying and 20% own code, in which no function exceeds 1.2%. Of the kernel's share, 28
points are the receivers' half of loopback: splitting trains, queueing datagrams, and freeing them.
