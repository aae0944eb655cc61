# V35: lifting the backend's mute opened a live microphone, camera or screen

**Found by** an independent tester on the meeting page. After `call mute` and `call unmute`, or after `publish_sources` was narrowed and widened, the member was live again without an action. Others never saw the mute of somebody who shared a screen with sound.

**Cause.** The client only reported `mutedSources`, and kept its publications unmuted. The page took any unmuted audio for the microphone, and gateways took any audio for speech.

**Fix.** The client mutes every publication and pending capture that `mutedSources` covers, also later ones, and the end of the restriction changes nothing. A hidden member's `mutedSources` has all four sources, since the end of `hidden` had the same effect.
The page disables those buttons, stops the camera and the screen, and says when they can be turned on. Only microphones count for the mark and for the speakers.

**Options.** Muting at the moment of the lift would leak a round trip of media. Unpublishing would free the camera too, but LiveKit's `MutePublishedTrack` lifts a mute by its track, which would then be gone.

**LiveKit's clients.** `livekit-client` already stayed muted, which a new test confirms. `rtc-node` is still unmuted by the gateway: it has no device, and no call with which its application could do that.

**A mute that the page has not seen.** If it was set and lifted while the WebSocket stalled, the page had muted nothing, and a backlogged gateway reported only the last roster. The gateway now keeps such a source muted, and reports it as blocked, until the page's `roster_version` shows that it has applied the mute.
For `livekit-client`, an unanswered request to mute counts as the track's mute. Other SDKs may never answer one, and would stay muted for good. A page that moves before it has read the mute never learns of it.
`LiftedMuteThatThePageHasNotSeenLeavesItsCameraOff` was an expected failure; its page now states a `roster_version`, as real ones do. `LiftedMuteThatABrowserHasNotAnsweredLeavesItsTrackMuted` is for LiveKit.

**Tests.** `test_meeting_restrictions.py` fails without the fix. `web/test/devices.test.ts` has devices that open before, during and across a mute.

**Cost.** An application must enable a source again after a lift. A page of release 0.6.0 behaves as before until it is reloaded.
