# The recorder cut delivered audio, and ignored right sender reports (V30)

**Found by** an independent tester. A delay that rose and fell cut 50 of 700 audio packets, and so did reports with 100 ms of jitter. A video that x264's lookahead delayed by 1.46 s stayed that late.

**Cause.** A stream's offset followed every change of its arrival times or reports, in both directions. The file's audio is contiguous, so the muxer dropped whatever a falling offset made overlap. A difference of 1 s
between two streams' delays was taken for another clock.

**Fix.** `MemberTimeline` owns all times, and the muxer drops nothing.

- Audio starts no earlier than the end of its predecessor. The difference from its capture time is its lag, which the video follows, and which the next pause absorbs.
- A stream's reports count by the median of the last 15. A step of over 300 ms, or another track, starts that again.
- One offset ties the sender's wall clock to the local one, and holds while any stream is within 30 s of it. Other streams go by arrival.
- Arrival counts by its minimum over 10 s, since the last pause.
- Frames wait for audio that is over 1 s behind them. Otherwise the muxer would fill that audio's time with silence, the lag would move the video, and that would repeat without end.

**Rejected, on paper.** Moving every stream by the largest lag ratchets between two audio streams.

**Wrong first version.** It followed every step of the reports of under 30 s, for fear of taking the rewriter's own step after a stall for one of the clock. An independent tester showed that a clock step of 20 s then inserted 20 s of silence,
and one of -5 s collapsed 154 pictures; 0.6.0 was right there. A step now counts as the clock's for as long as the arrivals have not followed it, which is decided anew for each frame. A later stream inherits those steps.
`StepsOfTheSendersClockMoveNoFrame` fails on the first version.

**Tests.** `NoPacketOverlapsAnotherWhileTheDelayRisesAndFalls`, `ReportsAlignAStreamThatIsSecondsLate` and `JitterOfReportsCutsNoAudio` fail without the fix. The test of different clocks guards what already worked.
First cases: 700 of 700 packets in all three files, and the picture 0.03 s after the sound where the reports say 0.04.

**Cost.** Audio whose clock is 100 ppm fast and that never pauses makes its file 0.36 s per hour longer than the call. Where a lag ends, the pictures of that period are shown 1 ms apart. Audio that stalls for 6 s and then arrives whole
makes its file 3.7 s late until its next pause, where 0.6.0 cut it. Without reports, a sender whose audio and video clocks differ is followed 10 s late.
