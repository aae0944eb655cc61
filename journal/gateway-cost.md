# The gateway's CPU time, beside Janus's

## Problem

The goal is 1.5 times Janus's participants per gateway core, with SRTP. The only figure came from viewers that sent nothing, not even
feedback (6.6 µs per packet), and Janus had never run beside it. With uplinks, feedback and calls of 3 to 12, the gateway turned out to
cost about 14 µs per delivered packet at saturation.

All figures are measured on one 8-vCPU virtual machine (AMD EPYC), on loopback. The same trial differs by up to 30% in CPU time from one
minute to the next, so gains below about 5% cannot be seen.

## The benchmark

`listcast-bench` got three more forwarders, so the traffic, the verification, the limits and the search are the relay benchmark's own code.

- **The participant** is `bench/peer/webrtc_connection.cc`, on the gateway's DTLS, SRTP, SDP, RTCP and `ReceiveStream`. Using the whole
  `PeerConnection` was rejected: its congestion controller would lower the offered load when the server is slow, and each change of the
  gateway would change the generator. SRTP on both sides of a gateway trial is the same code; Janus and the browser tests check it independently.
- **Janus ignores loopback interfaces**, and libnice binds its sockets to the candidate's interface, so it cannot answer 127.0.0.1. All
  WebRTC trials therefore run in a network namespace with a veth address. Packets still take the loopback path. Although ICE-lite, Janus sends
  checks of its own, and stalls until they are answered.
- **One receiver report for all streams made Janus look better**: 42 participants passed once, in 37 MiB. A trial with 2% loss showed that it then
  retransmitted nothing. It seems to keep a stream's packets only once a report has given it that stream's round-trip time, and to apply a datagram to one
  stream. With a datagram per stream, as Chromium sends them, it retransmits and uses 91 MiB. Its repair is still incomplete at a round trip below 1 ms, which
  can only lower its cost.
- Members that join in the same instant run their periodic reports in the same round, so joins are 13 ms apart.

## Janus's best configuration

37 participants, three to five runs each. None passed.

| Variant | Cores | p99 ms |
|---|---|---|
| A thread per connection (its default) | 0.93 to 0.99 | 25 to 83 |
| **One event loop** | 0.82 to 0.87 | 17 to 24 |
| Four event loops | 0.89 to 0.92 | 28 to 32 |
| One, with AES-CM and HMAC-SHA1 instead of GCM | 0.95 to 0.99 | 30 to 55 |
| One, with `min_nack_queue = 0` | 0.81 to 0.85 | 16 to 23 |
| One, with jemalloc preloaded and `G_SLICE=always-malloc` | 0.80 to 0.84 | 10 to 17 |

A profile by 10 ms intervals shows its tail: in the first 20 to 30 ms of every second, up to half of the samples are in `free`, and almost none in sends. That
fits the once-per-second expiry of all retransmission buffers. jemalloc shortens the pause, and with it 30 participants passed one trial of three. It is not part of Debian's
package, so the benchmark does not use it. If it gave Janus 30, the ratio would be 1.5.

## The first profile

57 participants, saturated: kernel 35%, the gateway's own code 29%, libsrtp2 with NSS 17%, libc 16% (allocation, and NSS's locks), the links' AES-GCM 1.5%.

## Each change by itself

57 participants, five alternating runs of 4 s, with the relay's hold off so that it does not hide the gateway. A busy gateway batches more, so its CPU time understates a
gain, and the delay shows it.

| Change | Cores | p50 ms | Passed | Kept |
|---|---|---|---|---|
| Before | 0.98 to 0.99 | 2.6 to 23 | 0; four lost 7 to 10% | |
| libsrtp2 gets the links' AES-GCM (`srtp_replace_cipher_type`) | 0.92 to 0.96 | 1.1 to 2.2 | 3 | Yes |
| Then: a video packet is released when feedback confirms it, not after 1 s | 0.91 to 0.95 | 0.9 to 1.5 | 5 | Yes. Memory fell from 124 to 56 MiB. |
| Then: jemalloc, preloaded | 0.85 to 0.94 | 0.6 to 1.3 | 5 | No: about 1%, for a dependency of every node |

