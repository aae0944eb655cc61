# The recorder

**Problem.** ffmpeg behind `listcast join` reads its streams once, at its start, collapses a mute, and leaves no playable file for a camera that starts later.

| Option | Result |
|---|---|
| The ffmpeg program on RTP ports | The same faults, and a new file for each new stream |
| libavformat, linked | Over 100 shared libraries in every relay's process |
| libavformat in a module that only this command loads (chosen) | One more package |

Matroska lists its streams in the header. Declaring a picture that may never come gives a file on which ffmpeg fails, so a new stream copies the file, and a rename replaces it. Clusters are flushed every 250 ms.

**Time.** A frame is held for 1 s. The least delay among the held frames estimates the stream's offset, which a large keyframe's late arrival would otherwise shift. Sender reports then tie a member's streams to one
offset. Offsets change only by over 25 ms with reports and 100 ms without, so that jitter cuts no audio, and drift is still followed. A report that puts a stream over 1 s from its arrival is of another clock.

Pauses are filled with Opus silence, because tools that decode to samples ignore gaps in timestamps.

**Real senders.** Chromium, Firefox and `@livekit/rtc-node` were recorded for 30 s on an overloaded machine, with the browsers' gateway killed at 10 s and a camera off for 2 s. All files decoded without an error through changes of layer,
and each had 1,499 or 1,500 audio frames. Firefox's video had gaps of 0.4 to 1 s, whose cause was not traced. The recorder used 0.42 s of CPU time and 50 MiB. Their lip sync was not measured; the test's synthetic sender's is.
