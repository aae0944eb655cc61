# A restricted sender's permitted video lost its first keyframe (V37)

**Found by** an independent tester: no picture in 10 of 10 calls whose sender had only its screen muted.

**Cause.** A receiver blocks every unannounced video of such a sender, because it could be the screen. The first keyframe overtakes the announcement, and is filtered after `TrackReceiver` has counted it as delivered. Only a roster's change called `resume_delivery`.

**Fix.** An announcement that unblocks a video calls it too, so the receiver requests a keyframe if anything was filtered. Holding the packets instead would need a second queue behind the reorder buffer, for one round trip of gain.

**Test.** `KeyframeThatOvertakesTheAnnouncementOfAPermittedSourceIsRequestedAgain` fails without the fix. First case: 0 of 5 calls. **Cost.** One keyframe in that race.
