# A loss verdict was listed over 20 s after the last drop (P7)

**Found by** 9 of the simulator seeds 910,000 to 912,999.

**Causes.**

- Seven seeds: a gap settles only with later datagrams. A standby session that had just been probed then paused for 10 s, so its loss was dated 10 s late.
  In 911129, the last datagram of an outage also counted as loss.
- 910211 and 911548: the simulator. When it removed a bottleneck, new datagrams overtook the queued ones by over 500 ms. It counts such reordering as a drop
  elsewhere, and now does here.

**Fix.** A home link's gaps are discarded after a pause of 2 s, and so are all gaps of a spare session's outage.

**Tried.** Sampling the paused session as idle allows for only one unreported datagram, and hid loss in `SparseMediaTest`. The allowance is now two
plus the feedback of one round trip. With three, 912306 still failed.

**Test.** `AttributionTest.LossBeforeAPauseIsNotDatedAtTheNextKeepalive`. All 3,000 seeds passed afterwards.

**Cost.** Loss in about the last second before a session pauses is not counted.

**The remainder.** Of 4,500 further seeds, 930669 and 930719 listed a verdict for one lost datagram just as late. Both passed before this and other changes.
A downlink's drop from before a pause can be reported after it, and is now dated at the pause's start.

**Tests.** `sim.seed_930719`, an expected failure before, fails without that dating. `sim.seed_930669` passes without it, so it is no evidence for this fix.
`LinkMeterTest.GapThatIsReportedAfterAPauseIsDatedBeforeIt` was added, depends on no seed, and fails without it.
