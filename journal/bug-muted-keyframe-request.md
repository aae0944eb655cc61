# No keyframe was requested after a mute or a late grant (T28-2, T28-3)

**How it showed.** An independent tester started an encoder while its track was muted, or before its `publish` grant. Receivers then got only delta frames. A member that
joined while a static screen was muted never got the picture.

**Cause.** `MediaSender::request_keyframe` dropped the request of a muted track, and the sender never learned of a refused packet after the join.

**Fix.** A refused video packet requests a keyframe, and every request waits until the track can be sent.

**Cost.** One keyframe after each mute during which the encoder ran.

**Tests.** `KeyframeThatAMuteRefusedIsRequestedAfterIt`, `KeyframeWithoutPermissionIsRequestedAfterTheGrant` and `MemberThatJoinsDuringAMuteGetsAStaticScreenAfterIt`.
