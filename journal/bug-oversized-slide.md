# Slides that do not fit a downlink (T24-5)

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

## T26-3: the longer retry also followed uplink loss

An independent tester changed a slide during 4 s of 30% uplink loss: 10 of 16 viewers waited 12 s or more, against at most 5.4 s before. The receiver extrapolated a frame's duration from a few late packets.
It now counts the missing tail only after an unbroken run of 16 packets. Undoing the estimate failed `RequestsAreRareIfAKeyframeExceedsTheLongestQueueDelay` (11 against 6), and keeping the delay per
missing packet left 4 of 16 over 12 s. Now the slowest of 32 takes 7.5 s. `SlideThatChangesDuringUplinkLossArrivesSoonAfterIt` failed with both seeds before; seed 2 still does, is untraced, and is expected to fail.

**T27-3 (open), the cost of that fix.** One missing packet among hundreds ends the unbroken run, so an oversized slide gets 5.9 requests in 40 s instead of 2.9. A loss ratio might separate
both cases; it was not tried. `KnownIssueRequestsForAnOversizedKeyframeAreRareBesideLoss` is expected to fail.

T24-4, T27-3 and the rest of T26-3 have since been [fixed](bug-slides-on-slow-links.md).
