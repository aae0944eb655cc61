# The recorder

**Problem.** ffmpeg behind `listcast join` reads its streams once, at its start, collapses a mute, and leaves no playable file for a camera that starts later.

| Option | Result |
|---|---|
| The ffmpeg program on RTP ports | The same faults, and a new file for each new stream |
| libavformat, linked | Over 100 shared libraries in every relay's process |
| libavformat in a module that only this command loads (chosen) | One more package |

Matroska lists its streams in the header. Declaring a picture that may never come gives a file on which ffmpeg fails, so a new stream copies the file, and a rename replaces it. Clusters are flushed every 250 ms.

**Time** (as of 0.6.0; `bug-recording-timeline.md` replaces these rules). A frame is held for 1 s. The least delay among the held frames estimates the stream's offset, which a large keyframe's late arrival would otherwise shift. Sender reports then tie a member's streams to one
offset. Offsets change only by over 25 ms with reports and 100 ms without, so that jitter cuts no audio, and drift is still followed. A report that puts a stream over 1 s from its arrival is of another clock.

Pauses are filled with Opus silence, because tools that decode to samples ignore gaps in timestamps.

**Real senders.** Chromium, Firefox and `@livekit/rtc-node` were recorded for 30 s on an overloaded machine, with the browsers' gateway killed at 10 s and a camera off for 2 s. All files decoded without an error through changes of layer,
and each had 1,499 or 1,500 audio frames. Firefox's video had gaps of 0.4 to 1 s, whose cause was not traced. The recorder used 0.42 s of CPU time and 50 MiB. Their lip sync was not measured; the test's synthetic sender's is.

## An independent tester's findings

Chromium sent a flash and a beep each second, through our client (H.264) and `livekit-client` (VP8), across a mute, a killed gateway, a pause of the recorder, and the loss of the directory and of the recorder's relays.
All 42 pairs in the files were within 30 ms of each other, which is one frame of that source.

| Finding | Cause | Fix |
|---|---|---|
| After a pause of 110 s the recorder exited with 0, while the call went on unrecorded. | The SDK has one removal reason for a kick, a call's end and an expiry. | `Client::is_removed_by_backend`. A new enumerator would have changed what existing programs see. |
| H.264 with B-frames had its pictures at the wrong times. | Times were forced to rise in decoding order. | A frame before its predecessor keeps its distance to it. |
| A failed copy stayed on the full disk, and a copy replaced the file without an fsync. | | It is removed, or synced. |

One hour of 1.5 Mbit/s (700 MB) took 1.25 s to write and 1.7 s to copy, before that fsync, and 8 hours of silence took 1.0 s (measured once, on a busy machine). A thread per file would only spare the other files that delay.
