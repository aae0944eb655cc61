# Holding a call's packets at the gateway's input

**Problem.** After local delivery and the new output path, a delivered packet cost 8 to 9 µs, and the profile was flat: no function above 6%, and the first instructions
of many small ones on top. That pattern is cache misses. A frame's packets arrive 1 ms apart, so each round of 1 ms visited nearly every call, and each of its receivers,
for one or two packets. The packets then waited up to 4 ms in each receiver's downlink, and were encrypted after the payload had left the cache.

**Method.** `listcast-bench trial --forwarder gateway-and-relay --participants 60`, two variants at the same time on neighbouring cores that swap between runs. The machine, a
shared Xeon, was busy, so only the ratios count. It has no hardware counters, so the cache misses are inferred.

| Variant | µs per delivered packet, four runs | Ratio to its pair |
|---|---|---|
| Rounds of 1 ms, a hold of 4 ms at the output | 7.8, 8.1, 8.0, 8.4 | |
| Rounds of 4 ms, no hold | 7.1, 7.1, 7.1, 7.6 | 0.91, 0.87, 0.89, 0.90 |
| The input queue with no hold, 4 ms at the output | 8.1, 8.5, 8.2, 8.5 | |
| **The input queue with 4 ms, none at the output** | 7.9, 7.6, 7.6, 8.0 | 0.98, 0.89, 0.92, 0.94 |

With one browser per call and gateway (48 browsers, six gateways on two cores, two runs each):

| Input, output hold in ms | 0, 4 | **4, 0** | 2, 2 | 3, 2 |
|---|---|---|---|---|
| µs per delivered packet | 18.2, 16.6 | **15.6, 14.9** | 17.2, 16.7 | 15.7, 16.0 |

**Decision.** Each call has an `InputQueue`. Its oldest datagram starts a deadline of at most 4 ms from its arrival in the kernel. The call's datagrams are then handled together, and
the sessions that they wake send before the next call's turn. The median delay fell from 4.4 to 3.1 ms, because a packet no longer waits for a round *and* a hold.

- Rounds of 4 ms are simpler and were slightly cheaper. But they would delay STUN, DTLS, signaling and the pacers of limited links as well, and the last call of a round would wait for all others.
- Transport-wide feedback uses the kernel's arrival times, so the hold does not reach the browser's estimator.
- The queue costs one copy per inbound datagram, 0.6% of the profile.
- A NACK also waits, so a retransmission is up to 4 ms later.

**Wrong guess.** I expected 25% from the locality. The kernel's sends, a third of the time, do not gain from it.
