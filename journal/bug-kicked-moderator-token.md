# V43: a kicked moderator's token still administered the room

**Found by** an independent tester: the token was refused for a join, and got 200 from `ListParticipants`, `SendData` and `RemoveParticipant`.

**Cause.** Only joins, refreshes and cancellations looked at revocations. The RoomService and the gateway's `validate` checked the signature alone.

**Fix.** `is_token_revoked` is the one check. A RoomService token that names a room and an identity is checked at a replica of that room before any method, by a read of the call and, if needed, of the archive. It also has the limit on lifetimes, or it would outlast its revocation.
Checking inside each operation was rejected: lists, messages and other rooms' requests pass through no operation of that call.

**Tests.** `test_kick_revokes_the_grants_of_a_moderators_token`, and `NoRevocationIsForgottenAmongManyKicks` for the archive.

**Cost.** One read round per request with such a token; a backend's own tokens name no identity. The request is `unavailable` while every replica of the room runs 0.6.0.
