# T35-4, open: video that a short downlink outage stops has no `degraded` row

**Found by** an independent tester. Outages of 1.1 to 1.2 s of a sender's downlink cost 3 to 8% of 16 s of video, and 16 of 16 calls had no row. Nor had 5 of 32 calls at 1 or 5 fps after 7 to 22 s.

**Cause**, from reading. `OutageLossCounter` counts only packets that were blocked for 1 s, and not the others up to the next keyframe. The cause for long outages is unknown.

No fix was tried. `VideoLossInAShortOutageOfTheSendersDownlinkDegradesItsReceiver` is expected to fail.
