# A member that joined in a silent site was heard late (K31)

**Found by** the independent check: the first audio was 1.35 s late at a 340 ms round trip.

**Cause.** An unanswered handshake timed out after 1 s, or 333 ms after another relay of its own site had answered. The answer of another site did not shorten it,
so a joiner waited for its silent site although its third relay was attached after 356 ms.

**Fix.** Any relay's answer limits the home site's handshakes, to 333 ms after the longest round trip that the promises cover.

**Test.** `FailoverTest.JoinerIsHeardWithinASecondAlthoughItsSiteIsSilent`, which was an expected failure. The first audio arrives after 875 to 895 ms (simulated).

**Cost.** A joiner whose site needs over 733 ms for a handshake starts in another site, and returns later. Before, that took 1 s.

## The rest of K31: open

**Site cuts.** One of 788 `site_faults` seeds exceeded the goal of 1 s (1221649, 1.4 s). A relay reports a failed link to its neighbors once in 5 s, so after a second cut nobody
verifies the detour in advance. With three sites 340 ms apart, a first cut takes up to 1.01 s and a second 1.6 s. An interval of 1 s gave 1.09 s, which still misses the goal, and lets a flapping link cause
five times the probes. It was dropped. `KnownIssueCutBetweenDistantSitesIsBypassedWithinOneSecond` is expected to fail.

**Gaps of exactly 800 ms** (4 of 126 `relay_faults` seeds) are a receiver's full wait for a packet that is not repaired. They keep P5. A shorter wait would lose the repairs of long paths.
