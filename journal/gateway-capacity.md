# A gateway's capacity, and where its time goes

All figures are measured unless marked otherwise, with `listcast-bench trial`, in calls of six. "Idle" is a 32-vCPU EPYC (family 25) virtual machine that ran nothing else, but whose speed varied by 25%.
"Busy" is one of family 26 with a load average of 30 to 80.

## Where the time goes

Shares of the gateway's CPU time, from `perf` on the busy machine, rounded. The gateway does not use a disk.

| Work | Local calls, 96 browsers: `4be16b96` | `1acbbf02` | One browser per call, 28 browsers: `4be16b96` | `1acbbf02` |
|---|---|---|---|---|
| Kernel: sending, without the next row | 18% | 18% | 16% | 17% |
| Kernel: the receivers' half of loopback | 27% | 29% | 21% | 19% |
| Kernel: receiving | 5% | 5% | 7% | 8% |
| Kernel: scheduling, interrupts | 3% | 4% | 6% | 7% |
| AES-GCM | 4% | 4% | 4% | 4% |
| Our code | 35% | 33% | 40% | 39% |
| Copies and allocation | 3% | 4% | 3% | 3% |
| WebSockets, telemetry and huge pages, on other threads | 5% | 4% | 4% | 3% |
| µs per delivered packet, at different times | 6.4 | 6.1 | 12.6 | 11.0 |
| **The limit:** sending, receiving and AES-GCM alone (computed) | 3.5 µs | 3.4 µs, or 265 browsers | 6.1 µs | 5.3 µs, or 170 browsers |

By callers, our code in `4be16b96` was 7% for the delivery to each receiver, 3% for batches and their records, 3% for feedback, 2.5% for the prefetch, 5% for a session's timer, and 7% for inbound packets. With one browser per call,
the link layer took 2% besides its cipher, its copy and its sends, so **a lighter link inside a site would gain at most that**, and was not built. At `65585013`, before the [working set](gateway-working-set.md), a local packet took 6.6 to 7.2 µs.

Both are at about twice the limit of this kernel path. The prototype needs 4.1 and 6.0 µs.

A scratch build timed each datagram from its arrival in the kernel to the end of its call's turn. Means in ms, of three runs with 132 browsers on the idle machine, and of one overload on the busy one:

| Packets | Total | Hold | Waiting for the next round | For other calls' turns | Own turn | Of the total, without the CPU |
|---|---|---|---|---|---|---|
| Typical | 3.6, 2.9, 3.2 | 1.9, 1.5, 1.6 | 0.8, 0.7, 0.7 | 0.6 | 0.3, 0.2, 0.2 | 0.1, 0.0, 0.1 |
| Around the 90th percentile | 6.0, 5.4, 5.6 | 4.0, 2.7, 3.3 | 0.9, 1.2, 1.0 | 0.8, 1.3, 1.0 | 0.3, 0.3, 0.2 | 0.1 |
| Slowest 1% | 8.9, 10.6, 16.5 | 3.6, 2.2, 0.9 | 2.6, 4.1, 7.1 | 2.4, 4.0, 7.8 | 0.4, 0.4, 0.7 | 0.4, 0.6, 0.7 |
| Overloaded: typical | 9.1 | 3.2 | 1.3 | 4.0 | 0.6 | 0.9 |
| Overloaded: slowest 1% | 54 | 2.2 | 21 | 30 | 1.3 | 5.6 |

A typical packet mostly waits in its hold. The slowest wait for other calls, in rounds of several milliseconds in which the thread has its CPU. The trace does not separate bursts of traffic and periodic work from a slower host.

## Capacity

Commit `950eac4f`, whose gateway is that of release 0.6.0, alternated with the baseline and mediasoup in three rounds of 2 s on the idle machine. One trial ran at a time, with variable frames.

