# The gateway's wakeups, allocator and pages

**Problem.** With 72 browsers, the HTTP thread took 5.7% of the gateway's time for 720 heartbeats per second, or 50 µs each. Every message woke that thread, which preempted
the media thread, wrote one message and slept. An idle media thread woke twice per event: once from the sleep that spaces rounds, and once from `epoll`.

The method is that of [the input hold](gateway-input-hold.md): ratios of paired runs with 60 browsers. Differences below 3% are noise.

| Change | Result | Kept |
|---|---|---|
| The HTTP thread does not preempt (`SCHED_BATCH`), and periodic tasks share a grid of 20 ms | Its share of the profile falls from 5.7 to 3.3%. Ratios 0.97, 1.03, 1.04, 1.00 | Yes |
| Huge pages for resident memory, as in a relay | 0.94, 0.95, 1.02, 0.99 | Yes |
| No sleep after a round that has waited over 1 ms for its input | Not measured alone | Yes |
| **The three together** | **0.91, 0.88, 0.91, 0.91**; with one audio call 0.88, 0.83 | |
| jemalloc | 0.98, 1.03, 1.03, 0.98, and 10% more memory | No |

One instant for all heartbeats was not tried: 130 writes in a row would delay media by 1.5 ms.

**Wrong guess.** I expected fewer wakeups to make a join cheaper. It stayed at 11.3 ms on this machine. Its profile then was 33% handshake worker (DTLS 27%), 44% media thread and
20% HTTP and telemetry. No function of the last two has over 3%: a join is many short wakeups with cold caches, spread over JSON, X25519, STUN's HMAC and TCP.

**What remains,** with 84 browsers at 6.3 µs per delivered packet. The prototype, without pacing, membership or telemetry, needs 4.1.

| Work | Share |
|---|---|
| `sendmsg`, with the receivers' half of loopback | 33% |
| Delivery to each receiver: roster, order, counters, RTP rewriting, history | 19% |
| Transport-wide feedback and the congestion controller | 9% |
| AES-GCM and batches | 9% |
| `recvmmsg`, routes and the input queue | 7% |
| Heartbeats and other signaling | 4% |
