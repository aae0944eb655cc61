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

## The hold follows the load, and is in one place

| Change | Reason | Measured |
|---|---|---|
| No hold below 5% utilization, and all of it from 12% | A real browser adds the hold's spread to its jitter buffer. An idle thread gains nothing for that. | [Real browsers](gateway-capacity.md#real-browsers) |
| 6 ms instead of 4 | Fewer passes | 7 ms against 4, paired on one core: 0.925 and 0.914 of the CPU time. 7 ms left no room for the wait for a turn. |
| Down to 3 ms while turns are late, so that the hold and the lateness of 98% of the turns sum to 9 ms | On a host with other work, a fixed 6 ms missed the p99 limit from 82 browsers, at 57% utilization. | p99 in four simultaneous pairs: 8.7, 8.0, 8.3 and 10.7 ms against 8.7, 9.9, 8.7 and 18.4. CPU time: 1.07, 1.12, 1.02 and 1.00. |
| The browsers' socket is also read between two calls' turns | A datagram that arrived just after a round's read waited for the rest of that round, and for its turn in the next. | p99 with 132 browsers: 16, 26 and 32 ms against 24, 57 and 19 ms. That resolves nothing: the host's speed varied by 25%. |
| A call with one local member is not held. The relay holds its packets per receiving gateway. | The sender's hold batched one sender. The relay's batches all senders, for its own send, the gateway's read and the browser's send. | Below |

The relay needs no field for this. It takes a packet from a session with several members as held, and one from a session with one member as 1 ms old.

| 50 browsers per gateway, one per call; three rounds on an idle EPYC, constant frames | µs per delivered packet | p99, ms | Relay cores |
|---|---|---|---|
| The sender's gateway holds 4 ms | 12.5, 10.9, 11.2 | 11.1, 10.5, 10.8 | 1.08, 0.94, 0.98 |
| **The relay holds** | 12.3, 11.2, 11.4 | 10.1, 8.7, 9.5 | 1.02, 0.89, 0.85 |
| And the sender's gateway 2 ms | 11.5, 10.6, 10.8 | 10.8, 10.1, 10.9 | 0.88, 0.83, 0.87 |
| The relay holds 1.5 ms less | 13.0, 12.2, 11.8 | 8.6, 8.1, 8.4 | 1.14, 1.05, 0.97 |
| Rounds of 0.5 ms | 13.1, 11.7, 12.5 | 8.5, 7.4, 9.0 | 0.99, 0.90, 0.94 |

**Wrong guess.** I expected 25% less CPU time. The gain is 1.4 ms at p99 and 8% of the relay's time, at the gateway's previous cost: what its downlink saves, its uplink spends on more sends. In every row a millisecond buys about 4%.

**Not built: ending the hold at the end of a video frame.** A frame would then gain no delay. But a call of six ends 180 frames per second, so it would have 230 passes instead of 150 (computed).
