# Pages that make an overload worse

## Problem

On machines that lost 15 to 45% of their CPU time, 39,800 pages made 4,109 moves in 15 s without a fault, and the cluster never recovered ([where-the-time-goes.md](where-the-time-goes.md)).
A gateway that stalls for 0.4 s is left. Each move, and each new connection that a page opens when both of its gateways are silent, costs handshakes, which cause the next stall.

The reproduction on simulated time has 250 muted browsers in five sites, each of which stalls for 0.7 s in every 1.5 s, for 20 s.

| Rule | Moves | In the last 10 s |
|---|---|---|
| None | 1,304 | 695 |
| From the second reaction in a row, wait 0.5, 1 and then 2 s | 134 | 1 |
| The same from the third (**chosen**) | 285 | 4 |

The second rule delayed a page whose next gateway lost its relays 3 s after the first. Two failures in a row are plausible, as when a site's machines die one after another.

| Not built | Why |
|---|---|
| A longer timeout for a few seconds after each move | It expires while the stalls continue, so a page still moves every few seconds. The level must persist while faults recur, also those that it has made harmless. |
| A timeout from the measured stalls of both connections | A page closes the connection that it leaves, and so never sees that stall end. |
| A token bucket of moves | Any rate that serves failures 5 s apart is the storm's own rate. |

The level resets after 4 s without a fault, and falls by one every 20 s, so a page can still escape to a healthy gateway.

## A failure after stalls

With one level, a real failure during such a period cost up to 2 s more: in `stability/failure-between-stalls.json`, the gap rose from 0.46 to 2.46 s. There, the stalls stop both connections, and the page
reacts with new connections. The failure stops only one, and the page has a standby that works. So **only earlier moves now delay a move**, while every reaction delays a new connection. The gap is 0.46 s again.

| Rule, in the reproduction with [standbys in near sites](standby-in-another-site.md) | Moves | In the last 10 s |
|---|---|---|
| Before both changes | 275 | 4 |
| A level for each kind of reaction, and 0.4 s as the first wait | 463 | 9 |
| A level of all reactions and one of those that ended in a move, and 0.5 s (**chosen**) | 435 | 9 |

Each page still reacts twice without a wait. With a standby in another site, both reactions are moves; before, most were new connections, which cost more and were not counted.
After two moves in a row a failure takes 0.5 s longer, about 0.96 s in all for audio. After a third it takes longer than that: the page has then left three gateways within seconds, the last after 0.9 s of silence, and cannot tell the next stall from a failure.
Swapping the two connections' roles would make moves cheap enough to need no wait. It was not built, because the old connection's receivers have been stopped, and its streams have packets in flight.

## A flood of joins

A report said that a quarter of a full gateway's videos stopped for 1 to 4 s while it refused 300 joins per second. `join-flood-webrtc.json` on a quiet 32-core machine, seeds 1 and 2, now gives the running calls
every packet, and gaps of at most 48 ms in audio and 54 ms in video. Joins and video shedding also changed in between, so the gain cannot be assigned to one change.

## Other changes

| Change | Gain |
|---|---|
| When both connections are silent, the page tries another site at once, and not 200 ms after its own gateway | A site's loss: 857 to 657 ms at the median, 1,050 to 841 ms at worst (simulated, 104 browsers) |
| A refused join multiplies the retry time by its waiting time in units of 2 s, up to 5 | At most 8 attempts per gateway in 30 s, instead of 16 |
| A WebSocket's opening and closing handshakes end after 10 s | The lab's pages had kept abandoned sockets to stalled gateways for 24 hours. Not measured. |
| A page returns to its first gateway also within a site | Survivors no longer keep a failed machine's load until its calls end. This became possible with the [handover](lossless-gateway-moves.md). |

## Stalls of seconds

The waits ended at 2 s, so longer stalls were not damped. Simulated: 100 to 140 muted browsers in five sites with two joins per second, and sites that stall for 2.5 s in every 3 to 3.5 s, for 40 s. Without a fault, the pages open 140 sockets in that time.

| Rule; each row adds to the one above | Sockets in the first 15 s | In the next 25 s | Moves in those |
|---|---|---|---|
| Waits of up to 2 s | 1,808 | 2,442 | 285 |
| A further level of 4 s. A failed standby backs off after four failures, not after two per gateway, and no better standby is probed for 20 to 40 s. | 1,747 | 955 | 219 |
| A new connection that has to wait also waits as long as the longest recent stall | 981 | 726 | 185 |

That is still nine times the rate without a fault, since every page, also each joiner, starts at level 0. With 30% or 60% loss on all links instead, the last 25 s have about 430 sockets, against 470 to 500 before.
Simulated gateways take no time and WebSockets no bandwidth, so this measures the load that pages add, and not whether a saturated network recovers.

Members also sent a vanished peer the whole roster every 0.8 s through three relays. After 5 s of silence, they now send each version for 2 s only, and again as soon as the peer answers, which adds a round trip after a long partition.
A member that has never heard the peer continues, since that peer may not know it. When 30% of 250 muted browsers vanish during churn, the gateways send relays 2.7 Mbit/s instead of 3.7, and 0.5 before.
