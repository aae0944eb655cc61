# T31-1: heavy one-way loss lists a relay link's clean direction (open)

**Found by** an independent tester on real processes, at 85 to 97% loss. It is also in 0.4.0.

**Suspected cause.** A relay says that it hears its neighbor after a single outage notice. That neighbor then has no evidence that its own inbound direction works.

**Tried.** Requiring three notices within four intervals left the test failing, and was dropped. Why was not traced. The session may recover briefly, and then fail at one end before the other sends notices.

**Test.** `AttributionTest.HeavyOneWayLossDoesNotListTheCleanDirection` is expected to fail.
