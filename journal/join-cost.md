# What a join costs the gateways

**Goal:** a quarter of 19 ms, or of the baseline's 10 to 13 ms. **Missed:** `listcast-bench joins` went from 10.1 to 9.8 ms (medians). A TLS browser's memory halved.

## Where the time goes

`joins` runs one browser at a time over plain HTTP, so every step wakes a sleeping core with cold caches. `idle` joins 200 browsers 13 ms apart in calls of 3 to 12, follows redirects, and has TLS here.
Measured with `perf` on a busy machine before the changes, in ms for the active connection and the standby together. The columns include periodic work, which the benchmarks subtract.

| Step | `joins` | `idle`, TLS | Least possible | How that was counted |
|---|---|---|---|---|
| DTLS | 2.9 | 1.9 | 0.30 | Two X25519 operations of 36 µs, a signature of 21 µs and a verification of 55 µs, twice (`openssl speed`) |
| of which decoding the browser's certificate | 1.0 | 0.8 | 0 | |
| TLS handshakes | none | 1.0 | 0.23 | The same without a verification, for 2.5 connections |
| TCP, WebSocket and the HTTP thread | 2.9 | 2.9 | 0.3 | Estimated: about 60 system calls of 5 µs |
| SDP: parsing; the answer | 0.3; 0.2 | 0.9; 0.3 | 0.1 | Estimated from the bytes. Each join makes every member negotiate both connections. |
| JSON and requests | 0.6 | 1.0 | 0.1 | Estimated from the bytes |
| ICE checks | 0.6 | 0.4 | 0.05 | Estimated: one send and two HMACs per check |
| Sessions with the directory and the relays, and the member's reports | 1.6 | 1.8 | 0.4 | Estimated: about ten X25519 operations |
| The media thread's wakeups | 1.5 | 0.3 | 0 | |
| Health pings of an otherwise empty gateway | 0.3 | 0 | 0 | |

The limit is thus about 1.5 ms. The same DTLS handshake takes 0.33 to 0.55 ms in a loop, 0.9 in the burst and 1.4 alone, so most of the distance is cache misses and wakeups, and no step dominates.

## Changes

| Change | Own gain |
|---|---|
| An OpenSSL library context with only the needed key types, decoders and ciphers | The certificate takes 0.08 instead of 0.24 ms of a warm handshake. Without the filter of ciphers: 0.135. |
| SDP is split into views, without libosip2 | Not measured alone. The library's share of the burst was 0.3 ms, and the copies around it 0.3. |
| TLS without Asio's four buffers of 17 KiB | 452 → 320 KiB per browser with its standby |
| The WebSocket messages of a round share a write | Not measured alone |
| A finished DTLS handshake is freed at once, and only its last flight stays | 285 → 216 KiB for a silent browser. One that sends media had freed one of its two. Chromium and Firefox accept the repeated flight. |

Three alternated runs on a quiet AMD EPYC, with everything else that changed meanwhile:

| | Before | After |
|---|---|---|
| `joins`, ms | 10.14, 9.99, 11.76 | 9.13, 9.77, 10.70 |
| `idle` with TLS: a join, ms | 12.97, 11.37, 13.30 | 10.53, 10.12, 9.20 |
| Its memory per browser, KiB | 434 | 225 to 227 |
| Its CPU per silent browser, ms per second | 1.27, 1.29, 1.46 | 1.23, 1.41, 1.40 ([later lowered](quiet-heartbeats.md)) |

The test host's OpenSSL configuration prefers P-384, which makes the benchmark's own TLS client cost 21 ms per join. These runs had `OPENSSL_CONF=/dev/null`, which gives the X25519 that browsers send.

A later trace of one join and its standby had about 90 wakeups of three threads, and no function above 1% except the kernel's switch and wakeup. An idle media thread now [does not sleep between rounds](gateway-rounds.md), and a
DTLS flight is no longer followed by a poll job, which together gained about 5%. The handshake thread is 29% of what remains.

## What stands in the way

