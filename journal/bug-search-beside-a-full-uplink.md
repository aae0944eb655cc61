# A search beside relayed video exceeded a full uplink (C5)

**Found by** `SearchBesideASourceAboveTheCapacityStaysWithinTheUplink`, whose seed 1 began to fail after unrelated changes of timing. It was first taken for a regression, because 4 of 100 seeds failed
and none in the earlier build. With 300 seeds the earlier build failed 8 and the later one 6, at 1.00 to 1.03 times the uplink (simulated).

**Cause.** In a mixed call, relayed video fills the proven bound, which leaves no budget for a probe. During a search the limit over 2 s was therefore 1.5 times the bound. With a bound of 93% of the
capacity, one probe fits into the remainder, but the search sent up to three, although the first had met a queue.

**Fix.** The headroom ends once a probe of the search has saturated the link and the estimated capacity is near the bound. It stays after a fall of the capacity, when the bound may be false.
0 of 300 seeds fail. Of the other tests of mixed calls with 14 seeds each, 13 cases fail, against 12 before.
