# K34: bursty loss on an audio-only link was named late (no fault of the product)

**Found by** an earlier check of this project. 4 of 12 links had no verdict within 15 s, and one of them had none at all.

**Cause.** The script's clock starts with the fault, not with the first drop. At 1.3% in bursts of 8, an audio link waits 12 s on average for its first burst, and 4% of links have none in 40 s.
Until then the path has lost nothing, so P6 asks for no verdict and P7 forbids one.

**Measured.** With the time of each link's first burst recorded, on real processes: the first bursts of 16 links came after 0.1 to 27.6 s, and each verdict 1.0 to 2.0 s later.
The script still exits with 1.

**Test.** `AttributionTest.NamesAnAudioUplinkWithinTwoSecondsOfItsFirstBurst`.

**Measured again.** In the script's own 12 links, the first bursts came after 0.3 to 38.5 s. Eleven verdicts followed within 1.1 to 2.0 s; the run ended 1.5 s after the twelfth link's burst.
`site-flapping.json` reports 19.7 s for the same reason: that uplink lost 3 of about 1,050 datagrams in its first 18 s, and was named within 2 s of its first burst.
