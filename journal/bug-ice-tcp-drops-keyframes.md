# The gateway dropped large keyframes of ICE-over-TCP browsers, and blamed their links

**Found by** an independent tester: with keyframes of 350 kB and a lossless link of 100 ms, 320 to 440 packets never left the gateway, the downlink got `loss` in 3 of 3 runs, and in 2 of 4 the video froze.

**Cause.** The connection's queue held 64 KiB, and TCP's window needs several round trips to admit such a frame. The packets had their transport-wide numbers already, so the browser reported them as lost.
The rest of the queue also left only with the next datagram.

**Fix.** The queue is bounded by the age of its oldest batch (1 s), and by 2 MiB. It drains when the socket is writable. The rate controller then sees delay, and paces. What is still dropped is behind a link that has been full for a second.

**Test.** `LargeKeyframeArrivesWholeWithoutFurtherDatagrams` fails without the fix.

**Cost.** Audio can wait behind the first such keyframe for up to 1 s, where it was dropped. **Left:** a TURN server's own queue, which the gateway cannot see.

## Withheld H.264 resumed with a gap in its sequence numbers

The same tester found that a browser counted about 300 lost packets after it had disabled an H.264 video for 3 s. The stream's translator had its section's first codec, VP8, and so did not recognize the keyframe.
It now has each packet's codec. `WithheldH264ResumesWithoutASequenceGapInASectionThatPrefersVp8` fails without that.
