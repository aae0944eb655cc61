# A kick revoked nothing, or ended early

**Problem.** Four known issues had two causes. A kick of a non-member revoked only if the directory inferred that the identity had been one: from a departure, or from the time of a restore,
which empty disks do not have. And a revocation ended at a Unix time, which a long token outlived and a forward clock step brought about at once.
[Three](bug-kick-after-empty-disks.md) [earlier](bug-leave-hides-token-from-kick.md) [fixes](bug-fast-clocks-end-kicks.md) had each added a rule.

**Decision.** Every kick revokes. `directory.max_token_lifetime_s` bounds every token, so a revocation of that length outlasts them all. `is_former_member`, `may_be_lost` and the time of a restore are gone.

| How a revocation ends | Result |
|---|---|
| A Unix time (0.5.0) | A forward step ends it for good. |
| A stored remaining time | Raising the limit revives a token that was too long at the kick. |
| An age alone | A backward step keeps the tokens valid for longer. Stored revocations have no age, and may cover a token of a year. |
| Both the age, against the current limit, and the Unix time (chosen) | Every fault only lengthens it. Old records need no migration, and 0.5.0 replicas still read `end_ms`. |

The age is a lower bound from monotonic clocks, and a restart forgets what no change has stored. Nodes that restart daily would therefore keep an ended call for good, so the purge's rewrite stores it.

The plan was to delete the times of used tokens too. They stay: a postdated token, and a long one from before the upgrade, still need them.

**A fault that the change would have caused.** Kicks used to be paced by joins. A ban list of 200 concurrent kicks outruns the archive, and at 64 revocations the oldest applies to every identity.
A non-member's kick now leaves space for the members', and is repeated for 500 ms before it gets 503.

**Retired keys.** Nothing tells a forged token that has expired from a legitimate one, and the rule "remove those that have not expired" was a guess for operators who forgot `--leaked`.
`retire` now needs `--leaked` or `--routine`, and that rule is gone. A wrong declaration remains the operator's.

**Not covered.** A token without `iat` that expires over the limit from now is refused, but becomes acceptable later. If no member has used it, it can outlast a kick. Refusing all tokens without `iat` would break 0.5.0's backends.

**Cost.** Up to 6 bytes per revocation. A kick of a misspelled call name leaves a record for a day. Backends with longer tokens must set the limit.

## A join without a date

If a proposer crashes and a third replica stays down, [nobody knows](bug-abandoned-ballot-after-restart.md) whether the join was saved before the outage. `member.joined` may have been sent, so it cannot change.
The prepare that finds fewer than a majority of votes for such a value now stores both times with the member, and its `member.left` has both durations.
`duration_ms` is the lower one, so that existing billing never charges for the outage; null would have broken its sums. The upper one appears only then, since a replica of 0.5.0 would omit it from its copy.

A replica that copies the value and then restarts counts as a voter, so that sequence still gives the earlier time alone. Closing it needs the vote counter on disk.

## Two later findings

The vote counter is now stored when it differs from the accepted ballot, which closes the sequence above.

**No fix exists for an unused token without an issue time.** One that was minted ten days before its expiry and one that was minted an hour before it are the same bytes. The directory sees neither until it is presented, so to refuse the
first after a kick of nine days ago it must refuse the second: either all such tokens, which 0.5.0's backends may send, or those of each kicked identity for good. Remembering refused tokens was rejected, since a holder need only wait.
LiveKit's tokens are not affected, because their `nbf` is an issue time.