| Option | Assessment |
|---|---|
| A standby that connects only when needed | Saves about half. But a failover then takes four more round trips, where seeds already reach 1.0 s, and a failed gateway's handshakes all arrive at once. |
| No standby: the record carries the SRTP keys, and the page restarts ICE | Saves half of the join, of the idle time and of the memory. The page would lose the second connection by which it tells a gateway's failure from its own link's. Not built. |
| Our own DTLS handshake | Would save about 2 ms, and put a hand-written TLS stack on a public port. |
| jemalloc for OpenSSL | Within the noise of a warm loop |

Even the first gives about 5 ms. At 10 ms, 400 joins per second take 4 cores and a burst of 2,000 takes 20, against 240 cores for 200,000 silent browsers (extrapolated), so the idle cost matters more.

## A second attempt

**Goal:** half of 7 to 8 ms. **Missed:** `joins` is unchanged within the noise, and `idle` with TLS takes about 0.9 times as long.

The machine was busy, so both versions ran at once on the same CPUs, which makes `joins` repeat within about 3%. Its figures are about 1.4 times those of a quiet one.

| ms per join | Release 0.6.0 | After | Ratios |
|---|---|---|---|
| `joins` | 11.07, 11.17, 11.03, 10.01 | 11.03, 10.69, 10.99, 10.12 | 0.96 to 1.01 |
| `idle` with TLS | 13.32, 13.01, 14.03, 10.83 | 11.62, 11.35, 13.25, 11.44 | 0.87 to 1.06 |

Three pairs with and without only the changes below gave 0.99 to 1.01 for `joins`, and 0.94 to 0.98 for `idle`. Their own gains are from one pair of profiles of `idle`, with 16.5 ms per browser in all:

| Change | Own gain, ms | With a warm cache |
|---|---|---|
| Boost.JSON's parser builds the requests | 0.69 to 0.37 | 20 kB of SDP: 159 to 33 µs for the library alone |
| It also quotes the answer | 0.39 to 0.22 | 54 to 17 µs |
| An answer is appended to one string, with compiled formats | 0.31 to 0.20 | Chromium's offer for a call of six: 36 to 15 µs, and the same text |
| One TLS ticket instead of two | All of TLS: 1.72 to 1.57, which is near the noise | |
| `EventLoop::post` wakes the loop after it has released the mutex | Waits for mutexes in `joins`: 0.27 to 0.01 of 13.8. It gains only where both threads share a CPU. | |

The first three run on the media thread, for both connections of every member at each join: a browser of `idle` gets 4.8 answers.

| Share of the profile afterwards, % | `joins` | `idle`, TLS |
|---|---|---|
| Sleeping and waking threads | 19 | 7 |
| Sends, which on loopback include the receiver's stack | 13 | 11 |
| DTLS | 20 | 12 |
| of which OpenSSL 3.0 decodes the browser's certificate | 5 | 3 |
| TLS handshakes | none | 10 |
| The member, with its directory and relay sessions | 8 | 11 |
| JSON; SDP | 4; 3 | 7; 7 |
| ICE checks | 4 | 3 |
| Tokens and records | 1 | 1 |

The rows overlap where a step sends. The rest is the HTTP thread, reports and periodic work, in pieces of about 1%.

| Tried | Result |
|---|---|
| jemalloc for the whole process; huge pages for the heap; a larger thread cache in glibc | 0.92 to 1.12 times in `joins` and `idle`, with no consistent gain in `joins`. jemalloc gained 7% in two of three pairs of `idle`. |
| SDP and DTLS steps on the media thread, without the handshake thread | 0.94 to 0.97 times in `joins`. Not kept: that thread [protects the media](gateway-admission.md). |

Huge pages for the code were not tried: the kernel has none for files, and the systemd unit forbids a copy. Nor was a cached HMAC for ICE checks, which is 2% and needs a STUN encoder of our own.

**What stands in the way.** Removing all of DTLS, JSON, SDP and the ICE checks would save 31% of `joins`. Half needs one of the designs above, without a second connection.
