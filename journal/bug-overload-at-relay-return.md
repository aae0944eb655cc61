# A sender exceeded its uplink when its relay returned (T12-7, T18-3)

**Found by** independent testers on real processes: a simulcast sender offered up to 5.7 Mbps to a 5 Mbps policer. It showed in none of 120 simulated
calls, nor on an idle machine, but in 9 of 48 with all processes on one CPU.

**Cause.** The relayed video had collected about 220 kB in the shared pacer. Its exemption waited until that fitted the limit, and then released it at once.
The policer dropped most of it, and the link's repairs, exempt too, added 250 kB.

**Fix.** The backlog first drains at the limit's rate. The same holds for a second after a change of relay, whose replay did the same in 1 of 48 calls.

**Failed.** Pacing exempt video only behind a known policer left 4 of 48: a limit that is kept causes no drops, so the policer had been forgotten.

**A twin (seed 1007942).** While the other members returned to their relays, a search got the room of a mixed call, 1.5 times the relayed load, and offered 1.19 times a 1 Mbps uplink. That room
now starts 2 s after a fallback.

**The simulator's check was wrong too.** It lifted the links' rates when the relays returned, and still held clients to them, so a correct measurement failed. With the lead's consent, uplinks now keep their rates.

**Tests.** `FallbackTest.BacklogOfRelayedVideoLeavesInNoBurstAfterAFallback` and `sim.seed_1007942`. The script on one CPU now measures at most 4.72 Mbps in 48 calls.

**Cost.** That backlog takes about 500 ms longer to arrive.
