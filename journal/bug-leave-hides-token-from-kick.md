# T7-2: a leave before the kick kept a postdated token valid

**Found by** an independent tester, with a backend clock 5 s ahead: join, leave, kick, and the same token joined again.

**Cause.** A departure stored no token times, so the kick revoked only by its own time, and for 24 h. A token that lives longer was the twin, and so was a
rejoin with another token before the kick.

**Fix.** A departure keeps the times if the kick's own would not cover them, and the identity's next member inherits them. One pair of times for the whole
call would be smaller, but one wrong token would then block other identities' new tokens.

**Test.** `IdentityTest.KickRevokesAPostdatedOrLongLivedTokenThatTheMemberUsedBeforeALeave`.

**T7-8.** The same tester's kick revoked an identity that had only been in an earlier call of the name. Such departures, and refused joins, no longer count
(`IdentityTest.KickRevokesNothingOfAMemberOfAnEarlierCallOfTheName`). A former member of the current call is still revoked with a 404, which B61 requires.

**Cost.** One optional field, which counts as half a departure toward the call's limit.

**T16-7.** A later tester found the reverse of T7-8: a guest leaves, the host reloads the page, and the kick revokes nothing, because the call was empty for a moment.
Its variant "the guest was alone" is T7-8's test with the opposite expectation.

| Option | Result |
|---|---|
| Treat a call as continued if a member of the previous one returns | Passes both tests, but any other identity's join still cancels the revocation of a guest that was alone. |
| Revoke for every stored departure | The last four have no age limit, so a kick could hit a member of yesterday's meeting. |
| Revoke for a departure from the name in the last 10 minutes (chosen) | A kick just after a leave equals one just before it, whose revocation also outlasts the call. |

`KickRevokesAFormerMemberAfterTheLastMemberHasRejoined` fails without the fix. So does `KickRevokesAMemberOfAnEarlierCallOfTheNameOnlyForTenMinutes`, which replaces T7-8's test and checks both
sides of the limit. All 22 cases of `kick_after_leave.py` pass. **Cost.** For 10 minutes, a kick also revokes a member of the name's previous meeting.
