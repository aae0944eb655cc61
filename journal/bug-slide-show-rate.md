# A viewer could not decline a slide show above its downlink (T33-1)

**Found by** an independent tester on real processes, as a regression of [the fix for slow links](bug-slides-on-slow-links.md). Beside 275 kB every 2.5 s on 1 Mbps, a camera kept 54% of its frames.

**Cause.** Every source whose frames were over 2 s apart announced at most 100 kbps.

**Fix.** It announces the size of its last unrequested frame divided by the time since the previous one, until two slides are missing. Taking the lower of that and the measured rate
failed in 20 of 20 seeds: the measured rate falls to 1 kbps between slides, so the viewer accepted the track again each time.

**Test.** `KeyframeTest.SlideShowAboveTheDownlinkIsDeclinedUntilItEnds`. With the tester's script, the camera keeps 100% beside 275 kB every 2.5 s (3 of 3), and single slides still reach 500 kbps (8 of 8).
