# A relay had no route while its last working neighbor drained (T29-10)

An independent tester found gaps of 1.6 s on real processes, with a relay that had missed a key rotation. It is also in 0.4.0.

**Cause.** A draining relay advertises no links, but its own link still kept its neighbor from reporting isolation.

**Fix.** If no other link leaves the site, a draining neighbor is the detour of last resort. Reporting isolation was rejected: with three relays, one dead and one draining, it would keep clients from the third.

**Test.** `FailoverTest.LastWorkingNeighborForwardsDuringItsDrain` in `tests/unit/relay`.

**Cost.** Such a drain lasts until its timeout, and then ends like a crash for the calls that still cross it.
