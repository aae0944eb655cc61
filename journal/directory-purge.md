# Forgetting ended calls and departed members

## Problem

Call names are reusable strings, and a call never ends because of its age. Storage must stay bounded, an
old disk must not resurrect a call, and versions must never go backwards.

## Options for calls

| Option | Why not |
|---|---|
| Erase a tombstone once all replicas hold it | A disk from before the leave brings the call back. One dead replica also stops all erasing. |
| An expiry inside the key | Ends long calls, and a name would not find its key. |
| A floor that treats every absent register as empty | Wrong for a live call that this replica merely missed. |
| **A floor after a sweep** | Chosen. |

The sweep is a Paxos round at ballot F for all names at once, whose value is "empty". A replica votes
only when each of its registers is a tombstone or has a commit above F, and rewrites the others first.
Rewriting 40,000 calls every 5 minutes is 133 rounds per second (arithmetic). A version is its ballot's
counter, so a reused name starts above the floor with no stored history.

The tempting weaker condition, "accepted above F", loses calls: A alone accepts the rewrite, A and C vote,
B erases its copy, and the quorum of B and C finds nothing (`SWEEP_TRUSTS_UNCOMMITTED_VALUES`).

A unit test found that a replica that was down during a sweep kept its stale call forever: it had no
tombstone, so it never swept. The floor is now announced again at every check.

## Departures

A join is retried at several replicas, so a copy can arrive after the leave. The call therefore remembers
departed incarnations for 20 s.

- *Request deadlines in the replica's clock* would remove the assumption about datagram lifetime, but cost
  a round trip before every join. A replica instead refuses joins for 1 s after a pause of its own.
- *Ageing by wall clock* was the first version. The simulator stepped a proposer's clock by an hour, the
  departure vanished, and a cancelled join that had taken effect was reported as refused. Age now comes
  from samples of the ballot counter against the monotonic clock. Past 10 s, such a join stays unknown.
- *Wrong guess:* that a rejoin always arrives after the join it replaces. In 2 of 2,000 seeds the first join
  came later and removed the live member. Joins now carry the client's monotonic start time, which also
  orders the joins of a restarted process.

## Leaving before the join is saved

A restarted client that left before its join was sent reported "saved" locally, and the crashed process's member
stayed. Letting the join run and then leaving would show the peers a member for an instant, and does nothing if
the join is refused. The leave now carries the join's token and removes whom the join would have replaced. It can be
retried for minutes, so it spares any member that joined between the cancelled join and 20 s after this attempt.

*Wrong guess:* that two joins never share a clock reading. One simulator seed in 28,000 resumed a paused client into
join, leave and join, and the leave removed the second join. A tie now spares the member.

The client keeps at most eight unsaved leaves, and used to drop the oldest with its requests unanswered. Since a
later leave now removes the earlier member, the oldest is merged into the next.

## Expiry

Silence at the directory proves nothing, because the directory may be the one that is cut off. A member
expires only when a peer that polled without a gap for 60 s does not hear it either, and no voter of the
prepare quorum has heard it. When all members of a call crash there is no witness, and the call stays
until their tickets have expired. A shorter limit would end running calls during a long outage.

A running member expired 2.1 s after a long pause. There were three causes of this kind:

- The list of heard peers was refreshed every 10 s. It is now computed for each poll.
- A member without media sent its peers nothing, so being cut from the directory alone expired it. It now resends
  its state after 25 s without an answer from a replica that has a majority. Requiring answers from a majority
  instead would make 60% of all clients do so after the loss of one replica in five.
- The prepare quorum could omit the only replica that heard the member. An expiry now waits for every reachable
  replica, for one retransmission timeout.
