# The gateway's path to a browser

For each receiver, a packet was parsed and encoded twice, allocated three times, copied into libsrtp2's buffer and then into a batch, and usually sent alone. A prototype
needed 4.1 µs per delivered packet where the gateway needed 21.

## Design

| Part | Chosen | Rejected, and why |
|---|---|---|
| A receiver's packet | `OutgoingPacket`, from a pool: its own header and a reference to the shared payload. It is released at its feedback. | One ring per browser: a lost packet blocks its head for a second. |
| Encryption | The header and payload are copied into a batch on the stack and encrypted in place with the links' AES-GCM. The sender keeps a replay window too, so it refuses an index that would repeat a nonce. | Encrypting from the shared payload needs contiguous input, which the shortened VP8 descriptor and padding break. libsrtp2 stays for AES-CM, and as the oracle of `SrtpOracleTest`. |
| Batches | `BatchPlanner` groups video by stream, pads runs to one size from a credit of 3% of the bytes, and ends each with an audio or RTCP packet. A limited link gets no padding, and its audio first. | |
| The hold | First 4 ms per receiver. It then [moved to a call's input](gateway-input-hold.md). | |
| The estimator | `FeedbackGate` keeps half a second of a clean link's feedback, and replays it at the first loss or 10 ms of queue, and every 5 s. | Updating less often leaves the work per packet, and needs more memory. |
| Cache misses | The fields that each packet uses are adjacent, and prefetched together. | |

## Measured

On an idle 32-vCPU AMD EPYC VM, in three alternated rounds, with `listcast-bench trial --forwarder gateway-and-relay --duration 3`. "Now" includes local delivery, shared sessions and the
input hold. Each lever was switched off in a scratch build.

| µs per delivered packet | Browsers | Rounds |
|---|---|---|
| Before (`edefee46`) | 24 | 26.9, 28.8, 27.1 |
| Now | 24 | 11.4, 11.6, 10.0 |
| Now, twice per round | 96 | 8.2, 7.6, **11.5**, 8.4, 8.2, 8.9 |
| Without padding | 96 | 8.9, **13.6**, 7.3 |
| Without `FeedbackGate` | 96 | 8.9, 8.4, 8.3 |
| With libsrtp2 and its own cipher (NSS) | 96 | **14.8**, **17.8**, 8.8 |
| Now | 138 | **8.5**, **10.7**, **6.7** |

A bold trial overloaded the core, shed video and lost 11 to 50%. **These trials do not resolve the gain of padding or of the gate**: both are within the spread, and the prototype's were 0.2 and 0.5 µs.
References and the new SRTP landed together with the hold, and were not measured alone. On a busy Xeon VM, prefetching gave 7.8, 8.1 and 8.4 µs against 8.0, 8.5 and 7.8, which shows
nothing either. Only profiles show the last two: `trim_history` and `select_format` fell from 5% of the thread's time to 1.2%, and the congestion controller takes 0.6%.

That Xeon later needed 5.6 to 5.8 µs with 90 browsers. Its profile: kernel 42%, `webrtc` and `rtp` 23%, `client` 11%, `gateway` 8%, libc 5%, AES-GCM 4%. No function of ours had over 1.5%.

## Against the WebRTC baseline

`8f53a7b39c59` against `b4eee4226ebb`, on an idle EPYC VM, in three alternated rounds of `listcast-bench trial --duration 2`. A trial passes with at most 0.1% loss and 10 ms at p99.

| Forwarder | Browsers | µs per delivered packet | p99, ms | Passed | KiB per browser |
|---|---|---|---|---|---|
| Baseline, `gateway-and-relay` | 30 | 21.3, 20.8, 21.9 | 6.4, 7.8, 8.8 | 3 | 591 |
| Now | 78 | 7.9, 6.8, 7.8 | 5.7, 5.5, 5.7 | 3 | 283 |
| Now | 102 | 7.3, 7.2, 6.6 | 6.6, 6.1, 5.8 | 3 | 275 |
| Baseline, `gateway-per-member` on six cores | 90 | 19.0, 18.8, 19.0 | 10.01, 10.0, 9.96 | 2 | 746 |
| Now | 90 | 14.5, 14.3, 13.9 | 8.6, 8.6, 8.7 | 3 | **798** |
| Now | 240 | 12.7, 12.4, 12.6 | 10.9, 10.4, 10.6 | 0 | 665 |

One core thus carries at least 3.1 to 3.5 times the [baseline's](baseline.md#webrtc-baseline) 33 and 29, where the goal is 5 times, and a packet costs 7.2 µs against the goal's 5.5. Loads between 102 and 138 were not tried.
With one browser per call and gateway, the capacity lies between 15 and 40 per core, so the goal of 2.1 times is not shown, and memory per browser has grown by 7%.

| 8 cores, one trial each | 576 browsers | 720 | 864 |
|---|---|---|---|
| One gateway | 7.9 µs, p99 5.9 ms | 7.8 µs, 6.4 ms | 7.7 µs, 51 ms, 1.1% loss |
| 8 gateways | 7.9 µs, p99 5.9 ms | 7.9 µs, 26 ms | 7.6 µs, 12.6 ms |

`reference-webrtc.json` now fits 32 cores: seeds 1 to 3 were valid and passed every check. `participants_per_server_core` was 81.0, 84.5 and 85.4. That is 2.3 times the baseline's 36.0, which was not run again, and the goal
is 2.5 times. Added delay was 11.1, 8.5 and 8.1 ms at p99, and the longest gap after the gateway's failure 888, 869 and 965 ms. The load generator used 4.2 to 4.6 cores.

## Real browsers

`tests/e2e/measure_call_quality.py` on the same EPYC VM: two senders of 1.5 Mbit/s, speech, and links of 15 ms. Each cell is the median of three runs of 25 s, before / after. No run had a freeze.

| Receiver | Downlink | Video jitter buffer, ms | Audio jitter buffer, ms | Concealed audio, % |
|---|---|---|---|---|
| Chromium, VP8 | Clean | 12 / 14 | 62 / 61 | 0.26 / 0.24 |
| | 1% loss | **33 / 45** | 61 / 61 | 0.23 / 0.25 |
| | 10% loss | 48 / 48 | 71 / 78 | 0.25 / 0.42 |
| | 1.2 Mbit/s | 54 / 63 | 74 / 82 | 0.24 / 0.25 |
| Chromium, H.264 | Clean | 11 / 14 | 60 / 57 | 0.22 / 0.18 |
| | 1% loss | 38 / 43 | 61 / 61 | 0.22 / 0.25 |
| | 10% loss | 46 / 48 | 75 / 77 | 0.34 / 0.33 |
| | 1.2 Mbit/s | 29 / 12 | 72 / 80 | 0.20 / 0.25 |
| Firefox, VP8 | Clean | 19 / 25 | 64 / 65 | 0.22 / 0.25 |
| | 1% loss | 21 / 25 | 61 / 63 | 0.20 / 0.21 |
| | 10% loss | 33 / 32 | 74 / 61 | 1.45 / 1.26 |
| | 1.2 Mbit/s | 78 / 57 | 91 / 87 | 0.27 / 0.27 |

The limited link's runs differ by up to 37 ms within one build. Only the bold cell's ranges were far apart (29 to 37 against 40 to 47). The hold had delayed NACKs, and had counted as round-trip time, which Chromium
adds to its buffer once it sends NACKs. A NACK now ends the hold, and replies state their delay. That case then gave 36, 36, 43 and 44 ms against 35, 41, 46 and 47, on the busy Xeon. The other cases were not repeated.

**H.264 in the prototype.** Its buffer had grown by 8 to 12 ms with both the hold and padding, in two runs each. In three more runs per variant:

| Prototype | Jitter buffer, ms |
|---|---|
| Neither | 30.9, 29.7, 28.2 |
| Padding | 31.2, 26.9, 27.2 |
| A hold of 4 ms | 34.5, 35.8, 33.7 |
| The hold, with audio as the last segment | 29.0, 28.0, 31.4 |
| All three | 31.4, 29.2, 33.1 |

Padding has no effect, and the interaction did not recur. The hold adds 0 to 5 ms. `jitterBufferMinimumDelay` equalled the target, so that is Chromium's jitter estimate, and not lip sync. In the gateway, H.264 on a clean link had
14.4 ms, 13.6 without padding and 11.9 without the hold.

## A join

DTLS was 28% of a join's CPU time and SDP 3%. The rest is spread over wakeups, WebSockets and the client. The server's handshake, in µs with warm / cold caches, means of 300:

| | µs |
|---|---|
| Before | 898 / 1,265 |
| X25519 first | 787 / 1,116 |
| And no certificate chains (kept) | 761 / 1,081 |
| And short lists of ciphers and signature algorithms (not kept) | 741 / 1,061 |

`listcast-bench joins` gave 12.5, 13.8 and 10.9 ms against 12.9, 14.4 and 13.2 before, **far from the goal of a quarter**. A third of the handshake is OpenSSL 3.0's decoding of the browser's certificate, which
lists all decoders each time. Another TLS library, or a standby that starts DTLS later, would be the next step.

## Wrong guesses

- `std::ranges::copy` between two spans became a slow loop, 4.4% of the core. `memcpy` of a short header then became `rep movsq`, 1.4%. A copy of a fixed size replaced it.
- Expiring a stream's history by the clock would have dropped the last frame of a static screen before its repair. It expires relative to the newest packet.
- mediasoup was not measured again: its npm package downloads the worker or its sources from other hosts.
