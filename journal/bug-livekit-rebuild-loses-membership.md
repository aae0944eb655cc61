# A rebuilt LiveKit connection lost its membership (V48, K60)

**Found by** two independent testers. After a WebSocket had closed between an offer and its answer, `livekit-client`'s video stopped for 17 s. With an expired first token the call ended, and
otherwise the token's profile returned. A rebuild also showed the previous room metadata, 8 times of 8.

**Causes.** An SDK sends the `LeaveRequest` of `disconnect` before it rebuilds. The gateway saved that leave, answered the rebuild from the record, learned of the leave, and closed. The SDK waits 15 s for such
a connection. Its next attempt had only the backend's token. And a record followed a roster by up to 1 s, or 3 s after a resumption.

| Option | Result |
|---|---|
| Delay every leave | Each `disconnect` would reach the others seconds late. |
| Let gateways mint tokens, as LiveKit's server does | They hold no token secret, on purpose. |
| **Delay the leave of a connection that has failed** | A connection that has not connected, was asked to resume, or was told that it is lost, stays a member for 5 s. A rebuild supersedes it. |
| **Ask the directory before a rebuild is answered** | A `ClusterProbe` reads the roster. A member that has left joins again in the same session. Without a directory the record is used. |
| **Let the directory accept the expired token of a former member** | For 2 minutes after a leave or an expiry, with that member's secret and exactly its token. Revocations apply. The join carries the profile. |

A first draft checked only the identity of the expired token. A member could then have returned with an older token that has more grants, so the departure now stores the token's hash.

The record is renewed, with its old expiry, before the client hears of a new roster. The gateways' memory of refused records, which served only Android's SDK, is gone.

**Tests.** `LiveKitMembershipTest.Rebuild*`, `ModerationTest.ExpiredTokenAdmitsOnlyItsOwnMemberSoonAfterALeave`, `test_rebuild_after_an_interrupted_offer_keeps_the_membership`. The video gap of the first case is 1.1 s (two runs).

**Cost.** A rebuild takes a directory read, or about 1 s without a directory (calculated). A user who disconnects while reconnecting stays listed for 5 s. A call's value grows by up to 80 bytes. A directory of release 0.6.0 still refuses the expired token.
