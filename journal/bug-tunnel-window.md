# T3-4, T3-8: a tunnel dropped video on a fast link

**Found by** an independent tester. A static screen's 100 kB keyframe never passed at 60 to 100 ms (T3-4). A gateway's drain lost 33 to 224 video packets at 120 ms (T3-8).

**Cause.** The window began at 24 KiB and grew only with use, while video is dropped after 80 ms. A static source never uses it.

**Fix of T3-4.** There is a window only for 5 s after a queue has shown the link's rate. The rule that no video follows a message that is 100 ms late still bounds a lasting overload.
`ChannelTest.AStaticScreensKeyframePassesAFastLinkAtFirstAndAfterASlowPeriod` fails without the fix at 30 and 150 ms. The tester's script now delivers 90 of 90 packets in 0.2 s.

**Cost.** On a slow link, a keyframe after 5 quiet seconds delays the audio behind it.

**T3-8 is open.** The tester's `tunnel_drain_loses_video.py` still loses 32 to 41 packets per video, on a machine with a load of 100. The likely cause is TCP's slow start on the new connection: it is a real
queue for three round trips. Exempting the first round trips would put over a second of video ahead of the audio on an 800 kbit/s link, by arithmetic; it was not tried. Other options: end that exemption when the
delivery rate stops growing, or fill the new connection with padding before the move. `LongPathChannelTest.ARunningVideoThatMovesToANewConnectionLosesNothing` is expected to fail.

**Tried later,** on real processes with BBR, 200 video packets per second each way, and two runs per cell. These are the video packets that a drain lost, up / down:

| Round trip | As released | A window of 400 KiB, and no rate from the first 600 messages |
|---|---|---|
| 120 ms | 0 / 0 | 0 / 0 |
| 200 ms | 48 to 56 / 4 to 456 | 0 / 0 |
| 300 ms | 322 to 438 / 603 to 638 | 92 to 128 / 0 to 76 |

It is not kept: in `ChannelTest` it delays audio on a slow link by 1.7 to 3.2 s. So the channel's own start causes most of the loss. A safe version has to take the window
over from the previous tunnel, which the new gateway can learn only from a new message.
Taking it over at the client alone was tried too, and is not enough: 8 to 40 / 0 to 40 packets at 200 ms (four runs), and 308 to 462 / 0 to 48 at 300 ms.

## T21-7 (open): periodic loss under BBR

An independent tester lost 15 to 35% of 2 s of video every 10 s at round trips of 200 to 300 ms. BBR's ProbeRTT state limits TCP to four segments for 200 ms and a round trip,
so that video cannot arrive in time over this connection. Another congestion control was tried, as percent delivered per 2 s at 300 ms (one run each):

| | Up | Down |
|---|---|---|
| BBR | 85, then 100, but 84 at 12 s and 98 at 22 to 26 s | 52, 28, then 100 |
| Reno | 32, 58, 56, 56, then 100 | 19, 0, 0, 88, then 100 |

Reno removes the periodic loss, and makes the start much worse, so `TCP_CONGESTION` is not set. The start (T3-8) has to be fixed first. `RoundTripProbeOfBbrCostsNoVideo` is expected to fail.

## T3-8: padding before the move

Before it left a draining gateway, a prototype sent 114 kB of padding on the new connection, which that gateway echoed, and both ends raised their windows by 228 kB.
At 200 and 300 ms, on a busy machine, 3 of 6 drains still lost video (the worst 2 s delivered 15%), against 5 of 6 without it (0%). It is not kept: it needs a new message, and does not end the loss.
