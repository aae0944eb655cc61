# K33 (partly open): changes could take over 2 s

**Found by** the developers, as a documented limit.

**A kicked sender that could not receive for 30 s** never learned of the kick from its peers. They stop their notices after 30 s, and the relays dropped
everything that it sent, so nobody knew that it was still there. A relay now passes one control record per second of a denied sender, and each starts the notices
again. Notices without an end would cost 10 kbps per denied member for the rest of the call, and lifting the denial would let its video through.

**Tests.** `RemovalTest.SenderThatReceivedNothingForAMinuteLearnsFromItsPeers` failed without the fix. `AttachmentPolicyTest.OneControlRecordPerSecondOfADeniedSenderPasses`
checks the limit.

**Cost.** One record per second and denied sender on a downlink. The receiver and its relay need this release.

**Open: lossy links.** Under random loss every transmission within 2 s can be lost, so no retransmission interval makes the limit certain.
`RemovalTest.MemberOnALossyLinkAppliesEveryChangeWithinTwoSeconds` is expected to fail.

Faster pushes were tried. Simulated, late changes of 1,000, with one replica and one peer:

| Downlink loss | 1, 10, 30 and 50% | 90% | Pushes at 1% |
|---|---|---|---|
| Repeated after a round trip and 200 ms, at most 800 ms | 0 | 268 | 2,019 |
| Repeated every 50 ms | 0 | 10 | 4,025 |

That doubles the pushes to healthy members, multiplies those to members that are cut off by 16, and still misses the limit. It was dropped.

Faster repetition between peers was considered too. At 90% loss, 200 timely changes in a row need about 90 transmissions of each for a 99% chance, by calculation.
That breaks the rule that loss never makes a hop send more, so it was not built.
