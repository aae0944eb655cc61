# Members that had gone stayed listed (V49, K59)

**Found by** an independent tester.

| How it showed | Cause | Fix |
|---|---|---|
| A member that left during a client's interruption stayed in its room for good. | Departures were reported only for the members of the record. | The token lists the identities that the client knows. |
| The same if the WebSocket failed between two messages (found by reading). | The token without the member preceded the departure. | Departures are sent first, then the token, then the other changes. |
| `rtc-node` stayed a billed member after `disconnect` in 13 of 260 rooms. | It sometimes sends no `LeaveRequest`, and a closed WebSocket may precede a resumption. | Its DTLS `close_notify` shows that it cannot resume. The member leaves after 5 s, unless a rebuild supersedes it. |
| A cancelled `connect` stayed a member in 7 to 10 of 15 timings. | The same, before any DTLS. | A first connection that closes before it has connected leaves likewise. |

Leaving after every closed WebSocket would remove a client that is only offline. The alert can follow the close, so a session now waits 500 ms for it. Both first cases then left nobody: 0 of 200 rooms, and 0 of 15.

**Remains.** A process that exits before it has sent either is like one that has crashed.

**Tests.** `LiveKitMembershipTest`: `ResumptionReportsTheDeparture*`, `TokenListsAMember*`, `ClosedWebSocketEnds*` and `CancelledFirstConnection*`.

**Cost.** A token grows by the identities of up to 12 members. A closed session keeps its client for up to 500 ms, or 5 s.
