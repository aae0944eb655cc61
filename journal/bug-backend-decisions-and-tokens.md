# V40, V41, V42, V48: tokens undid the backend's decisions

**Found by** independent testers, on real processes.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| V40 | Setting `update_profile` gave a viewer token the grants of a presenter token. | The entry was a copy of all the member's grants. | Each decision names its fields and has its own time. |
| V41 | A later token lifted a mute. | Mutes were ordered against tokens. | A mute applies to every token. |
| V41 | So did a leave while alone. | The call ended, and its moderation with it. | A call whose last member has a decision keeps all decisions for 10 minutes, unless the backend ends it. |
| V41 | So did the label `screen` on a microphone. | Receivers believed the label. | A mute of the microphone covers all audio. |
| V41 | The 65th identity erased a saved mute. | Eviction | A budget of 4 KiB, and then a refusal. An absent identity can be unmuted. |
| V42 | A new viewer token of three LiveKit SDKs kept the backend's `publish`. | An absent, truncated or backdated time counted as earlier. | The issue time is an interval. If it contains the decision, the more restrictive grants apply. |
| V42 | A Ruby token from after a kick was refused. | Its `nbf` is 5 s early. | The kick waits 5 s more if the member's or the request's token has such a lifetime. A wrong guess only delays the answer. |
| V48 | A reload or a full reconnect restored the token's name, metadata and attributes. | The profile belonged to the membership. | `ProfileDecision` names the fields, and holds their values while the identity is absent. |

**Wrong guesses.** One time per identity is not enough: a later decision revives an earlier promotion for a viewer token from between the two. And the restrictive rule alone takes a promotion from a member that reloads with its own token, so a decision stores that token's hash.
Keeping decisions after every call would mute somebody in the next meeting of the name. Refusing updates once former members' profiles fill the call would stop a long-running room that 0.6.0 serves, so those, and only those, are evicted.

**Upgrade.** An entry still has the fields of 0.6.0, so both releases enforce each other's. One that 0.6.0 wrote last counts as a decision on all grants but `share_address`, since nothing says which were set.

**Not fixed.**
- A token without an issue time is refused after a kick, although it may be new. An unused old one has the same bytes. The refusal names `iat` and `nbf`. Inferring the order from `exp` would admit an old token with a longer lifetime.
- A muted camera can be sent under the label `screen`. Covering all video would end the screen share of everybody whose camera is muted.

**Tests.** `ModerationTest` of the directory: seven of its eight failed before the fix, and the eighth guards the call's end. `TrackRestrictionsTest`, and `test_kick_admits_a_backdated_token_that_is_minted_at_once`.

**Cost.** A muted member's shared screen has no sound. A call takes no new mute or grant beyond 80 to 195 identities. A kick with Ruby's tokens takes up to 6 s.

## Profile fields were ordered together

An independent tester found two twins. One time served all of an identity's fields, so a later update of its metadata made an old name override a newer token (0.6.0 was right). And a join with a later token erased the entry,
after which the first token restored its `role`. Each field now has its own time, and the entry stays. `EachProfileFieldIsOrderedAgainstTokensByItself` fails without that.
The times made the largest value 30 bytes too large for its test's bound, so an entry now tells 11 attributes apart instead of 15, and treats all others as one.
