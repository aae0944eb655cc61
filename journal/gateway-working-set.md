# Cache misses and sends in a call's pass

**Problem.** The gateway's own code took 2.4 µs per delivered packet, and no function had 1.5% of the time. Trivial functions were at the top: `SpeakerDetector::add_packet` took 225 ns per audio
packet for one hash lookup. Between two passes of a call, the kernel moves megabytes through the cache, and a packet then follows about 30 pointers per receiver, one miss after the other.

**Method.** Two gateways with 42 browsers each run at once on one core of a busy EPYC (family 26), so both see the same host. A program against itself gave 1.02. The machine has no hardware counters.

## The working set

Once per second, each browser lists the address ranges that its packets use, about 400 cache lines. A pass starts by prefetching the lists of all members. The list holds only addresses, so it may be outdated.
Five small hash tables became sorted arrays, which have one range each.

| Variant | CPU time |
|---|---|
| **With the prefetch, against without** | 0.940, 0.936; later 0.947, 0.947 |
| Against the previous commit, with its prefetches per object | 0.950, 0.933 |
| Prefetching only into the second level, against the first | 1.034, 1.039 |
| Prefetching for writing | 0.998, 1.024 |
| Real loads, which cannot be dropped, but are unsafe with outdated addresses | 0.983, 0.983 |

The prefetch itself takes 2%. I expected 20%, from the samples on first instructions. Much of that was the wait for earlier stores to the history, the feedback log and the pooled packets, which no list can name.

| Rejected | Why |
|---|---|
| A chain of `prefetch` calls through the objects | Each level waits for the previous one. |
| An arena per browser | Every container of `client`, `webrtc` and `gateway` would need an allocator. |

## Sends

A trace of one browser's batches showed 376 sends per second for 150 passes. It also showed that [the benchmark's frames were constant](bug-benchmark-constant-frames.md).

| Change | Effect |
|---|---|
| The planner sorts each stream's runs of similar sizes, instead of whole streams | Five frames of 1,200, 1,200 and 250 bytes take 2 sends instead of 5. Frames that are split evenly, as by browsers, gain nothing. |
| Periodic RTCP leaves up to 7 ms early if it can end a batch | Up to 20 of 240 sends per browser and second (computed) |
| A raw pointer to the input queue, instead of a `weak_ptr` | Its atomic operations were 0.8% of a profile. |
| These three together, with variable frames | 1.01 and 0.98: not resolved |
| One `sendmmsg` per pass, through the relay's `BatchSender` | 0.98 and 1.00. Not kept, as in the prototype. |

With variable frames a browser takes 241 sends per second, or 0.22 per packet. A batch ends with one short packet, so a pass with two audio packets needs two sends.

## Huge pages

A trace of the scheduler showed the main thread running for 3 to 7 ms at a stretch on the media thread's core, five times in 3 s. It was collapsing the heap into huge pages, and took 0.7 to 2.2% of the
profiles. It now yields after each page, and runs only when the process has grown by 2 MiB.

## Profile-guided optimization

With link-time optimization of the gateway's libraries and a profile of two benchmark trials, a packet took 0.969, 0.962 and 0.977 of the CPU time. I expected 7%. So the remaining time in our code, a third of the whole,
is mostly waiting for memory too. It was not kept: the default build would need a simulated training run with browsers, and would compile `client`, `gateway`, `rtp` and `webrtc` three times.

## Periodic work

A session's next tick followed from the time of its last one. After one stall of 100 ms, all sessions therefore ticked at the same instant, for good. Each now keeps its phase. This was found by reading, and not measured.
A grid of 5 ms instead of 20 [gained nothing](gateway-capacity.md#capacity).

## A smaller set

A profile by instruction showed misses that no list could name: `std::bind_front` with a member function has three words, so `std::function` allocates it. Each inbound packet called three such closures, and each pass three more. And of a
browser's 27 KB in the list, 6 were parts of `MediaSession` that no packet uses.

| Change | Paired CPU time |
|---|---|
| Closures of two words, 6 KB less in the list, a timer's deadline beside it, a prefetch before feedback, runs sorted instead of packets, and [aligned rounds](gateway-rounds.md), which shorten the hold by 0.5 ms | 0.981 (0.949 to 1.033, six pairs). They were not measured apart. |
| A member's sources are listed only while a keyframe request is possible | A silent browser with a camera: 0.94, 0.99 and 0.95 |
| Not kept: a prefetch of the held datagrams, no lookup for consecutive packets of one SSRC, and larger inline lists | 0.994 (eight pairs) |
| Not kept: huge pages for the whole heap from its start (`glibc.malloc.hugetlb=1`) | 0.997 |
| Not kept: the program's code in huge pages | 1.014 |

**Wrong guess.** The prefetch did not get cheaper with fewer lines. A pointer chase over 8,192 small pages took 49 to 96 ns per step, and 8 to 9 in huge ones, so I expected much from the last two rows. But 16 of the media thread's 19 MB were huge already.
