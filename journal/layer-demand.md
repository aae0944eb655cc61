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
receiver's own delay. The egress of a call with one large tile and thumbnails was not measured.

**Pitfalls.** A video element without a style takes its picture's size, so a limit by its size would keep the lowest layer for ever. Such an element sets no limit. A page hides a muted
track, which must not count as invisible. Ten tests that connected behind the page's lobby lost their video, and now set a preference.
