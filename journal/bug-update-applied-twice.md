# V13: a retried update of the backend was applied twice

**Found by** an independent tester, with 48 backend clients on one call and no fault: 13 of 3,290 saved mutes were undone by the unmute before them.

**Cause.** A competing proposer adopts the value of a round that its own proposer sees fail. The retry looked for its nonce among the last 32, and a busy call had replaced those.
The same retry answered 404 for an applied update, moved a non-member's revocation forward (it had no nonce), and lost the flag that makes a kick wait for the next second (part of V42).

| Option | Verdict |
|---|---|
| More nonces, or nonces for 5 s | The value must fit a record of 40 KiB, and a call can take thousands of updates in that time. |
| End a carried request as unknown | True, but every conflict would then be a 504. |
| One entry per node: its latest round that applied a backend's change (chosen) | A node runs one round at a time with all its open requests, so that ballot counter says exactly which of them the value has. |

**Fix.** `Proposer::apply_request` keeps each request's result per round, and repeats the one that the value's `AppliedRound` names. Both kinds of nonce are gone. A replica of 0.6.0 keeps the new field as an unknown one, and its own nonces.
`UpdateParticipant` and `MutePublishedTrack` no longer answer `not_found` if the member has left between the update and the answer's roster; that part has no test.

**Tests.** `BackendRetryTest`: all five failed before the fix. One is a seeded run of 4,000 competing writes under loss.

**Cost.** About 15 bytes per node that has served the backend for the call, instead of up to 256.
