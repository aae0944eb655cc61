# Layers that nobody receives stop uploading

**Problem.** A browser encoded and sent all simulcast layers, whoever watched. Only the meeting page chose a layer by its tiles' size.

| Question | Options | Choice |
|---|---|---|
| What a sender knows | A new message from receivers; their control state | The control state, whose layer choice already covers preferences, downlinks and overload, for browsers and SDK clients. |
| Layers below a received one | Stop them; keep them | Keep them. A receiver accepts them as its fallback, and the sender's own uplink may pause the higher one. They are 30% of the upload. |
| How a stopped layer looks | Muted; unchanged | Unchanged, at its last rate. A limited receiver never accepts a muted track or one without a rate, so the layer would not return. With a rate that fell to zero, it would accept and decline in turn. |
| A layer that does not fit a downlink | Stop it; keep the lowest such layer | Keep it. It was stopped at first, and a Chromium test then lost its video for good in about 1 of 3 runs: a burst had inflated the lowest layer's rate, and a stopped layer is never measured again. Receivers now name the tracks that they do not need, and those of 0.5.0 name none. |
| A layer without a measured rate | | It counts as needed, as after an unmute or a move. |
| A client that ignores the event | | Its packets are still forwarded and measured. |

A layer stops after 1 s without demand. For 1 s after its return, its silence does not count as the browser's own pause.

Measured once with Chromium, from a change of the receiver's element, including a sampling time of 0.3 s: a layer returned within 0.34 s, and all layers of a hidden element stopped after 2.3 s, of which 1 s is the
receiver's own delay.

**Pitfalls.** A video element without a style takes its picture's size, so a limit by its size would keep the lowest layer for ever. Such an element sets no limit. A page hides a muted
track, which must not count as invisible. Ten tests that connected behind the page's lobby lost their video, and now set a preference.

## Egress with thumbnails

The goal is a third of release 0.5.0's 6,363 kbit/s per member of five. That was measured at 10 frames per second, because at 20 its browsers lacked CPU time (3,667).
One member of LiveKit's client received 1,667 for the large tile, 481 for three thumbnails, 179 for four microphones and about 100 for SRTP tags and RTCP.

| Option | Gain in kbit/s | Result |
|---|---|---|
| **Drop VP8's top temporal layer for elements up to 120 pixels high** | 60 per thumbnail: from 2,424 to 2,232, and for our client from 2,150 to 1,853 (one run each, at 10 and at 20 frames per second; its large tile also had 68 less) | Built. Only from 18 frames per second on, so 9 remain. |
| Only the base layer | 30 more per thumbnail (estimated) | 5 frames per second, and still above a third. |
| No padding; no MID after the first packets | 4; 13 (estimated) | Not built. |
| Drop quiet audio at the gateway | Up to 130 (estimated) | It is a noise gate on what the sender's DTX has judged worth sending. Not built. |
| Limit LiveKit's 720p to our 1.5 Mbit/s in the answer | 178, measured with the SDK's own option: 2,054 | It would override every application's bit rate. |

So LiveKit's defaults miss the goal with five members (0.35), and meet it with six (0.30). The large tile alone is 0.27. Two more runs gave 1,847 and 1,489, but
with large tiles of 16 and 13 frames per second on a busy machine, and do not count.

The filter may lower its highest layer at any frame, and raises it one layer at a time, at a frame with the Y bit. Dropping "the highest layer seen" would
break the picture if it starts at a frame of the middle layer.
