# Leads in membership that needed no change

Independent testers and reviews suspected these.

| Lead | Result |
|---|---|
| A former member's revocation ends after 24 h | Fixed with T7-2: a departure keeps a later expiry ([bug-leave-hides-token-from-kick](bug-leave-hides-token-from-kick.md)). |
| Ended calls are not purged with one replica down | They are, later: the other replicas wait three purge intervals for a shard's coordinator. `EventsTest.EndedCallsArePurgedBesideADeadReplica` passes unchanged code. |
| Expiry takes up to 108 s beside 0.4.0 nodes, and 114 s with its SDK | This is B43 in the old release, which dates a peer's report at the poll. It ends with the upgrade. Overruling such a voter, or retrying between a witness's polls, could remove a member that was heard within 60 s. |
| Over 20 s of chained rounds make departures obsolete | Since B32 their ages come from monotonic clocks, not from ballot counters. A round that does not know its base value's age adds none. |
| Join outcomes took up to 3.4 s | Not reproduced. The 3 s are one timer, which only the client's own lateness extends, as documented. |
| A removed node lists calls by its old placement; an old admin token fails requests | Fixed with T4-1 and T4-3. |
| An older cluster file with an equal revision; an idle URL context | Fixed with T2-4 and B93. |
| Hosts, cluster and keys files as other editors save them | None of 83 variants was misread, and each refusal names the line or key. A region in another spelling is another name. |
| A step right after the first start was refused at a 400 ms round trip | A node is ready before the news of its recovery reaches its peers. Simulated, they refused for at most 121 ms in 20 starts, less than the one-way delay. Only an operator whose requests outrun the nodes' own messages sees it, and the same file then passes. Waiting for the peers' confirmation would delay every node's readiness by a round trip. |
| A removed node needed a restart when its removal was undone | Fixed: [bug-removed-node-refuses-return](bug-removed-node-refuses-return.md). |
| 48 clients sent over 300 requests in the second in which all relays returned | Simulated: 25 locator updates, 107 polls, and 299 unanswered acknowledgements of those rosters. In 23 updates the first relay to answer was none that the peers knew, for which 0.4.0 has the same rule. A delay would save most of them, but two such members without a direct path meet only through the directory. It takes the loss of all of a client's relays, which are in two sites. In a later experiment, no early update beside responsive direct sessions lowered 315 requests to 300, and a wait of 1 s in `keep_saved_relay` as well to 99. Its effect on P2 was not tested, so it was not adopted. |
| `webhook_error` stays set although nothing waits | It is the result of the node's latest request. The alert also needs waiting events. |
