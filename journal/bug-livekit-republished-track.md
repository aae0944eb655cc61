# A republished track never played (V50)

**Found by** an independent tester. A client's WebSocket closed as another member unpublished its microphone, which that member published again before the client was back.

**Cause.** The client had dropped the track, but its last answer still had the section. The new track has the same sid, so the next gateway restored the section, and the browser fired no `track` event.
A session remembered such released sections, and the token did not.

**Fix.** The token has them, and precedes the update that removes the track. The next gateway empties the section in one answer, and fills it in the next. The same covers a track that is unsubscribed and subscribed again.

**Participants' sids** repeated in every room, and now have the call's id. A connected client keeps the form that it got at its join, which its token names, and the events of a member that joined under release 0.6.0 keep the short one, so that `participant_left` matches `participant_joined`.
A stored flag says so: the first version took a token hash for it, and an independent tester showed that a refresh sets that too (`MemberOfAnEarlierReleaseKeepsItsSidAfterATokenRefresh`).
Recipients can have either form. Marking new calls by their ids was rejected, because it takes bits from them. `test_participant_sids_differ_between_rooms` was an expected failure.

**Open.** A track's sid is still reused (`RepublishedTrackHasAnotherSid`). The publisher's gateway, each receiver's and the RoomService derive it from the member id and the label alone. A counter in the publisher's details reaches neither the RoomService nor a resumed gateway in time,
so each move would republish such a track. It belongs in the track catalog, which was not attempted.

**Test.** `TrackThatReturnsDuringAnInterruptionLeavesItsSectionFirst`.

**Cost.** One more token per released section.
