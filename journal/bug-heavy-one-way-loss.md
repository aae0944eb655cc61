# T31-1: heavy one-way loss lists a relay link's clean direction

[Since fixed](bug-verdicts-beyond-observation.md).

**Found by** an independent tester on real processes, at 85 to 97% loss. It is also in 0.4.0.

**Causes**, from every sample of the test:

1. The lossy direction's sender gets no answers and fails first. Its neighbor still counts the link as working for 2 s, and sends no outage notice meanwhile.
2. A relay says that it hears its neighbor after a single notice. That neighbor then has no evidence that its own inbound direction works, because both ends also hear notices if only their keys differ.

**Tried.** Requiring three notices within four intervals addresses only the second cause, left the test failing, and was dropped.
For the first, a relay would have to wait for its neighbor's timeout before it lists any dead link. That was not tried.

**Test.** `AttributionTest.HeavyOneWayLossDoesNotListTheCleanDirection` is expected to fail.