| Server | Browsers | µs per delivered packet | p99, ms | Loss | Passed |
|---|---|---|---|---|---|
| Gateway and relay on one core | 132 | 6.7, 5.5, 5.5 | 21.7, 7.3, 10.7 | 3%, 0, 0 | 1 |
| | 150 | 5.4, 4.7, 5.4 | 13.0, 8.1, 20.7 | | 1 |
| | 162 | 5.5, 7.0, 5.1 | 20.6, 167, 16.9 | 0.05%, 25%, 0 | 0 |
| The same, baseline | 24 | 26.0, 19.3, 19.5 | 6.9, 5.4, 5.3 | | 3 |
| | 30 | 23.8, 19.9, 16.3 | 11.9, 7.3, 5.3 | | 2 |
| | 36 | 17.7, 18.4, 16.8 | 7.0, 8.9, 7.2 | | 3 |
| mediasoup | 48 | 13.8, 13.5, 12.9 | 1.6, 4.2, 0.5 | | 3 |
| | 54 | 15.5, 14.6, 12.9 | 10.8, 11.1, 6.0 | | 1 |
| | 60 | 23.0, 14.9, 12.3 | 779, 150, 1.1 | 37%, 0, 0 | 1 |
| One browser per call, per gateway | 15 | 13.9, 15.6, 13.1 | 7.9, 8.7, 7.1 | | 3 |
| | 66 | 11.3, 12.7, 11.4 | 8.9, 17.5, 8.3 | | 2 |
| | 75 | 11.3, 11.2, 11.2 | 16.2, 144, 82 | | 0 |
| The same, baseline | 15 | 19.1, 19.9, 18.0 | 9.9, 10.03, 9.96 | | 2 |

The highest loads that passed once are 150 and 60, so the ratio to mediasoup is **2.5**, and that of the CPU time is the same. The baseline's limit was not reached, so that ratio is **at most 4.2**; its CPU time is 3.3 times ours. This mediasoup
had libsrtp 2.5 behind an adapter, and OpenSSL 4.0. A join took 8.6, 6.9 and 6.6 ms against the baseline's 9.3, 7.6 and 7.6. One gateway on 8 cores was not measured again.

| Other runs on the idle machine | |
|---|---|
| `reference-webrtc.json`, seeds 1 to 3, `950eac4f` | 91.8, 90.0 and 87.2 participants per server core; added delay 9.6, 9.4 and 9.1 ms. Valid, and every check passed. |
| The same, `4be16b96`, in another hour | 88.8, 89.0 and 90.7; 10.4, 9.7 and 9.5 ms. Valid, and every check passed. |
| `4be16b96` on one core, p99 in ms | 120 browsers: 7.3, 7.6, 13.4. 138: 9.7, 8.6, 11.5. 156: 12.3, 8.7, 42. |
| `4be16b96`, 50 per gateway, one per call | 9.2, 9.1 and 9.2 ms, at 11.9 to 12.6 µs |

So the [rounds](gateway-rounds.md) raised the capacity across gateways, and the 3% of CPU time that local calls gained in pairs is not visible here. During the rounds of `950eac4f`, the virtual CPUs waited 4 to 13 s for the host, against
at most 1.4 s with `4be16b96`. The cause was not traced: the host may have been busier, or 19 gateways that wake at the same millisecond may queue in it.

### An earlier commit

Commit `7f470f5c`, variable frames, three rounds of 2 s on the idle machine. A trial passes with at most 0.1% loss and 10 ms at p99. Two trials of the first table ran at once.

| Browsers on one core, with the relay | µs per delivered packet | p99, ms | Loss | Passed |
|---|---|---|---|---|
| **120** | 5.0, 6.8, 5.1 | 7.6, 8.2, 7.4 | | **3** |
| 132 | 5.1, 6.5, 5.6 | 7.4, 13.5, 10.2 | | 1 |
| 132, the scratch build | 5.8, 5.6, 5.5 | 7.9, 8.6, 9.6 | | 3 |
| 144 | 5.6, 5.3, 5.6 | 120, 9.4, 10.6 | 7%, 0, 0 | 1 |
| 144, with a fixed hold of 6 ms | 6.2, 5.2, 4.9 | 19.3, 12.6, 11.8 | 4%, 0, 0 | 0 |
| 144, with periodic work on a grid of 5 ms instead of 20 | 5.4, 5.2, 5.7 | 64, 12.8, 10.3 | 5%, 0, 0 | 0 |
| 156 | 6.0, 5.5, 5.5 | 23, 123, 11.0 | 8%, 0, 0 | 0 |
| 168 | 5.1, 5.1, 5.8 | 13.4, 12.1, 177 | 0, 0, 11% | 0 |

The baseline's trials of this table ended with an error that was not traced. Against its recorded 29 to 33, with constant frames, 120 is 3.6 to 4.1 times. A part of the gain over the previous 102 comes from the
[corrected traffic](bug-benchmark-constant-frames.md), and the pairs below show the code's own.

