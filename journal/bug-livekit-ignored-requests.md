# Requests of LiveKit's SDKs were ignored, and answers were wrong (V51, J18)

**Found by** two independent testers, one of whom compared the code with LiveKit's sources.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The Go SDK's subscriptions had no effect. | Only `track_sids` was read. | `participant_tracks` is read too. | `SubscriptionAppliesToTheTracksOfParticipants` |
| Three members joined with `maxParticipants` 2. | `roomConfig` was ignored. | The join that starts a call sets its limit. | `test_token_that_starts_a_room_limits_its_participants` |
| Lifting a mute answered `muted: false` for a track that its user keeps muted. | The member was not asked. | It is asked. | `test_unmute_reports_a_track_that_its_user_keeps_muted` |
| A missing grant gave 403, where LiveKit gives 401. | | It gives `unauthenticated`. | `test_requests_need_a_valid_token_with_the_grant` |

**Open,** for lack of time: an agent's `kind`, `num_publishers`, and the copies of a webhook, which describe the time of their delivery.

**Cost.** Lifting a silent member's mute takes 1 s more.