A second series:

| Change | Cores | Relay's cores | p50 ms | Kept |
|---|---|---|---|---|
| Both changes above | 0.80 to 0.96 | 0.24 to 0.27 | 0.5 to 1.9 | |
| Then: flat maps for the five lookups per packet | 0.82 to 0.96 | 0.26 to 0.28 | 0.5 to 1.4 | No, although they were 4% of the profile. The rows below include them. |
| Audio packets of equal size, as an upper bound on RTP padding for GSO | 0.84 to 0.93 | 0.25 to 0.28 | 0.6 to 1.2 | No: within the noise |
| **Rounds at least 1 ms apart** | 0.69 to 0.87 | 0.19 to 0.23 | 2.3 to 3.3 | Yes |
| Rounds at least 2 ms apart | 0.72 to 0.85 | 0.18 to 0.20 | 4.2 to 5.1 | No: p99 reaches 8 to 11 ms |

The wrong guess was that a hold could gain nothing, because a saturated loop batches by itself and a browser gets only about one frame per round. But the gateway
had woken in the middle of a browser's frame and passed it on in pieces, and the relay had paid for waking it. The larger effect is indirect: above 25% utilization the relay
holds packets for 8 ms, which leaves the gateway 2 ms of the limit. With the default hold, 57 participants failed three trials of three at a p99 of 15 to 18 ms, and with
1 ms rounds the relay stayed below its threshold and all three passed at 5 to 8 ms. The price is 1.5 ms more delay at the median, also on a lightly loaded gateway.

Not tried: GRO on the browsers' socket, which merges nothing that arrives datagram by datagram on loopback, and removing the copy in `OutboundTranslator` (all copies together are 3%).

## Result

Participants per core, in three alternating searches. The older gateway's search followed each.

| | Calls of 3 to 12 | Calls of 6 |
|---|---|---|
| Janus | 22, 19, 22 | 18, 18, 12 |
| Gateway before these changes | 37, 42, 45 | 36, 42, 24 |
| Gateway | 45, 45, 45 | 54, 54, 30 |
| Gateway and relay on one core | 45, 45, 45 | 36, 42, 30 |

The goal was already met before the changes, because of Janus's pause. In CPU time at 37 participants, Janus needs 1.4 times as much as the gateway, and 1.05 to 1.2 times as much as gateway
and relay together. The first column hides the gain: the eleventh call has 12 members, and takes the load from 42,800 to 73,100 packets per second. That load passed
short trials, as did 67 participants once, but never three long ones. The host was slow during the third search with calls of 6.

Three trials near capacity lost 4 to 15% of the packets, two of them at a p99 of only 8 and 10 ms. Whole videos seem to have stopped after a short stall. The cause was not traced.

## What bounds it

At 73 participants, before the 1 ms rounds: `sendmsg` 32% (half of it is the receivers' side of loopback), `recvmmsg` 6%, the gateway's own code 35% with no function above 2.2%,
libc 11%, libsrtp2 without its cipher 5%, AES-GCM 4%, and the WebSockets' thread 3.5%.

- Each browser has a whole client. A packet for five browsers is sent by the relay, received, decrypted, reassembled and ordered five times, each in memory that has left the cache.
  Only making the gateway the last Xcast hop removes that.
- SRTP packets have the sizes that their senders chose, so a send carries one frame or one audio packet: about 0.35 sends per packet (computed). The relay cuts records into equal datagrams,
  and needs about 0.1.
- The relay's hold and the gateway share the 10 ms. A relay that also serves other clients is above 25% utilization, and then p99 is 15 ms or more at these loads. `held_time` could account for a gateway's share.
- mediasoup with SRTP has not been measured with this generator.
