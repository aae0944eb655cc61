# V15 (K6, J37): outcomes were guessed

**Found by** independent testers, and K6 by seed 40093414 of the simulator.

| Reported | Truth | Fix |
|---|---|---|
| Saved, for a join or a refresh that is older than the call's history | Nobody knows. | Unconfirmed. So is such a refresh whose token has expired meanwhile, which was reported as refused. |
| Saved, for a refresh that changes `hidden` | It was ignored. | It applies, or is refused with `call_full`. |
| Saved, for the filter of a member that a peer told of its removal | No majority had answered. | Unconfirmed. It is not refused, because the client keeps a filter for its next join. |
| Refused, for a profile update whose answer was lost before a leave or a kick | Others had seen it. | The departure stores the last saved sequence, and the removal's answer has it. Without that answer it is unconfirmed. |
| `left`, for a `cancel_join` with an expired token | The member stayed. | An error. Passing refusals on was not enough: the directory itself answered saved if the cancelled join had been sent. |

**Cause.** Every unknown outcome promised a later result, so each of these places had to choose between saved and refused.

**Options.** A flag "final" beside `unknown` would make every existing wait loop run until its timeout. A fourth outcome, `unconfirmed`, ends them all, and its error code makes `wait` fail. The directory's answers already showed a forgotten join or member, so this also works with replicas of 0.6.0.

**Tests.** `MemberOutcomeTest` and `JoinWithoutAnAnswerForAPurgeIntervalIsUnconfirmed`; `sim.seed_40093414`, which was expected to fail; `test_cancellation_with_an_expired_token_is_an_error`.
`LostAnswerTest` and two tests of `JoinOutcomeTest` expected the guess, and now expect `unconfirmed` exactly where the directory has no departure.

**Cost.** Applications see a new outcome and error code. A departure grows by 2 bytes.
