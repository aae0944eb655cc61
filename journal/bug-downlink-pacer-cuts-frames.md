# A frame that is too slow for a downlink's limit never arrives (T15-3)

**Found by** an independent tester on real processes, also with 0.4.0. With 165 kB keyframes, a 2.5 Mbps downlink decoded no frame. Slides of 55 kB stayed away for 30 s after a slow period.

**Cause**, from reading the code. The relay paces at the receiver's estimate, and expires the frame's end. A low mean demand starts no search, so an outdated limit lasts 30 s.

**Fix.** A paced downlink's queue limit is twice the time that each track's largest frame in the backlog needs, between 400 ms and 3 s (`QueueDelayLimit`).
A frame that takes over 800 ms to arrive counts as a restricted demand, which starts a search.

| Option | Result, simulated |
|---|---|
| A fixed longer limit | Not built. After a fall in capacity, seconds of small stale frames would wait too. |
| Only the largest single frame counts | Three senders' requested keyframes arrive together, are cut, and are requested again: 37 to 84% of the packets arrived in 5 of 24 cases. |
| The sum over the tracks | At least 90% in all 24. Chosen. |

Video without any frame flag looked like one endless frame, which `RepairTest.VideoThatExpiresBehindThePacerIsReported` showed. It keeps the 400 ms.

**Tests.** `LargeFrameTest.KeyframeThatTakesHalfASecondOnTheDownlinkArrives` was an expected failure. `KeyframeTest.SlidesAreTimelyAgainAfterASlowPeriodOfTheDownlink` failed without the search.
`KeyframeTakesTwoSecondsOnTheDownlink` covers a static screen.

**Cost.** Video behind a large frame is late by up to 3 s instead of lost: p99 of 2.5 s with three 200 kB keyframes on 2 Mbps. One hash lookup per run of video packets to a paced downlink.

The tester's script now fails for 0 of 15 receivers (13 before). A real run of the reference scenario was invalid on a loaded machine, with the generator 100 ms late.
