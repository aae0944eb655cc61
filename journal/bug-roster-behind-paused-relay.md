# A roster is late behind a paused relay (T33-3)

**Found by** an independent tester, on real processes. In a muted call at a round trip of 330 ms, a member without the directory applied a leave after up to 2.9 s if its relay paused (P2).
Small rosters: 21 of 60 leaves took over 2 s (0.4.0: 25 of 60). Over 4,000 bytes: 81 of 300, and 37 of 300 before roster offers.

**Cause.** A muted member notices its relay's failure late. Its peers sent roster chunks through that relay only, because `RosterGossip` ignored `is_for_all_locators`.
At this round trip, the silence that sets that flag (about 920 ms) also just exceeded the longest retransmission timeout (800 ms), so it took two timeouts.

**Tests.** `MutedCallTest.SmallRosterBypassesAPausedRelay` and `LargeRosterBypassesAPausedRelay` sweep 20 phases of the pause with two seeds.
Without a fix, 23 and 20 of 40 leaves take over 2 s, and the slowest 2.51 and 2.66 s.

**Fix.** The silence is capped at the longest retransmission timeout. A small roster follows the flag, and an overdue offer of a large one goes to all locators, which makes the member check its primary relay.
The slowest leaves now take 1.65 and 1.89 s. The tester's script was not run again.

**Rejected.** Passing the flag to every pushed chunk, alone, left 2.45 and 2.30 s, and would triple a large roster on slow links.

**Cost.** A silent peer, also a crashed one, is sent a small roster once per locator: by calculation up to 12 kB instead of 4 kB per 800 ms from each member. No format changes.

## T37-5: two phases that the sweep had missed

With that fix, an independent tester's 8 of 60 leaves still took 2.3 s with a large roster (before: 13), and 1 of 60 with a small one.

| Roster | Cause | Fix | Slowest leave in the sweep |
|---|---|---|---|
| Large | The relay paused between the request and the chunks. The offer had just made the member probe it, and it probes an idle primary only once per second. | A request that brings no chunk makes the member probe its relays. | 2.30 s, now 1.48 s |
| Small | A message that the member sent just before the pause restarted its peers' silence timeout. | An overdue state message goes to all locators with a small roster too, if the call has no media. | 2.45 s, now 1.38 s |

The tester had read that the request and the chunks should use every relay. That was not needed.
Sending the small roster's message to all locators of *every* peer also worked, but shifted the timing of calls with media, which do not need it.
So did sending it to each peer that had been silent for 50 ms. Seed 1240346 then had a `congestion` verdict on a downlink without drops, which is not traced.

**Tests.** `LargeRosterBypassesARelayThatPausesAfterItsRequest` and `SmallRosterBypassesARelayThatPausesJustAfterTheMemberWasHeard` fail without the fixes. The tester's script no longer exists, and the case was not run on real processes.

**Cost.** One probe per relay for each unanswered request, and two more small messages with each overdue push in such a call.
