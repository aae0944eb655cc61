# An expired token escaped a mute, and recreated a deleted room

**Found by** an independent tester. A muted member rebuilt its connection while the only other member reloaded, and came back with its expired token, a live microphone and the camera that it had lost. After `DeleteRoom`, the same rejoin recreated the room. Release 0.6.0 refuses both.

**Cause.** A departure admits its token for 2 minutes. The end of a call erased the backend's decisions, but not that permission.

**Fix.** Erasing an identity's decisions revokes its rejoins, and the backend's end revokes all of them, also in a call without members. The hash is overwritten, so the value keeps its size.

**Options.** Keeping the decisions while their member can rejoin was tried first. It made a mute outlast a call that another member ends, against `MuteEndsWithACallThatAnotherMemberOrTheBackendEnds`.

**Tests.** Both of `ExpiredTokenRejoinTest` fail without the fix.

**Cost.** Such a member needs a new token, as in 0.6.0. Ending a call within 2 minutes of its last leave takes a write.