| Browsers per gateway, one per call | µs per delivered packet | p99, ms | KiB per browser | Anonymous MiB per gateway |
|---|---|---|---|---|
| Baseline (`b4eee422`), 15, alternated | 20.2, 20.1, 21.7 | 10.0, 10.0, 10.3 | 761, 763, 763 | 14.9 |
| 15 | 13.3, 13.4, 13.8 | 7.5, 7.6, 7.5 | 740, 738, 735 | 14.0 |
| 65 | 11.7, 11.9, 11.1 | 11.0, 12.9, 23.0 | 563, 570, 571 | |
| 75 | 11.3, 11.2, 11.2 | 62, 23, 17 | 656, 598, 587 | |

50 passed [two of three trials](gateway-input-hold.md#the-hold-follows-the-load-and-is-in-one-place) on an earlier commit, with constant frames. No load between 15 and 65 ran on this one.

`reference-webrtc.json`, seeds 1 to 3: **90.5, 90.0 and 91.7 participants per server core**, or 2.5 times the baseline's recorded 36.0. All runs were valid and passed every check. Added delay was 9.4 to 10.0 ms at p99, and
the gap after the gateway's failure 839 to 867 ms.

## Other traffic

`65585013` and `77f2faac` at once on one core of the busy machine, one run each:

| Traffic | Browsers | µs per delivered packet, before | After |
|---|---|---|---|
| Calls of 12 | 24 | 5.8 | 5.2 |
| Calls of 3 | 60 | 13.6 | 12.3 |
| Video of 300 kbit/s | 66 | 13.1 | 11.3 |
| Simultaneous keyframes | 42 | 7.5 | 6.6 |
| 2% loss in both directions | 36 | 9.7 | 8.5 |

The lossy links took 900 KiB per browser, because a repaired packet kept a second of later ones in the history. They now take 620. The benchmark has no simulcast, so layer switches under overload ran only in the scheduler's model.

Beyond the capacity, alternated on the busy machine, whose other processes took up to a sixth of the core. "After" lacks the later cut by the best interval.

| Trial | Lost before | After | Audio lost before | After |
|---|---|---|---|---|
| 96 browsers, stopped for 600 ms | 21% | 12% | 12% | 7.5% |
| 168 browsers | 53% | 18% | 0 | 0 |
| 210 browsers | 62% | 53% | 0 | 0 |

The audio that the stall loses is older than 400 ms. In three more such stalls, all video was back 2 to 3 s after the stall's start. The benchmark's browsers keep sending video that nobody receives, which real pages stop.

## mediasoup

mediasoup 3.42.0, compiled with g++ 12 `-O3` and OpenSSL 4.0, with DTLS 1.3 disabled. It ran only on the busy machine, where other processes lower both capacities.

| | Gateway and relay (`addc184a`) | mediasoup |
|---|---|---|
| One alternating search | 81 | 34 |
| µs per delivered packet at that load | 5.7 | 15.5 |
| KiB per browser | 270 | 2,070 |
| At once on two cores, with 108 and 30 browsers: µs per delivered packet | 5.5, 4.9, 4.4 | 15.6, 16.7, 16.3 |
| And p99, ms | 7.9, 7.8, 7.4 | 1.4, 0.8, 1.1 |

That is 2.4 times the capacity, and about a third of the CPU time. mediasoup holds nothing, so its delay is far lower below its capacity. This search led to the shorter hold for late turns, and was not repeated.

## Real browsers

`tests/e2e/measure_call_quality.py`, with three builds at once on the busy machine. Each cell has the means of release 0.5.0 / this version / this version with a loaded gateway's hold. No run had a freeze.

| Receiver and downlink | Runs | Video jitter buffer, ms | Audio jitter buffer, ms | Concealed audio, % |
|---|---|---|---|---|
| Firefox, clean | 5 | 24 / 23 / 26 | 78 / 81 / 78 | 0.26 / 0.24 / 0.24 |
| Chromium, clean | 3 | 11 / 13 / 13 | 62 / 62 / 62 | 0.22 / 0.22 / 0.23 |
| Chromium, 10% loss | 3 | 58 / 55 / 58 | 81 / 82 / 80 | 0.38 / 0.24 / 0.36 |

All means are within 5 ms, but one build's runs differ by up to 30 ms, and the host's own jitter may hide a hold.

Chromium behind the impairing proxy of the [comparison with Janus](../docs/gateway-media.md), 0.5.0 / `77f2faac`:

| Case | Runs | Freezes per minute | Video jitter buffer, ms | Audio jitter buffer, ms | Concealed audio, % |
|---|---|---|---|---|---|
| Clean | 3 | 0 / 0 | 20 / **26** | 37 / 41 | 0.03 / 0 |
| 1% loss | 3 | 0 / 0 | 44 / **53** | 42 / 46 | 0.02 / 0 |
| Wi-Fi at the receiver | 3 | 1 / 0 | 66 / **75** | 65 / 61 | 0.11 / 0.08 |
| Wi-Fi at both ends | 3 / 2 | 1 / 0.8 | 87 / **96** | 85 / 81 | 0.12 / 0.16 |
| 10% loss | 7 | 0 / 0 in the first 3 | 52 / 48 | 58 / 59 | 0.13 / 0.12 |
| An uplink that falls to 0.6 Mbit/s, with mono audio | 9 / 6 | | 86 / 86 | 113 / 114 | 0.22 / 0.26 |
| A blackout of 250 ms | 3 | 1.5 / 1.5 | 25 / 24 | 37 / 39 | 0.67 / 0.62 |

**The bold means exceed 5 ms.** Their ranges overlap, and the proxy's timers were 2 to 9 ms late at p99. The case with 10% loss also looked worse after three runs (0.03 against 0.18% concealed), and no longer after seven.

On the limited uplink, the frames' delay at p99 was 190 to 600 ms against 100 to 150. I suspected the feedback interval, wrongly. That page captures two channels without echo cancellation, which the client now sends as stereo: 141 instead of
77 kbit/s. With `stereo: false` it is 94 to 119 ms, and 212 once.

The four bold cases again, 0.5.0 / `9603a608`, side by side on six CPUs of a lightly loaded machine. Means of three runs; the proxy's timers were 2 to 6 ms late at p99.

| Case | Freezes per minute | Video jitter buffer, ms | Audio jitter buffer, ms | Concealed audio, % | A frame's added delay, median, ms |
|---|---|---|---|---|---|
| Clean | 0 / 0 | 20 / 20 | 31 / 33 | 0 / 0 | 7.3 / 4.8 |
| 1% loss | 0 / 0 | 43 / 40 | 45 / 37 | 0 / 0.02 | 7.4 / 4.9 |
| Wi-Fi at the receiver | 2 / 1 | 70 / 65 | 53 / 54 | 0.05 / 0.09 | 18.1 / 16.8 |
| Wi-Fi at both ends | 1 / 1 | 72 / **95** | 81 / **86** | 0.16 / 0.25 | 31.1 / 29.8 |

Three differences did not recur. **With Wi-Fi at both ends, the video buffer was higher in both series**: 69, 71 and 76 ms against 89, 120 and 77. Frames arrive no later, also at p99 (143 against 136 ms), so the cause is not a queue in the
gateway. It was not traced.

## After release 0.6.0

Commit `d6609abc` has [longer rounds](gateway-long-rounds.md), [shared ticks](gateway-tick-phases.md) and the [frame hold](frame-hold.md). All runs are on six CPUs of the busy machine, whose load average was 45 to 130. [performance.md](../docs/performance.md#browsers) has the paired ratios. Memory per browser differed by at most 6% in those pairs, in both directions.

| Alternated, 4 s | 0.6.0: µs per delivered packet | p99, ms | `d6609abc`: µs | p99, ms |
|---|---|---|---|---|
| 150 browsers | 4.7, 4.8, 4.8 | 7.2, 7.4, 7.3 | 4.9, 4.8, 4.6 | 7.3, 7.3, 7.0 |
| 174 browsers | 4.8, 4.4, 4.2 | 8.4, 7.6, 7.8 | 4.7, 5.0, 4.6 | 8.1, 9.7, 8.2 |

All twelve passed, so **150 browsers are this processor's gain, and not the code's**. The same load cost up to twice as much in other minutes, and alternated runs resolve no difference of 5%. mediasoup was not run.

`reference-webrtc.json` itself needs the whole machine and was not run. Its participants per server core, against 0.6.0:

| Copy | Ratio |
|---|---|
| A quarter, alternated, valid runs of the four last builds | 1.10, 1.02, 1.06, 1.03, 1.06, 1.08, 1.09, and 1.01 with `d6609abc` |
| 13 calls on three gateways, both versions at once, `d6609abc` | 1.055 and 1.046; four invalid pairs had 1.02 to 1.05 |

The second valid pair had an added delay of 32 ms at p99 against 13, above the check's 20; the first had 8.1 against 8.0. That was not traced: three repetitions were invalid, with 30 to 290 ms in both versions. A quarter with the relay's and the gateway's failure was valid and passed every check.

| Change to a packet's path | Paired CPU time |
|---|---|
| Kept, of a bundle: a timer heap without pointers, routes compared without `memcmp`, no hash lookup per feedback result, a prefetch of the held datagrams, one line per reported packet, larger inline lists | The bundle: 0.986 (0.958 to 0.994, eight pairs). In paired profiles, the kept parts save 0.2 to 0.4% each. |
| Not kept, of that bundle: a guess of the SRTP window's index, a search without branches, prefetches of the queues' ends | The stalls moved to other instructions. |
| One `sendmmsg` per turn, with one more copy | 1.008, 0.975, 0.997 |
| Profile-guided and link-time optimization of 53 files, with 18 browsers | 1.007. The profile's use was not verified. |
| Prefetching the next call's working set between this call's sends | 1.012, 1.019 |
| Real loads; prefetches for writing; into the second level; none | 1.004; 0.997; 1.05; 1.08 |
| Huge pages from the start, and a larger allocator cache | 1.006 |

A program file that the linker has written ran 2% slower than its copy, so both sides of a pair have to be copies.

## What stands in the way

- **A goal of 1.3 times needs 23% less time**, and sending, receiving and AES-GCM are about half of a light gateway's. About 17% is per send. A browser gets 1.6 sends per turn, because half of the turns have two audio packets, of which only one can end the video's batch. Fewer turns would be a longer hold, and padding audio to the size of video would add 5% of the bytes (computed).
- **A history per call** would replace work of under 6% of the profile, and save perhaps half of it (estimated). It was not built.
- **The kernel's half.** A batch has one size and one short last packet, so a browser takes 240 sends per second, and each datagram is segmented and queued on loopback.
- **Our third is flat, and waits for memory.** No function but the prefetch has over 1.1%, and profile-guided optimization gains 3%.
- **One browser per call** pays a second cipher, a read per batch, and about 190 sends per second to its relay (computed). A millisecond of hold buys 4% wherever it is, and the limit of 10 ms is spent. One socket and one session per thread
  and relay would batch across calls. Relays assign sessions to their threads by call, so that needs a new protocol.

## All changes together, against release 0.6.0

Alternated on 32-vCPU EPYC (family 25) virtual machines, without profile guidance. [performance.md](../docs/performance.md#browsers) has the reference scenarios, whose host was quiet.
The trials' host was not: the virtual CPUs waited 4, 7 and 21 s in the runs of 0.6.0, and 36, 7 and 34 s in the new ones. Each cell has 0.6.0 / the new version, in three trials of 4 s.

| Load | Passed | p99, ms | Worst loss, % | µs per delivered packet |
|---|---|---|---|---|
| One core, 120 browsers | 2 / 1 | 7 to 211 / 7 to 18 | 11 / 0 | 4.8 to 8.0 / 4.9 to 7.0 |
| 132 | 1 / 0 | 7 to 64 / 10 to 236 | 0 / 6 | 4.8 to 6.3 / 5.1 to 6.8 |
| 150 | 1 / 0 | 7 to 78 / 22 to 327 | 0 / 7 | 4.4 to 5.5 / 5.9 to 6.3 |
| 168 | 1 / 0 | 8 to 29 / 128 to 382 | 0 / 35 | 4.5 to 4.9 / 6.7 to 7.8 |
| One per call, 60 per gateway | 0 / 0 | 22 to 35 / 15 to 443 | 0 / 21 | 11.8 to 12.7 / 12.1 to 13.6 |
| 72 | 0 / 0 | 12 to 117 / 46 to 777 | 4 / 11 | 11.4 to 11.9 / 11.3 to 11.7 |
| 85 | 0 / 0 | 69 to 588 / 33 to 404 | 21 / 26 | 10.8 to 12.2 / 10.4 to 12.3 |

A join took 9.1, 6.8 and 7.3 ms of CPU time with 0.6.0, and 8.0, 5.5 and 8.2 ms now.

**The new version was worse in every trial with 150 and 168 browsers.** So both then ran at the same time, in six rounds with swapped CPUs, and that did not recur: the new CPU time per packet was 0.98 of the old at the median of 18 pairs (0.68 to 1.21).
Each passed 3 of 6 trials with 120 browsers, and none with 150 or 168. Six of the 36 trials were invalid. These runs establish no capacity, and do not confirm 120 or 60 on such a host.
