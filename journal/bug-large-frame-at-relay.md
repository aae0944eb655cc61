# A keyframe of 1 MB never reached a paced downlink (T40-7)

**Found by** an independent tester on real processes, also with 0.4.0. At 10 or 20 Mbps, every copy was cut at about 800 packets.

**Cause.** A relay queued at most seven eighths of 1 MiB of video per client, whatever its delay limit allowed.

**Fix.** While the client's requested rate paces the session, the limit is 4 MiB, as in a sender's queue. The receive and repair buffers keep their limits.

**Test.** `KeyframeTest.KeyframeOfOverOneMegabyteReachesAPacedDownlink` failed in 6 of 6 seeds. With the tester's script at 20 Mbps, 1 MB arrives after 2.4 s and 2.5 MB after 5.5 s.

**Cost.** A paced attachment can hold 3 MiB more for up to 3 s. Receivers of one packet share its payload.
