# The RTP bridge and the bit-exact check

## Problem

Unmodified ffmpeg and GStreamer have to be clients, and a test has to show that they decode exactly
what was sent. The SDK also needs frame boundaries and keyframes, which plain RTP only implies.

## Decisions

**The track's payload is the whole RTP packet.** Depacketizing would save 12 bytes per packet, but the
bridge would have to rebuild sequence numbers and timestamps. Only the payload type is rewritten, at the
receiver, so that an SDP file can be written from the codec name before any packet has arrived.

**Keyframe marking holds packets back.** The SDK needs the flag on every packet of a keyframe. VP8
reveals the type in the first packet. An H.264 frame may start with a delimiter or an SEI unit, so up to
16 such packets wait for the first slice or sequence parameter set. The end-to-end test compares the
marks with ffprobe's flags.

**RTCP sender reports travel in the media track.** Without them a player cannot align audio and video.
A separate track would double the track count and need pairing. A report that arrives inside a frame
takes that frame's flags, so it cannot split the frame.

**Output ports are reserved by binding the TCP port of the same number.** The bridge cannot hold the UDP
port, because the player must bind it, perhaps minutes later.

| Option | Problem |
|---|---|
| The first free UDP pair | Two bridges on one machine pick the same pair while no player has bound it |
| A random pair of 6,000 | The demo uses 36 pairs: a collision in about 10% of runs (computed) |
| A port range per bridge, from a flag | Works, but the default is wrong for the first thing a user tries: two terminals |
| A bound TCP socket as a lock (chosen) | None found; it is released when the process dies |

**The bridge ends a stream with RTCP BYE.** ffmpeg then flushes and exits at once (20 ms, measured),
instead of after its 10 s timeout. ffmpeg may read the BYE before media that is still queued, so the
harness waits until `/proc/net/udp` shows empty queues before it ends the call.

## The check

- The reference is the decoded clip, hashed per frame. It needs `-flags2 +skip_manual`, because a
  container carries the Opus pre-skip and RTP does not.
- The GStreamer reference decodes the sender's own RTP packets through a `tee`.
- Copies are counted twice. The demo reads the relays' record counters, which include in-band control
  (1.02 records per packet on relay links, 1.05 on uplinks, measured). The test counts bytes in proxies
  outside the nodes, so it does not depend on the product's counters.

## What failed

- The demo first took each member's relay from the roster. On an overloaded machine a link that it
  expected to be busy carried 0.01 copies while all frames arrived. The roster's locators are refreshed
  late by design, so they do not show a client that has moved. The demo now finds the links by their
  counters, and requires at most one copy on each and at least one into each site.
- The first trace, printed at the moment of the verdict, showed no loss: the verdict comes from link
  counters, about 2 s before a stream probe has crossed the link. The demo waits for that.
- The proxy assumed one port per relay, and broke when relays got four workers by default.

## From pass-through to translation

Passing RTP through failed with real encoders in six ways: a restart lost half the frames, parameter sets sent once
never reached a late joiner, a padding packet opened a frame that never closed, the stripped CNAME broke lip sync, a
sequence jump after withheld video stalled ffmpeg, and marked packets of payload types 64 to 95 were taken for RTCP.
All six have one cause: nobody owned the stream's numbering. `src/rtp` now does, with one `StreamRewriter` at each end.

| Question | Options | Choice |
|---|---|---|
| Where to rewrite | Sender only: cannot close the gap of video withheld from one receiver. Receiver only: SDK receivers see restarts, and a late joiner has never seen the parameter sets. | Both, with one class |
| First numbers | Random, as RFC 3550 suggests for a source; the encoder's own | The encoder's: captures on both sides can be compared, and the ports are not encrypted anyway |
| Lost packets | Close the gap; keep it | Keep it. A depacketizer would otherwise join the halves of two frames. |
| A second SSRC | Switch at once: two encoders on one port then destroy each other. Drop until the first is silent: a quick restart loses its keyframe. | Hold the newcomer's packets for up to 250 ms, and drop them with a warning if the first source continues |
| RTP or RTCP | By the second byte (RFC 5761); by port; by whole-packet validation | Validation, then the known SSRC. By port alone would break encoders that multiplex. |
| Feedback without RTCP from the encoder | RTP source port + 1; the RTP source port | The source port: the next one may belong to another program |
