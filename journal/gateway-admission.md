# Running calls come first on a gateway

## Problem

Three faults had one cause: new connections took the media thread's time without a bound.

1. Killing or draining one of three gateways at 70% CPU stopped all audio on the others for 5 to 16 s. Their handshakes delayed media, pages took the delay for a failure and moved, and each move caused another handshake.
2. 300 joins in a second did the same.
3. After half a second of overload, video stayed off for over 10 s. The [controller](gateway-overload.md) cut a bit rate that the handshakes did not depend on, and raised it by 2% per 200 ms.
   At the default `--max-connections`, no video passed at all.

The pages below are simulated: the benchmark's WebRTC stack with the failover rules of release 0.5.0, which never retry a refused join. Each gateway has one core. Unless a
table says otherwise, a figure is one measured run on a shared Intel machine whose speed varied by a third.

## A cheaper handshake

| The server's CPU time per connection, ms | DTLS | SRTP contexts |
|---|---|---|
| Before, a client that prefers P-384 | 6.3 | 4.0 |
| Before, a client that prefers X25519 | 1.3 | 3.6 |
| Now, either client | 1.2 to 1.5 | 0.09 |

- Debian's libsrtp2 derives keys with NSS. Once our own AES-GCM had replaced NSS's, no cipher of NSS outlived a key derivation, so every session loaded and unloaded NSS's modules. One resident context stops that, for every client.
- Most of the 43% that a profile showed in libcrypto was P-384, which the test host's OpenSSL configuration prefers, and so the simulated pages did. The DTLS server now prefers P-256 among the same four groups. **A client that prefers X25519
  gains nothing from this.** It only keeps clients from choosing the expensive curves. HTTPS keeps the host's configuration.
- Skipping the chain check of the self-signed certificates gained nothing measurable, and was not kept.
- With cold caches a handshake takes 2.6 ms, a third of it in OpenSSL 3.0's decoding of the certificate.

This alone took the gap after a kill from 8.1 s to 1.5 and 2.4 s, still with 47 and 90 moves from running gateways.

## The worker

A resumption takes about 2 ms and is a running call, so it stays on the media thread and never waits. TLS, SDP and DTLS steps go to one thread with nice +5 and `SCHED_BATCH`.
With it and the first admission rule, the gap after a kill was 0.54 s, without moves.

| Option | Result |
|---|---|
| `SCHED_IDLE` | Not built: it starves beside a saturated media thread, and on any busy host. |
| A lower priority for the whole HTTP thread | Not built: heartbeats and tunnels' media use it. Only the handshake's completions run on the worker, and the socket stays on its thread. |
| Earliest deadline first, with 0, 0.5 and 1 s per class | In a backlog of TLS handshakes every entry was overdue, so the order was lost: 7 new pages took over 2 s to connect, and moved. Now the order is strict, and the oldest job gets every fourth turn. |
| TLS steps count towards the bound of requests | 571 refusals each caused another TLS handshake, and 229 of 300 joins succeeded. With that, the strict order and the pacing of joins below changed together, 300 did. |
| No bound of TLS steps | The server's connection limit closed sockets whose steps stayed in the queue. Found by reading. The oldest unstarted handshake is now refused, and started ones go first. |
| Holding all messages behind an offer | Not built: a `resume` would wait behind a standby's offer, and a `leave` before a close would be lost. Only offers and their confirmations are ordered. |

A pause was harder than a kill, because a page needs 0.5 s to notice it. The gap was 1.4 to 1.8 s, and fell to 0.8 to 1.06 s with three changes, which were measured only together:

- Standbys' jobs wait for up to 1 s while rounds exceed 20 ms. They had taken a fifth of the core during the resumptions.
- The browsers' socket is read only up to the round's start. One round had read it for 250 ms, and the clients, whose sockets stayed unread, then opened direct sessions.
- Audio is no longer flushed packet by packet, so a long round sends one datagram per browser.

## Admission

| Audio-only members in calls of three, each with a standby | 45 | 90 | 135 | 180 | 225 | 270 | 315 | 347 |
|---|---|---|---|---|---|---|---|---|
| Media thread's CPU | 0.27 | 0.48 | 0.66 | 0.83 | 0.93 | 0.93 | 0.92 | 0.89 |
| Audio delay at p99, ms | 11 | 11 | 17 | 21 | 45 | 64 | 197 | 2,488 |

