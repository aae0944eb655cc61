# Repair between a gateway and a browser

Release 0.3.0 concealed audio at the full loss rate, froze 55 times a minute at 10% loss, and froze for good when Chromium paused a
simulcast layer. The cases (B to F) and the final figures are in [docs/gateway.md](../docs/gateway-media.md#call-quality). All runs here are measured,
last 40 s each, and shared 32 cores with builds at a load average of 30 to 120. The link emulator's timer error was 3 to 75 ms at p99.

## Audio

| Option | Result |
|---|---|
| NACK | Not built. A repair takes a round trip plus 20 ms, and tracks are delivered in order, so the wait conceals more than the one lost frame unless the jitter buffer has already grown. |
| In-band FEC from the worst receiver's loss | Not built. It needs a feedback path through the overlay, costs all receivers bits for one, does nothing for ffmpeg senders, and Opus adds it only to speech: with Firefox's test tone, 25 of 1,377 packets had FEC at 10% reported loss. |
| RED that the gateway generates | Chosen for Chromium. At 10% loss, 0.09 to 0.41% concealed in 5 runs. |
| Every packet twice, 10 ms apart | Chosen for Firefox, which has no RED: 0.4% concealed at 10 and at 15% loss. In Chromium at 10% loss, 0.71 to 1.26% in 5 runs, at twice the packets. |

The uplink has Chromium's own RED, always on, which costs about 32 kbit/s during speech. Firefox has only in-band FEC there: 4.2% concealed at 15% loss
(one interval of 5 s), against 0.3 to 0.7% with Chromium. That bounds a Firefox sender.

Wrong at first: a duplicate was the same SRTP datagram, which the replay window discards. Transport-wide feedback then reports loss after repair, so an
audio-only Firefox downlink could never get a verdict. A duplicate now has its own sequence numbers, and the jitter buffer discards it by its timestamp.

## Video

A receive-only Chromium does not know its round-trip time, so it repeats a NACK every 100 ms, and one lost NACK or retransmission is a freeze. Three changes address that:
the gateway answers reference times (RFC 3611), retransmits on transport-wide feedback, and sends retransmissions twice above 1.5% loss.
Freezes per minute at 10% loss, with one removed at a time, side by side:

| Build | 30 ms round trip, 5 runs | Retransmitted bytes |
|---|---|---|
| 0.3.0 (2 earlier runs) | 49.5, 61.5 | 11% |
| All three | 0, 1.5, 3, 3, 7.5 | 20 to 23% |
| No reference times | 3, 3, 4.5, 7.5, 12 | 20 to 23% |
| No repair on feedback | 0, 1.5, 9, 12, 21 | 21 to 23% |
| No duplicates | 0, 1.5, 4.5, 4.5, 9 | 12 to 15% |

Any two give most of the gain, and the noise hides the rest. The duplicates stay for longer links: at a round trip of 100 ms, 6 and 6 freezes
with them, and 6 and 22.5 without, with a jitter buffer that was a quarter to a third shorter.

A late retransmission counted as repaired although the sequencer had skipped it, because the two had separate timers. The sequencer's own count of
skipped packets now triggers the keyframe request. Only the start of a keyframe ends a request, since the gap can be inside one.

## Paused layers

Chromium pauses a layer without notice, and keeps sending its sender reports and probes. A fixed silence timeout would also pause a still screen and every layer in an outage. The
video-layers-allocation extension is not offered by default, and Firefox lacks it. So a layer is paused if it is silent for 500 ms while another sends frames, and the gateway
mutes its track, which the client core already plans around. The receiver's picture stood for 0.63 to 0.80 s in 4 pauses, and 0.09 to 0.11 s at the returns.

Left: when an uplink falls from unlimited to 500 kbit/s under 2 Mbit/s of simulcast, the picture stood for 3.7 s (one run), while Chromium's queue overflowed.
Behind 500 kbit/s, Firefox keeps its top layer at about 2 frames per second instead of pausing it, and receivers stay on it.

## The sender's bit rate

- "180p for 9 s" was no slow estimate: that was 1.25 Mbit/s after 1 s. At its start value of 300 kbit/s Chromium scales the camera down, and scales up one step per few seconds.
  With `x-google-start-bitrate=700`, 3 of 3 late publications had 360p from the first second.
- After a slow period the estimate rises by 8% per second, and nothing in RTCP makes Chromium probe. A higher maximum bit rate in the SDP does. `b=AS` would also replace the
  encoder's own maximum, so the client sets and clears `x-google-max-bitrate` in the section without an encoder. Full rate returned after 3.0 to 3.3 s instead of 16 to over 40 s.
  The 3 s is partly the phase of a 4 s interval; expect 2 to 7 s, and more after a slow period of over 32 s, when probes back off. A provisional answer worked too, but is not portable.
  Firefox reports no estimate and ignores the parameter, so it keeps its own pace.
- The first probes cost a third of the throughput of a 600 kbit/s uplink. The cause was not the probe: an answer without `a=extmap-allow-mixed` made Chromium recreate its send
  stream at *every* negotiation, so each join had cost a keyframe from every camera.

## Goals

The means of the final comparison meet every goal: freezes (1 on Wi-Fi, 20 at 10% loss), concealment (0.2, 0.5 and 2%), at most half of Janus's freezes in the four
lossy cases, and full rate within 8 s. One of the four Wi-Fi runs had 3 freezes per minute; in it the sender made only 23 frames per second. The baseline of 0.3.0, 2 runs each in the same
order of cases, had 0, 3, 3.8 and 55.5 freezes, and 1.1, 2.5, 1.6 and 10.4% concealed.

- The final runs gave the emulator and both servers a higher CPU priority than the browsers. An earlier set without that had timer errors of 19 to 100 ms at p99, in which
  both servers fell as low as 140 kbit/s. There Listcast froze about as often as Janus with 1% loss and Wi-Fi, once for 5.2 s. Whether the downlink's controller takes such stalls for a queue is open.
- With Wi-Fi at both ends, the video rate is 17% below Janus's. The cause is not isolated: the sender's estimator, or the receiver's limit that REMB passes on.
- Audio waits 28 to 75 ms longer in the jitter buffer, probably because it grows to use the repairs.

## Large packets

Splitting at 1,188 bytes, the payload of a 1,200-byte packet, doubled the packets of senders with 1,200-byte payloads and overloaded the gateway's benchmark. The limit is 1,200.

### A second comparison

Eight seeds of B to E and four of F, side by side at a load average of 25 to 75 (950c3ad and 879b25f), gave the table that is now in the manual. Its means meet every goal,
two of them narrowly: 0.94 freezes per minute on Wi-Fi, and 0.44 times Janus's at 1% loss. Both are due to seed 1, whose emulator was 36 and 43 ms late at p99.
Without it, Janus / Listcast is 1.5 / 0, 3.2 / 0.4, 10.1 / 0.4 and 79 / 0.3.

- In those two runs Listcast froze more than Janus or as much (6 against 3, and 4.5 against 4.5), and its delay was 475 and 497 ms at p99, against 174 and 184 ms.
  That is the downlink queue's limit of 500 ms, so the controller probably takes such jitter for a queue. One run at 10% loss had the same delay. It is still open.
- One run at 10% loss has no result: the measuring page failed on a connection that had closed while its first answer was applied.
- No run had a reconnection of the subscriber. The slow uplink has 2.3 freezes per minute against 1.8, but they last 1.5 s per minute against 3.7.
