# Requests of LiveKit's SDKs were ignored, and answers were wrong (V51, J18)

**Found by** two independent testers, one of whom compared the code with LiveKit's sources.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The Go SDK's subscriptions had no effect. | Only `track_sids` was read. | `participant_tracks` is read too. | `SubscriptionAppliesToTheTracksOfParticipants` |
| Three members joined with `maxParticipants` 2. | `roomConfig` was ignored. | The join that starts a call sets its limit. | `test_token_that_starts_a_room_limits_its_participants` |
| Lifting a mute answered `muted: false` for a track that its user keeps muted. | The member was not asked. | It is asked. | `test_unmute_reports_a_track_that_its_user_keeps_muted` |
| A missing grant gave 403, where LiveKit gives 401. | | It gives `unauthenticated`. | `test_requests_need_a_valid_token_with_the_grant` |
| An agent had the kind `STANDARD`. | No roster had it. | A member and its events store the token's `kind`. | `test_agent_has_its_kind` |
| `num_publishers` was 0. | The directory saves no tracks. | The RoomService asks the members, and a gateway counts for its clients. | `test_room_counts_its_publishers` |
| Copies of a webhook differed. | Each had the roster of its delivery. | A node keeps up to 4,096 bodies until they are accepted. | `test_copies_of_a_webhook_are_equal` |

**Open.** A list asks only the members of its first 16 rooms: all of 40,000 would take 200,000 requests. Saving each publication instead would add directory writes to every join, and the count would be wrong in an outage.
Copies from two nodes can still differ. An event would have to store up to 8 kB of metadata and a profile, and a call's value has to fit one link record.

**Cost.** Lifting a silent member's mute takes 1 s more, and so can a request that returns its room.
