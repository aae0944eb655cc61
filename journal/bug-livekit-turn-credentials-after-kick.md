# A kicked LiveKit client got new TURN credentials

**Found by** an independent tester. Its refreshed token, presented with `reconnect=1`, got credentials for 600 s under a user that was a hash of the record, and so another quota of allocations.

**Cause.** The `ReconnectResponse` replaces the client's TURN servers, and has to precede the check of the membership.

**Fix.** Those credentials have the member's user, and the expiry of the ones that came with the record. They grant nothing that the client did not have. Waiting for the directory would delay every resumption, and fail without one.

**Test.** `test_livekit_reconnection_extends_no_turn_credentials`.

**Cost.** After a resumption, the credentials last up to 2 minutes less.
