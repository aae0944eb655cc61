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

**Rejected, on paper.** Moving every stream by the largest lag ratchets between two audio streams. A clock offset per stream, corrected when a report steps and the arrivals do not, takes the rewriter's own step after a stall of 5 s
for a clock step, and then stays out of sync for good.

**Tests.** `NoPacketOverlapsAnotherWhileTheDelayRisesAndFalls`, `ReportsAlignAStreamThatIsSecondsLate` and `JitterOfReportsCutsNoAudio` fail without the fix. The tests of clock steps and of different clocks guard what already worked.
First cases: 700 of 700 packets in all three files, and the picture 0.03 s after the sound where the reports say 0.04.

**Cost.** Audio whose clock is 100 ppm fast and that never pauses makes its file 0.36 s per hour longer than the call. Where a lag ends, the pictures of that period are shown 1 ms apart. After a step of the sender's clock of under 30 s,
the streams are out of sync until each has sent a report. Without reports, a sender whose audio and video clocks differ is followed 10 s late.
