# Longer rounds for a lightly loaded media thread

**Problem.** A gateway of `reference-webrtc.json` is 15 to 25% busy, and a packet cost it 1.3 to 1.7 times what it costs a full one. Its profile has the same shape: the kernel's sends, the cipher and our code are all slower. The thread woke 1,000 times per second, each time with a cold cache.

**Method.** A scratch build changed its variant every 114 ms, and compared each slice's CPU time per packet with its neighbors'. The standard error is 0.5 to 1% in the lab and 1 to 2% in a trial. "A quarter" is the scenario with 22 calls on five gateways and without faults, on six CPUs.
The machine was a busy EPYC (family 26), and all figures are measured.

| Rounds | Holds end at multiples of | 24 local browsers: slow host | Fast host | A quarter |
|---|---|---|---|---|
| 1 ms | 1 ms | 1 | 1 | 1 |
| 1 ms | 6 ms | 0.956 | 1.02 | 0.98 |
| **2 ms** | **2 ms** | | 0.965 | 0.90; as built, 0.945 and 0.950 |
| 2 ms | 6 ms | 0.93 | 0.98 | 0.93 |
| 3 ms | 6 ms | 0.90 | 0.96 | 0.91 |
| 6 ms | 6 ms | 0.86 | | |

With 120 browsers, rounds of 1 and 2 ms had 0.995 and 1.004 of the time of 0.5 ms, so a busy thread keeps its [short ones](gateway-rounds.md).

## Decision

A thread under 40% utilization whose hold is at least 2 ms has rounds of 2 ms. The gain must not come from delay, so:

| Rule | Reason | Measured |
|---|---|---|
| Rounds are 1 ms for 250 ms after a new connection, an offer, a handshake's datagram, a NACK or a packet that waits for its pacer. | Joins and repairs would wait longer, and a pacer's burst is 2 ms. A gateway with a lossy or limited browser therefore gains nothing. | 0.945 against 0.951 without it, in a scenario without loss |
| And while the thread has under two members per call | Such packets wait for a round at both gateways. | Without it, their median delay rose by 1.3 ms. |
| A call with members elsewhere is held 5 ms instead of 6, and a lone member [states 1 ms more](frame-hold.md) to its relay. | The receiver's gateway probably has long rounds too. A busy sender's packets still wait up to 1 ms longer at a light receiver. | Without it, the added delay at p99 was 10.0 to 10.7 ms against 9.3 to 9.5 with 0.6.0 (and 12.0 and 14.7 once each). With it, 10.9 against 11.9, and 8.8 against 9.0. CPU time: 0.950 both. |
| The hold is whole at 10% utilization instead of 12. | That is the same traffic as before. | Not measured alone |

## What failed

| Variant | CPU time |
|---|---|
| A call's turn right after its relay's batch, if it is due within 0, 2 or 4 ms | 1.004, 0.993, 0.984 in a quarter. The sends to browsers fell by 2%, and those to relays rose by up to 6%. |

**Wrong guess.** One instant for all calls' turns first seemed to gain 6%. That variant had also ignored the shorter hold that late turns cause on a busy host.
