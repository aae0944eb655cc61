# Members did not reconnect after all directory nodes had restarted

**Problem.** After `directory restore --keep-members` with 200,000 connected members, requests were open for minutes. That had been put down to an overloaded machine.
A node's counters showed otherwise: with 100,000 members on three nodes it was at 100% CPU, dropped 14,000 handshakes per second and completed about 170. It had 23,000 of its 67,000 sessions after 130 s.

**Cause.** A node drops a handshake that has waited 100 ms, and its own work kept the socket that far behind. A profile gave reconnect requests 25% of the thread, resets 10%, and handshakes 7%. The first two
exist only to make a client send a handshake, which was then dropped. Acknowledgements waited in the same socket, so rosters were pushed again and again.

**Wrong guesses.** That the clients' repeated handshakes cost a key exchange each (the request is cached), and that the limit of 4,000 per second was the bound (it was never reached).

| Change | 100,000 members, three nodes, one run each on a busy machine |
|---|---|
| None | A third of the sessions after 130 s; the run timed out |
| No resets and no reconnect requests for 100 ms after a dropped datagram | All sessions after 103 s, on a machine that was twice as busy. Pushes were then most of the work: 6,000 per second for 700 new sessions. |
| And a push is repeated only once the socket has been read up to its timeout | Not measured alone. It replaces the rule that a push counts five times during a backlog, which still allowed 8,000 per second. |

Both together, measured alternately in three runs each on an idle 32-vCPU machine (`--nodes 5 --replicas 3 --threads 16 --join-rate 8000 --phases restore`: 200,000 members, 400 changes per second for 30 s):

| | Before | After |
|---|---|---|
| Leave, p99 | 26.9, 28.0, 32.4 s | 1.6, 1.7, 1.8 s |
| Join, p99 | 6.2, 6.4, 8.0 s | 0.7, 0.9, 1.0 s |
| Refused joins | 467, 592, 779 | 0 |
| Clients' peak datagrams per second | 641,000 to 847,000 | 167,000 to 178,000 |
| Until every member has a change, p99 (maximum) | 20.7 to 26.4 s (37.4) | 11.2 to 12.5 s (21.2) |

**What remains.** Each of five nodes needs 80,000 sessions, which is 20 s at 4,000 handshakes per second. More nodes, or handshakes on other threads, would shorten that.

**Cost.** A node under a flood of handshakes sends no resets or reconnect requests at all. A handshake would rarely pass then, and the call's other replicas notify the same members.

**Tests.** `BackloggedReplicaTest`.
