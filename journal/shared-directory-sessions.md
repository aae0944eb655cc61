# A gateway's members share its directory sessions

**Problem.** Each member had a session with three replicas, and polled each every 15 s in a datagram of its own: 47,000 per second at the target's size. A join and a resumption each cost three handshakes, so the
loss of the busiest site raised the rate to 420,000 ([measured](where-the-time-goes.md)). C4 allows half as much again.

**Decision.** Each media thread keeps one session with each directory node. A member has a channel in it, and its state machine, its token and the replica's state for it are unchanged.

| Option | Assessment |
|---|---|
| One session per gateway process | Fewer and fuller datagrams with several threads. But every request and push would cross threads twice. Not built. |
| One watch per call, and presence per gateway | Would also cut the *requests*. Expiry, delivery reports and refusals are all per member, and would need a second version of each. Not built. |
| A resumed member registers with one replica at once, and the others at the next poll | A third of the requests in the burst. A second failure within 15 s would break P2. Rejected. |
| The standby watches in advance | Doubles the steady load. |
| A keepalive per session and second, which the registrations ride on | Meets the ratio by raising its base. Rejected. |
| **Channels, with aligned polls and batches** | Chosen |

## What a session used to provide

| Property | In a channel |
|---|---|
| A join in an outage is refused, because no handshake ended and so nothing was sent | The join waits for a poll's answer, unless the node was heard in the last second. Always sending it at once would have made every such join unknown. |
| A delayed attempt finds no session after its refusal | An ended channel never opens again. |
| The handshake dates a delayed join | Each record has the node's clock, which the gateway extrapolates from the latest answer. The time since the handshake would drift for days. |
| A handshake limits anonymous sessions | Only a gateway may open channels. |
| The source address is the member's direct address | The request names the member's port. A member without a relay that has to publish a new address leaves the shared sessions. |

The 446 tests of the directory were also run once with every client on a shared session. Nineteen failed: 18 count datagrams, or rely on a join's exact times or on pacing. One showed that the link's own
handshake retries could delay a member's by 100 ms, which took P2 to over 2 s at a round trip of 340 ms; the members now drive them. That run was not repeated.

## Results

Simulated, with 1,213 muted browsers on 10 gateways, five nodes, and 2.4 joins per second. One run each; the site had 139 of the browsers.

| | Own sessions | Shared |
|---|---|---|
| Datagrams per second to the directory: steady | 249 | 38 |
| The second of the site's loss | 978 | 77 |
| A join in a burst: median; p99, ms | 267; 922 | 210; 713 |
| The median join in four steady periods, ms | 253 to 290 | 219 to 274 |

Measured on 54 virtual machines, with 24,900 browsers, in two runs. The earlier figures are of one run of `4be16b96`, which also lacks the standbys in another site.

| Per second | Before | After |
|---|---|---|
| Datagrams: the peak before the loss | 8,193 | 1,950 |
| The peak after it | 35,707 (4.4 times) | 3,089 and 2,905 (1.5 to 1.6 times) |
| Requests: the peak before; the first second of the loss | | 9,200 to 9,800; 20,300 to 21,100 (2.2 times) |
| Datagrams at the site's return | | 8,790 and 8,424 |

In a simulated return, most datagrams were polls that registered again with the returning node, each with its token. They now omit it, like a resumption's; the gain was not measured.

**What stands in the way.** A resumed member needs three watches within P2's 2 s, and a steady one costs three polls per 15 s. So 15% of the members that resume within one second add 2.25 times the steady requests,
however they are packed. Over 5 s that is 1.45. A join's CPU time was not measured again: the sessions with the directory *and* the relays were 1.6 to 1.8 ms of [about 10](join-cost.md).

## Vanished members

Each watched replica repeated the whole roster every 0.8 s until the session expired. After 2.4 s without an answer it now sends only a request to answer, and the roster follows that answer. The extra round trip
comes off the interval, so the worst time after a partition is the same. In `VanishedMemberGetsNoRostersAndHasAChangeAsSoonAfterItsReturn`, 7 s cost 2.4 kB instead of 17 rosters of 750 bytes (the latter by arithmetic).
The requests of one gateway's channels leave together. **Cost:** after a partition that heals only towards the member, it gets the roster from its peers or not at all.
