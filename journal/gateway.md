# The WebRTC gateway

Browsers cannot speak the overlay's protocol, and relays must stay stateless. A gateway therefore terminates WebRTC and
runs one `ClientCore` per browser.

## Libraries

| Part | Choice | Rejected |
|---|---|---|
| STUN | libre's codec | libnice brings GLib, GnuTLS and UPnP, and an agent with sockets of its own per connection. |
| SDP | libosipparser2 | libre's SDP module negotiates, and cannot just parse. Sofia-SIP shares the prefixes `sdp_` and `stun_` with libre. |
| SRTP | libsrtp2, AES-128-GCM | |

Debian's libsrtp2 uses NSS. One `protect_packet` takes 1.3 us for 100 bytes and 1.7 us for 1,200 bytes (measured CPU
time, three runs of 50,000 packets on a busy machine), so the fixed cost dominates.

## CPU

`bench/gateway/measure_cpu.py` has viewers that each receive 11 videos of 1.44 Mbps and 5 audio tracks, and send nothing,
not even feedback. Measured once each, on loopback, for the forwarding thread:

| Viewers | Core | Per packet | Packets sent |
|---|---|---|---|
| 11 | 26% | 12.3 us | all |
| 44 | 81% | 9.6 us | all |
| 88 | 100% | 6.6 us | 90.6% |

A saturated core thus sends about 150,000 packets per second. SRTP is a quarter of that cost; the rest is not profiled.
Each packet is copied twice into new allocations, and the loop holds nothing back to batch it. `make bench-webrtc` has
replaced that script, and `gateway-cost.md` has the comparison with Janus.

## Layer switches

Each VP8 layer counts its own picture ids. Instead of rewriting them, the gateway removes them: the browser then orders
frames by sequence number, which `StreamRewriter` already keeps continuous. The cost is that no temporal layer can be dropped.

## Resumption

Peers compare several counters of a member: media sequence numbers, state versions, locator versions and filter
sequences. A record cannot hold their current values, because they change with every packet.

- Estimating them from the record's age depends on synchronized clocks.
- Adding a margin fails if a record is used twice, as when the standby dies before it has issued a new one.
- Chosen: an epoch is the upper part of every counter. The browser counts the uses of a record, and the new epoch is
  the record's plus that count.

The price is one skipped gap of about 2^32 per track, which also covers what was lost in the failed gateway. A resumed
receiver starts each track at its first arrival, because a repair request would fetch packets that the previous gateway
has delivered. An old gateway that still runs competes for the relay attachments. It stops when a peer acknowledges a
later epoch and its browser is silent; a peer's word alone would let any member disconnect another.

Simulated, with 40 ms between sites and no directory: peers miss under 300 ms of audio, and the resumed member receives
within 400 ms (`ResumptionTest`). A browser adds its own detection time.

## Messages

A data track would appear to SDK members as media, and a one-way source filter would block its acknowledgements.
Messages are therefore in-band control messages, with one in flight per receiver.

## Results with Chromium

Measured once each, on loopback through a proxy, with the fake camera in H.264 at 20 frames per second:

| Link of one browser | Result |
|---|---|
| 5% random loss each way, 28 s | 568 and 566 frames decoded, no freeze, no further keyframe. Both browsers named the right hops. |
| Downlink policed to 300 kbps for 12 s | One freeze of 1.7 s, then the 320-pixel layer at full frame rate. The 1,280-pixel layer was back within 4 s of the end. |

## What failed

- The first answers omitted the MID and RID extensions from sections that the gateway sends. Chromium then omits them
  from later sections too, so whoever subscribed before publishing could not offer simulcast.
- The HTTP server's content security policy silently blocked the standby's WebSocket.
- Firefox pairs a loopback candidate only with its own loopback candidates, which need a preference and a stored permission.
- On an overloaded machine, Chromium delivered 3 frames per second in VP8 and 20 in H.264. That looked like a fault of
  the gateway, and hid the first bandwidth limit altogether.

## Members that move together

The independent check killed a gateway with three members while the directory had no majority. They all resumed within 0.4 s, heard the fourth member, and did
not hear each other until the directory returned, 6.9 s later. Each knows only the others' previous relays, so they meet only if a new set of relays overlaps an old one.
With six sites in three regions, `SixSiteResumptionTest` shows the same for every seed (simulated).

| Option | Why not |
|---|---|
| Also address the peer at this member's own relays | It needs both to choose the same site. |
| Address it at every site | A failed site's browsers would send 40 records per peer and attempt. |
| Pass locators through a third member | A call of two has none. |
| **Attach to the previous relays too** | Chosen. One of them is in another site, and they close after 5 s like any relay that is no longer published. It costs up to three handshakes per resumption. |

In the real run, the three sites' sets should have overlapped, and 3 replays of its seed and 8 direct attempts did not repeat it. We do not know why they did not; a move of the call
is a guess. Left: a record names relays of up to 4 s ago, so two moves within that time can still need the directory.