A saturated thread batches, so audio survives to about 1.65 times the load that the first columns extrapolate to one core. Joins stop where the failure of one other gateway would give 1.35, and standbys at 1.5.
With video in calls of five, 20 and 40 members took 0.33 and 0.62. The constants of a member's estimated cost, and a video packet's 0.4 of another packet's, are rough fits to these points.

After the redesign, a received video costs 0.0005 of a core from the same gateway, and a member of a call of six 0.007, or 0.011 if all others are elsewhere. So a video's estimate is now 0.001, not 0.002.

- **A time constant of 250 ms refused joins at 60% CPU.** Noise, the joins' own work and the worker's time added up to the limit. It is now 1 s, the worker's time counts as usable, and a new member's estimate decays as the measurement rises.
- **A limit of 92% admitted 72 video members** at 20 joins per second, and the gateway kept shedding. At 85% and 10 joins per second it admits 65 to 71, and sheds nothing.
- **A fixed estimate for a member without an offer** admitted 14 video members in 100 ms at 75% CPU. It is now at least the present members' mean.
- **Refusals were the overload.** Each refused join scanned the whole video queue when its client was destroyed, 2 ms with a full queue. 300 joins per second at 75% CPU then delayed audio by 0.7 s and moved 39 pages. Queued items now
  hold a handle. A final refusal creates no client, and lists at most 8 gateways.
- Two joins start per round, and none after a long round. Together with counting the worker's time, and a limit of 75 ms instead of 40 ms for the read delay, 291 to 300 of a burst of 300 were admitted instead of 232, and no video was shed.

## Shedding video

`RankScheduler` orders the video by layer, then by the browser's age. A shed layer is also declined at its sender, since receiving it is about 40% of its cost. That breaks three assumptions of the relay's use. A model of the thread
(`video_scheduler_test.cc`) showed each:

| As in the relay | Simulated result | Now |
|---|---|---|
| Only a missed deadline lowers the cutoff | If reception alone saturates the thread, nothing is served, which looks like a pause: audio was 3 to 24 s late. | A read delay that does not fall lowers it too. Round durations failed as that signal, because a round's reads are capped. |
| The cutoff's step doubles every 100 ms | The traffic follows 400 ms later, so 31 browsers were admitted where 4 fit, again and again. | Four layers probe the cost, and then as many are admitted as fit. |
| A deadline of 200 ms | A stall of 150 ms at 90% load shed a third of the browsers. | 400 ms |

The relay's `RoundBudget` was not reused: its minimum of 16 packets and its inputs belong to the relay's send path. The old controller asked senders without layers for a lower rate. Now a browser gets such a video whole or not at all.

## Results

Four alternated runs on a quiet AMD EPYC, five experiments at a time on separate cores. Gateways were at 62 to 78% CPU before a fault.

| Worst gap, s (moves from running gateways) | 0.5.0 | Now |
|---|---|---|
| Kill: audio | 5.0 to 8.6 (905 to 1,426) | 0.39 to 0.49 (0) |
| Pause: audio | 2.7 to 3.1 (331 to 672) | 0.82 to 0.92 (0) |
| Drain: audio | 6.4 to 8.9 (615 to 1,360) | Under 0.2 (0), in three runs. The page simulator crashed in the fourth, and the cause was not traced. |
| 300 joins in a second: audio; video | 0.68 to 1.04; 13 to 16 (0 to 20) | Both under 0.2 (0) |
| 100 joins in half a second: video | 6.0 to 11.5 (0 to 8) | Under 0.2 (0) |

On the shared machine, 360 video pages were offered to two gateways, three times each. Release 0.5.0 admitted all, and no video passed. Now 91 to 100 are admitted, and no running call has a gap.
Two busy processes on each gateway's core for 2 s gave a video gap of 2.9 s, and none in audio.

## Left

- A pause has little margin: 0.5 s of detection, and 65 resumptions whose link handshakes and reports take 125 ms of a thread that is then saturated. While the host stole 1.2 of the 8 cores, the gap was 1.4 s.
- While 300 video joins per second are refused at 70% CPU, the refusals take a fifth of the core, and a quarter of the running videos stopped for 1 to 4 s. Audio had no gap.
- The first cut after a sudden overload is about half of the browsers, which is often too deep.
- Members that are muted when they are measured, and calls that grow through other gateways, add load after their admission.
