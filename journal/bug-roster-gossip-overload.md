# T25-5: gossip of large rosters overloaded slow links

**Found by** an independent tester: on 1 Mbps up and 2 Mbps down, changes to a roster of 20 kB applied after up to 14 s.

**Cause.** Each of 11 peers sent the whole roster to every peer that lagged, with every repetition. The queues delayed the confirmations, so more peers seemed to lag.
One member without the directory sufficed: its queue dropped the tail of every copy.

**Fix.** A roster over 4,000 bytes is offered instead (`client/control/roster_gossip.h`). The member requests its missing chunks from one peer at a time, and offers the complete roster to the others.

Simulated, the slowest application in ms. "Cut" members reach no directory. A burst is two changes per second and connected member; otherwise there is one every 4 s.

| Design | Burst, 1 Mbps | Burst, 6 cut | 1 cut | 11 cut | 1 cut, 20 Mbps | 11 cut, 20 Mbps |
|---|---|---|---|---|---|---|
| Before | 11,170 | 11,050 | 11,220 | 4,060 | 550 | 720 |
| All peers push, paced at 500 kbps | 11,120 | 7,250 | 2,330 | 17,630 | 820 | 1,020 |
| Requests, two paced uploads at a time | 40 | 1,830 | 1,010 | 2,710 | 960 | 2,140 |
| Requests, one budget for all peers | 40 | 3,280 | 860 | 2,670 | 660 | 1,550 |
| Requests, three attempts per sender in a row | 40 | 4,620 | 860 | 5,330 | 660 | 850 |
| **Requests, the next sender after one fruitless attempt** | 40 | 2,330 | 860 | 2,860 | 660 | 850 |

The limits on the sender would break P2 on fast links: with the budget, 11 cut members at 40 ms per access link took 2,400 ms, against 1,100.

A peer says in its reply to an offer that it accepts offers. A flag in every peer state worked too, but added three bytes in all calls.

**A second cause.** With eight seeds, a burst still took up to 3,160 ms, and 4,200 ms at 40 ms per access link. The directory lowered its pacing rate only when it repeated a version, and raised it with each new one.
In a burst it therefore stayed at 4 Mbps. It now raises the rate when a roster is confirmed, and lowers it when that is overdue: at most 1,180 and 1,480 ms. At 90 ms per access link, two of eight seeds still take up to 2,270 ms.

**Tests.** `BurstOfTheLargestRostersAppliesWithinTwoSecondsOnSlowLinks` and `LargeRosterTest.ReachesAMemberWithoutDirectoryOnASlowLossyLink`.
The tester's `maxima_light_media.py` applies every change within 1.2 s of its invocation.

**Cost.** Three optional fields, and one more round trip for a large roster. At 30% loss on a fast link it takes 1,060 to 1,660 ms instead of 980, since no other peer's copy helps. Peers on 0.4.0 push and are pushed to as before.

**Open.** With many cut members on slow uplinks, their first requests all go to the same peer: `KnownIssueLargestRosterSpreadsSlowlyFromOneSlowUplink`.
