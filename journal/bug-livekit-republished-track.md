# A republished track never played (V50)

**Found by** an independent tester. A client's WebSocket closed as another member unpublished its microphone, which that member published again before the client was back.

**Cause.** The client had dropped the track, but its last answer still had the section. The new track has the same sid, so the next gateway restored the section, and the browser fired no `track` event.
A session remembered such released sections, and the token did not.

**Fix.** The token has them, and precedes the update that removes the track. The next gateway empties the section in one answer, and fills it in the next. The same covers a track that is unsubscribed and subscribed again.

**Open.** Sids are still reused, and each room has a `PA_1`. The publisher's gateway, each receiver's and the RoomService derive a sid from the member id and the label alone. A new form would also change the sids that
connected clients and a backend's earlier webhooks have. It was not attempted. `RepublishedTrackHasAnotherSid` and `test_participant_sids_differ_between_rooms` are expected to fail.

**Test.** `TrackThatReturnsDuringAnInterruptionLeavesItsSectionFirst`.

**Cost.** One more token per released section.
