# WebRTC stacks other than browsers

**Problem.** The offers of other stacks were tested only as edited offers of Chromium. We ran Debian's GStreamer 1.22, aiortc 1.4 and Pion 3.1: all three through WHIP, and the first two as
receivers of a 720p simulcast through `/v1/signal`, behind an emulated home link. One run each.

| Input | Before | Cause | After |
|---|---|---|---|
| GStreamer on a downlink of 700 kbit/s, without NACKs | No video for 20 s | It reports every 5 s, and the first two reports were discarded. | The first counts. Not run again. |
| The same with NACKs | None in 25 s | Its early feedback has no report, and postpones the regular one. | First NACKs count as loss: 20 frames per second after 4 s |
| aiortc on that downlink | No video for 20 s | The same discarded reports, presumably | Video after about 4 s |
| GStreamer at 2% loss | Every audio frame played twice | Duplicates for browsers without RED | Only with transport-wide feedback |
| aiortc with a data channel last | It refuses the answer. | The rejected section had no `a=setup`. | Plays |
| GStreamer's default bundle policy | Video, but no audio and no error | The answer bundled what was not offered so. | Status 400 names the cause. |
| `OPUS/48000`, as GStreamer's receiver offers | Not matched (read from the code) | No channel count | Plays |

From reading, with unit tests only: H.264 in packetization mode 0 from a sender, and a stream with neither a MID nor a listed SSRC, are accepted. `a=setup:passive` and simulcast without RIDs are refused with their cause.

**Wrong guess.** Counting the first report made things worse at first: the stream's first sequence number counted as upstream loss, which the discarded report had hidden.

**Left as it is.** `webrtcbin` sent no NACK although its transceiver had `do-nack`; we did not find out why. With `do-retransmission` on its jitter buffer it gets 20 frames per second at 2% loss, with and without RTX, but only after
4 to 8 s. Pion with all default codecs and an H.264 track fails at once, because the answer takes the offer's first codec.
