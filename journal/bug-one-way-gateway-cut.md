# T40-2: a room stayed on a gateway whose datagrams reached nobody

**Found by** an independent tester. Nobody heard the room for the whole 25 s, while it was `connected` and `excellent`.

**Cause.** A member counted as reachable if anything arrived from it.

**Fix.** Without working relays and a directory majority, the gateway also probes the members that it hears. One that does not answer for 3 s no longer holds the room, which gets `partitioned`, and is `lost` itself if nobody answers.
`isolated` would be faster, but loss on a direct path could then end a working session during an outage. `partitioned` moves a room only to a gateway whose probe succeeds.

**Test.** `test_member_that_nobody_hears_is_told_to_move`, seen failing. With the tester's script (three runs for a host, and one each otherwise), media resumes after 9.4 to 11.1 s, or 7.6 s for a site, against 3.5 s for a cut of both directions.
Rooms that all answer each other on that gateway stay ([why](bug-shared-isolated-gateway.md)).

**Cost.** One control message per second and member during a partition or an outage.

**T43-1, caused by this fix.** A second tester showed that the new probes also started the timeout of silence, so a stall of 1 s instead of 2 s isolated a room in a cut-off site and split its call.
That timeout now starts no earlier than 1 s after the member was last heard. `SilenceUnderTwoSecondsLosesNoMemberInAPartition` was seen failing.
