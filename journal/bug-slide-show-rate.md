# A viewer could not decline a slide show above its downlink (T33-1)

**Found by** an independent tester on real processes, as a regression of [the fix for slow links](bug-slides-on-slow-links.md). Beside 275 kB every 2.5 s on 1 Mbps, a camera kept 54% of its frames.

**Cause.** Every source whose frames were over 2 s apart announced at most 100 kbps.

**Fix.** It announces the size of its last unrequested frame divided by the time since the previous one, until two slides are missing. Taking the lower of that and the measured rate
failed in 20 of 20 seeds: the measured rate falls to 1 kbps between slides, so the viewer accepted the track again each time.

**Test.** `KeyframeTest.SlideShowAboveTheDownlinkIsDeclinedUntilItEnds`. With the tester's script, the camera keeps 100% beside 275 kB every 2.5 s (3 of 3), and single slides still reach 500 kbps (8 of 8).

Two neighboring cases needed more:

| Case | Cause | Fix | The camera's frames, 3 calls |
|---|---|---|---|
| 165 kB every 2.5 s | The slides fit alone, and displaced the camera by the order of members | Among flowing videos, one that has paused yields first. The test has this order. | 36% to 100% |
| 275 kB every 5 s | Probably the source answered requests with its next slide, which was then left out | Only a keyframe within 600 ms of a request counts as requested. No unit test covers it. | 68 to 77%, then 100% |

**Cost.** A camera that has stalled once also yields first. A presenter without audio counts as silent between slides, so slides with a higher priority can still share the link with a camera that does not fit (from the code).

## T36-1, T36-3

An independent tester found that the slides displaced a camera that had paused once (T36-1), because a pause stayed announced for ever. It now ends once the source has run again for the activity timeout.
`SlideShowYieldsToACameraThatHasPausedOnce` failed before, and the tester's 12 calls keep 96 to 100% of the camera. **Cost:** one more control message per pause.

**Open (T36-3):** 165 kB every 8 s beside a camera on 0.8 Mbps deliver 25% of the slides, against 75% before their rate was announced, and none in 0.4.0. No fix was tried.

## T37-4

An independent tester's camera still lost the tie if it paused 1 s after the slides began, or sent 2 frames per second.

**Cause.** Both sources then announce a pause, so the order of members decided.

**Fix.** A pause says whether its source is static, and among flowing videos a static one yields first. `SlideShowYieldsToACameraThatPausesDuringItsStart` and
`SlideShowYieldsToACameraAtTwoFramesPerSecond` failed before, and pass in 40 seeds. On real processes, in six kinds of call and both orders of members, the slides displaced the camera in 6 of 36 calls before,
among them all 3 with the losing order at 2 frames per second, and in 2 of 48 after, none at that rate.

**Not changed.** If the estimate of the downlink dips below both videos, the one that fits first afterwards keeps its share. One call before the fix showed that; the 2 after it were not traced.
Letting any camera displace a flowing static source would also take a static screen from its viewers. Slides under 2 s apart are not static.

**Cost.** One field, which a 0.4.0 sender lacks, and one more control message when a paused source becomes static.

**Open (T42-4).** An independent tester's slides still displaced a camera in 2 of 10 calls at 2 frames per second (before: 3 of 4), in 3 of 6 at 1, and in none of 13 at 5 or 30.
The suspected cause is the one above: a declined camera comes after flowing slides. `SlideShowYieldsToACameraThatWasBrieflyDeclined` declines it by a preference, and is expected to fail.
