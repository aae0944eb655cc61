# Slides that do not fit a downlink (T24-5; T24-4 is open)

**Found by** an independent tester on real processes, after [the longer queue limit](bug-downlink-pacer-cuts-frames.md).

## Each attempt froze another camera for 3.2 s (T24-5)

**Cause.** The relay waited 3 s for a frame that could not fit, and then dropped the whole backlog.

**Fix.** A frame that needs over 2.7 s restores the 400 ms at once. The receiver then sees only the frame's start, so it extrapolates the duration from the missing packets. It repeats
the request for such a frame once, and then every 16 s.

**Test.** `KeyframeTest.KeyframeThatCannotFitOccupiesTheDownlinkOnlyBriefly`.

**Cost.** Frames of 2.7 to 3 s are cut again.

## Open: slides of 60 to 110 kB at 500 kbps (T24-4)

The viewer's limit disappears again and again, and the next slide overflows the link. From the code: one slide is announced as a high rate, so the viewer declines the track, and without
a demand it drops its limit. Counting a paused track as 1 kbps lowered the requests for a 68 kB slide from 9 to 2. But the limit was still gone later, and the 110 kB slides failed as before, so it was dropped.
`KeyframeTest.KnownIssueLargeSlidesReachAVerySlowDownlink` is expected to fail.
