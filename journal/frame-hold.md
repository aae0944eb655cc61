# Holding a frame at its sender's gateway

**Problem.** With one browser of a call on a gateway, the relay held that browser's packets, and the gateway did not. So each packet had a turn of its own: 215 per second, each with a prefetch, a
session timer and a send to the relay, and at a light relay a wakeup. That was 18 to 20% of such a gateway's profile. [An earlier attempt](gateway-input-hold.md) had moved a fixed part of the hold to the
sender, and found that a millisecond buys the same 4% at either place.

**Method.** A temporary build switched all gateways and relays between variants every 114 ms, and compared each slice's CPU time with its neighbors'. The standard error is 0.5 to 1.1%. The machine, an
EPYC (family 26), was busy, and six of its CPUs hold 12 to 32 browsers per gateway. So the ratios count, and no capacity was measured.

## Options

A model of the arrivals gave turns and relay batches per browser and second, in calls of six whose packets are 1 ms apart. The cost weighs them, and the sends to the browser, by their shares of the profile.

| The sender's gateway holds (modelled) | Turns | Batches | Cost, % of a gateway |
|---|---|---|---|
| Nothing | 217 | 147 | 45.5 |
| Everything for 2 ms | 107 | 194 | 40.1 |
| Everything for 6 ms, as with local receivers | 70 | 255 | 42.0 |
| Everything until the end of a frame, at most 3 ms | 95 | 201 | 38.8 |
| **The same, but audio ends the hold** | 101 | 175 | **36.4** |
| The same, with one bit instead of the held time | 101 | 186 | 37.5 |

The relay's batch leaves when its oldest packet is due. Held audio would shorten nearly every batch, and save few turns. A frame's end is never delayed, so a receiver gets the complete frame no later.

With packets 4 ms apart or more, the hold only shortened the relay's, and cost 4 to 8 points. `FramePredictor` therefore ends it when the next packet is not expected in time.

| Not built | Why |
|---|---|
| The whole hold at the sender if the call has at most two other hosts | In spanning calls of the reference traffic, 6 ms instead of 4 saved 0.7% of the gateways' time and 2.6% of the relays'. It needs a second policy. |
| All senders of a call in phase with the relay's rounds, so that both holds overlap | About 6% more (computed), but only if all members use one relay |
| The held time in the count byte of a drop notice, which needs no negotiation | A relay of 0.6.0 that drops the packet would report that many as lost. |

## Decision

`InputQueue` holds a lone browser's video packets until their frame ends, audio or RTCP arrives, or 3 ms and the rest of a round have passed. The record states the held time, which the relays deduct.
That time includes a late turn, for which they used to assume 1 ms. A relay announces the new record type in its status. One of 0.6.0 gets the old type and holds as before: the median delay is then up to
2 ms longer, and nothing was lost in either mixed pair.

| CPU time with the hold, against without | Gateways | Relays | Turns per browser |
|---|---|---|---|
| Calls of six, rounds of 1 ms | 0.960 | 1.02 | 115 against 214 |
| The same with a limit of 5 ms, not kept: a busy relay's round would exceed the budget | 0.936 | 1.00 | 107 |
| Calls of three; this and the next rows with rounds of 2 ms | 0.933 | 0.88 | 106 against 151 |
| Calls of 12 | 0.968 | 0.94 | 101 against 135 |
| Calls of six with 2% loss | 0.972 | 1.01 | 116 against 158 |
| Packets 2.5 ms apart | **1.016** | **1.08** | 140 against 212 |
| Packets 5 ms apart; all at once | 1.00; 1.00 | 1.00; 1.01 | Unchanged |
| The spanning calls of `reference-webrtc.json`, most of which have several members per gateway | 0.985 | 0.94 | |

**Wrong guess.** The model promised 9% in the first row. At 16 browsers per gateway, the cost of the rounds themselves dilutes that, and the relay's batches rose by 16%.
Simulcast was not measured: each layer's last packet ends a hold.
