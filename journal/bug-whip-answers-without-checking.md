# WHIP's 400 took effect, and its 200 did not (V16)

**Found by** an independent tester.

| How it showed | Cause | Fix |
|---|---|---|
| A POST with an unusable offer ended the identity's running stream. | The offer was read after the join, which replaces the member. | `JoinRequest::check_offer` runs every check of the offer on the handshake worker before the join. |
| `DELETE` answered 200 without a directory, and the member stayed. | The response did not await the leave. | It awaits the `LeftEvent`, and is 504 or 503 otherwise. |
| After a fatal error, such as a failed handshake, the member stayed until it expired (found by reading). | A closed session dispatches no `LeaveRequest`. | The session's `ReleasePolicy` leaves at every close. |

Parsing on the HTTP server's event loop would have been shorter, but lets a request without a valid token delay all signaling.

**Tests.** `test_refused_offer_leaves_the_running_session_alone`, `test_deletion_is_confirmed_only_once_the_leave_is_saved`.

**Cost.** `DELETE` takes a directory round trip. The worker parses an offer before its token is verified.
