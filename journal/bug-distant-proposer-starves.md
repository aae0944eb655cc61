# T28-5: a distant proposer starved beside a busy one

**Found by** an independent tester. With one replica 300 ms from the other two, and four changes per second through a near one, joins through the distant one were refused and leaves took up to 31 s. 0.4.0 refuses them too.

**Cause.** A node learns the others' ballot counter half a round trip late, and its prepare takes another half. Any round of the call in between has a higher ballot, so every prepare was rejected.
The near proposer lets a round finish only once it has promised its ballot, which never happened. The tester's guess, that this wait is too short, was wrong: it covers the longest round trip.

**Fix.** After a rejected prepare, the next ballot skips 4,096 counters.

| Other option | Why not |
|---|---|
| Skip the counter's growth of the last second | Skips would feed each other, and grow exponentially. |
| Send the client to another replica | Does not help a kick through that node. |

**Test.** `FaultTest.DistantProposerFinishesBesideABusyOne` fails without the fix.

**Cost.** Roster versions have larger gaps. A node skips at most 32 times per second, which keeps the counter below 2^53 for over a century with 20 nodes.
