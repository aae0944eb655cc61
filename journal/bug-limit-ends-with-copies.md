# The direct limit ended while its window was full (C5)

**Found by** simulator seed 1338: 1.039 times a 2 Mbps uplink in the 2 s around the relays' return.

**Cause.** The limit outlasts the last copy by 2 s only if the bound is not loose, and a bound without an estimate counted as loose. This sender had run at such
a bound for 6 s, so the relayed video's burst added to a full window.

**Fix.** A bound that a completed search has left below the demand counts as a full link.

**Test.** `sim.seed_1338`. It now offers 0.88 times the rate.

**Cost.** Relayed video keeps that bound for 2 s after such a fallback.

## Again, with a bound just above the demand (seed 921255)

The search had ended at 1.8 Mbps for a demand of 1.67, so the link did not count as full, and the sender offered 1.04 times its uplink. A bound that a
search has left below the *sufficient* rate now counts. `DirectLimitTest.LimitOutlastsCopiesThatFillABoundWhichNoSearchHasRaised` shows it; the seed's timing has shifted.
