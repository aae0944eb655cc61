# A simpler fallback

`CapacityBound`, `BoundSearch` and `DirectLimit` take about 850 lines to prove an uplink's rate before direct copies use it, and relayed video then needs an exemption from their limit.
The proposal was one limit over 2 s for all bytes, at the lower of `max_direct_bit_rate` and the ordinary estimate.

All figures are simulated. The seeds are the 326 of `listcast-sim --profile fallback --seed 21000000 --count 4000`. The calls are every seventh of `MixedCallSweep`: 93 on uplinks of
2 or 3 Mbps, and 309 on 5 Mbps or more. Frames are the decodable share, in the first 10 s after a dip and from 40 s after it.

| Design | Failing seeds (worst load) | Calls over the uplink: slow, fast | Relayed frames | Best direct receiver's frames |
|---|---|---|---|---|
| **The bound, its search and the exemption (kept)** | **0** (0.98) | 1, 4 (worst 1.42) | 0.52, 0.72 | 0.38, 0.60 |
| The proposal: the limit is 95% of the estimate, at most the maximum | 69 (2.49) | 1, 0 | 0.39, 0.40 | 0.26, 0.27 |
| The same with 120%, to leave room for probes | 141 (2.49) | 43, 0 | 0.43, 0.45 | 0.28, 0.31 |
| The limit is the maximum, and the estimate only paces (`experiments/simple_fallback.diff`) | 153 (2.50) | 52, 0 | 0.59, 0.70 | 0.40, 0.57 |
| The bound and its search, without the exemption | 1 (0.99) | 0, 7 (worst 2.46) | 0.51, 0.69 | 0.35, 0.52 |

- Every simple design breaks C5 on links of 1 and 2 Mbps. A link that has carried one copy has no estimate, so the first window of copies leaves at the maximum. The proposal also never
  recovers from a dip, because a probe has to fit the limit that it is meant to raise.
- From 5 Mbps up, the third simple design is the safest of all and recovers soonest: no call exceeds its uplink, and relayed frames are 0.64 to 0.69 after a dip, against 0.55 to 0.60. Its
  price there is that relayed video is capped at 4.7 Mbps: 1.32 Mbps on average above 5 Mbps, against 1.68. A sender cannot know beforehand which kind of link it has.
- **Wrong guess:** that the exemption causes the excess of large keyframes behind deep buckets. Without it more calls exceed their uplink, not fewer. That known issue stays.

The other known excess, by large catalogs, had [causes of its own](bug-large-catalog-floods-uplink.md).
