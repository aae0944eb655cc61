# Kicks, limits and crashed members

## Revoking tokens

A kicked member could join again with the same token.

| Option | Finding |
|---|---|
| Remember the token's hash | Misses a second token issued earlier. |
| Require `iat` | Breaks every backend written for 0.2.0. |
| Refuse all tokens without `iat` after a kick | Those backends could not invite the person again. |
| **Compare `iat`, or else `exp`** | Exact with `iat`. Without it, an unused token with a later expiry passes. |

Three other paths had to honor it: a refresh, which would restore old grants; the leave that cancels a join, which
would remove the readmitted member; and the purge, since kicking the last member ends the call. A value must fit one
32 KiB record, so the 65th revocation widens the oldest to all identities instead of dropping it.

## Limits

One client used up a call's 180 departures, even with an expired token. A fixed 15 per identity is below an
application that rejoins once per second. The dynamic threshold of shared-buffer switches needs no count of
identities: admit while `4 * own < free`. One identity gets 36. The proposer's queue and the watcher list had the
same fault, and use the same function.

## Crashed members

When all 12 members crashed there was no witness, and the call stayed full for a day.

| Option | Finding |
|---|---|
| Expire after 60 s regardless | An outage of the directory's client ports would end every call. |
| Let the joiner be the witness | After an outage it races the members, and wins if they have backed off. |
| **Ask the members to reconnect, wait 1 s, replace one** | Fits the join's own retries. |

A call that is cut off from a directory that the joiner reaches still loses one member; that cannot be told from a
crash. Dead calls end after 15 min if other calls polled the replica without a gap. Summing the time with such
evidence would suit sparse clusters, but lets a scan right after an outage end a live call.

## Clocks

Join times of two hosts were compared as if from one clock, so a second device could be refused. Ordering joins by
the replicas' counters at the handshake fails when the handshake is delayed too. A join now names its clock (kernel
boot id and time namespace, hashed with the call name). Across clocks a join always replaces, and a cancelling leave
converts its own age to a version.

*Wrong guess:* that `listcast token create` could write a fractional `iat`, which RFC 7519 allows. PyJWT 2.6 refuses
it during its own second, so the fraction is in `precise_iat`.
