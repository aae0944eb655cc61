# What a relay's rounds, sends and lookups cost

## The profile

`bench/peer/profile_relays.py`, one run per column, on a Zen 5 virtual machine with a load average of 26 to 85. The figures are percent of the relays' CPU time. The reference columns are half of that workload: 498 participants
on one relay per site. The others have 120 participants on one relay. [relay-time.md](relay-time.md) has Zen 3, where AES-GCM is 13%.

| | Reference, 0.5.0\* | Reference, 8bd8eb2b | Loopback | veth with offload | veth without |
|---|---|---|---|---|---|
| Receivers' stack, which only loopback charges to the relay | 31.6 | 37.7 | 42.8 | 0 | 0.9 |
| The relay's receive stack (NAPI) | | | | 35.2 | 31.2 |
| Kernel send | 17.0 | 19.3 | 21.4 | 21.8 | 34.0 |
| Kernel receive | 7.5 | 8.4 | 5.0 | 11.4 | 8.8 |
| AES-GCM | 5.1 | 6.6 | 6.1 | 7.1 | 4.5 |
| Own code | 30.6 | 22.8 | 18.5 | 18.4 | 14.2 |
| Copies | 1.6 | 2.2 | 2.0 | 2.5 | 2.1 |
| Sleep and wakeup | 5.0 | 1.7 | 2.3 | 2.1 | 2.6 |
| Other kernel, page faults | 1.6 | 1.4 | 1.8 | 1.4 | 1.7 |
| **CPU time per participant and second** | 3.37 ms | 2.92 ms | 2.14 ms | 2.56 ms | 4.08 ms |
| **The limit: the first five rows** | | 2.10 ms | 1.61 ms | 1.93 ms | 3.24 ms |

\* Invalid: the load generator was 2.8 ms late.

The three forwarding threads of the second column waited for a CPU for 0.007 cores, and slept for the rest. A packet's added delay was 9.19 ms at p99, which is the hold, and 21 ms at most.

Of the own code, the 45 hottest instructions together are 4.8% of the time, and the hottest is 0.44%.

## Method

Whole runs differ by 5% on a quiet host, which hides every lever that is left. A temporary build therefore switched all forwarding threads between nine variants every 64 ms, by the host's clock, and discarded the first 10 ms of each slice.
A variant's cost is the trimmed mean of its slices' CPU time per forwarded copy, each relative to the median of its neighbors. Over 40 s of the whole reference workload the standard error is 0.4 to 0.6%. Two identical variants differed by
0.7 and 0.3%.

All runs are on 32 vCPUs of Zen 3. The host was quiet in runs A, B and D. In C it withheld a third of the CPU time, and that run is invalid.

## Each change by itself

The workload makes 127,000 sends per second to clients, of which 1,700 carry only feedback, 6,400 to other relays, and 3,000 rounds.

| Change | A | B | C | D | Sends to clients | Kept |
|---|---|---|---|---|---|---|
| 2 rounds per hold instead of 3 | +1.8% | −0.3% | | | +4% | No |
| 4 rounds | −0.8% | −1.3% | +0.5% | −2.1% | −3% | **Yes** |
| 6 rounds | | | +2.9% | +5.6% | −7% | Only above 75% utilization, as before |
| Transit in every second round | −0.4% | −1.1% | | | | No: the egress relay would need the exact added wait |
| The same, against 4 rounds without it | | | +0.1% | −0.2% | | |
| A hold of 8.6 ms | −1.8% | −2.5% | | | −8% | No: p99 was 9.7 ms with it in a ninth of the slices |
| The relay's feedback after 34 ms instead of 25 | +0.5% | +0.1% | | | | No |
| A phase of its own for each thread's rounds | −0.7% | −1.4% | | | | **Yes**, although that is near the error |
| 24 KiB per `sendmmsg` instead of 128 | +1.7% | +1.9% | | | | No |
| 384 KiB | | | −0.7% | −0.9% | | **Yes** |
| `find_downlink` without a branch per entry | | | −1.1% | −0.9% | | **Yes** |
| Prefetching only the part of a key that AVX2 code uses | | | −0.1% | +0.1% | | No |
| The last three and 4 rounds, together | | | +0.2% | −4.3% | | |

A send to a client thus costs about 0.28% of the time per 1% of sends, and a system call with the cache misses that follow it about 2 µs.

IPsec-MB's SSE and AVX code multiplies less than its AVX2 code, and might have been faster on Zen 3. On Zen 5 all three need 279 to 283 ns for a full datagram, against 84 with AVX-512.

## What stands in the way

- **The kernel's cost per datagram.** Datagrams are already full, and a participant gets 760 per second. The record headers are 4% of the bytes, so shortening them would save under 1% of the time (computed).
- **The delay limit.** A receiver needs a send per 8 ms. A longer hold is the only lever of over 2%, and the limit has no room for it.
- **Receiving.** A client sends 200 datagrams per second, and could send fewer only by delaying its audio until the next frame.
- **Transit** is 5% of the sends, and halving them saved under 1%. Not rebuilding its packets would save 0.3% (computed).
- **AES-GCM on Zen 3**, for which [no library of Debian 12](aead-backend.md) uses VAES.

## Wrong guesses

- Wakeups of lightly loaded relays looked like a lever. A third fewer rounds gain nothing, and a third more gain 1 to 2%.
- The HTTP and main threads were 4.8% of one profile. That run was overloaded, and most of it was the JSON of its degraded flows.
- Six rounds cost 7% more than four, although they save another 4% of the sends. That step was not traced.

## Result

At `9603a608`, with these changes and [fewer threads](bug-threads-of-a-starved-relay.md), the reference workload had 294, 309 and 317 participants per core, against 235, 257 and 260 with 0.5.0: 1.20 times, from 1.10. The levers above explain about half of that step.
The threads' share was not measured by itself, and the earlier ratio is from another day.
