# A fallback exceeded a policer after a rejoin, and when the relays returned (seeds 1204151, 2853, 1204403)

**How it showed.** The simulator's C5 check measured 1.10 times a 2 Mbps policer (seed 1204151), 1.87 times a 1 Mbps one (2853), and just over 1.000 times a 1 Mbps one (1204403).

**Causes.** In the first two, the sender left and joined during the fallback. The new membership had a new pacer and a new controller. It did not count the bytes that its predecessor had just sent, and it
took the policer for unknown, so the returning relay's video got 1.5 times its rate as a budget. In the third, the bound was 99% of the capacity, and probes had filled it when the
relays returned. Handshakes and MTU probes wait for no limit.

**Fix.** `UplinkHistory` passes the bytes of the last 2 s to the next membership. The bound passes too, if it is below the direct maximum and the link was saturated in the last 30 s. A higher or older bound
is not kept, because a rejoin can follow a change of network. A fallback whose bound is near its estimate leaves four datagrams per window unused.

That shifted seed 1852 to 1.34 times a 1 Mbps policer: when the relay returned, a running search spent the headroom of the relayed video on a probe. No probe now starts in the first window
after a fallback.

**Cost.** 24 kbps of a fallback on a full link. After a move to a faster network, a kept bound lasts until a search refutes it. A new `Client` still starts without history.

**Open.** Of the 1,344 fallback seeds up to 15,000, two exceed a fair queue by 5%. Seed 11384 did so before. Seed 5388 went from 0.99 to 1.05 with this change, as its relays return; its cause is not isolated.

**Tests.** `FallbackTest.SenderThatRejoinsInAFallbackStaysWithinAKnownPolicer` and the four seeds.
