# Backing off without missing a change

## Problem

Clients backed off only if their node held 2,000 calls. Both sides of that switch were wrong.

- Below it, a client retried five replicas every 550 ms. 20,000 clients on 20 nodes are below it. In the unit test, 100
  clients sent 13,600 datagrams per 15 s of an outage, against 298 when idle (simulated).
- Above it, P2 depended on the replicas reaching the client. That failed after a NAT had forgotten them, and for a removal
  that was over 3 minutes old: up to 19 s.

## Options

| Option | Finding (arithmetic, for 200,000 clients and five replicas) |
|---|---|
| Every cut-off client probes a majority per 1.2 s | Needs no notification, but any outage costs 500,000 datagrams per second, and every client returns in the same second. |
| Replicas notify removed members for 24 h | One crashed member per second adds up to 700,000 datagrams per second, to addresses that others own by then. |
| A stateless "has it changed?" datagram | Avoids the handshakes after a long outage, but not the probes, and reveals versions without a token. Not built. |
| **Back off exactly while a notification can arrive** | Chosen |

The earlier journal says that a client cannot tell its own partition from an outage. It can: its relays tell it. While one
answers, its link works and its slow polls keep its NAT open. Without a relay it probes, and when a relay returns it retries at once.
After 140 s without a majority it also probes, because the notification of its removal could end unseen.

One token bucket per client limits all retries to a majority per 1.2 s. With two dead replicas the third probe finds a live one, and
a handshake and a poll at 340 ms take 0.68 s more. A session that has been silent for 3 minutes is replaced first; its reset would
cost a third round trip.

The price: an outage of over 140 s costs 2.5 datagrams per second and client.

## The replicas' side

8,000 repeated pushes per second serve 12,000 cut-off clients within 1.5 s, and a node has up to 60,000. The limit is now 40,000, and
stays 8,000 while the node is behind its socket, which is the state that it was introduced for.

## The end of a call

Peers tell a removed member of its removal, but an ended call has no peers. A member now keeps its media session for 2.5 s after the
end, with no peers and no events, and so sends the usual proof three times. Sending it once before closing would lose it with one datagram.

## After the outage

With 200,000 clients, ten nodes used 5.3 cores after a 30 s pause, against 1.0 when idle (measured on a machine at twice its capacity). A client
whose three replicas are silent begins handshakes with the other two, and most of those completed before the old sessions had answered.

| Option | Handshakes of 100 clients (simulated) |
|---|---|
| As it was | 148 |
| Open no further session while all are silent | Not built: the client's NAT would not admit those replicas' notifications. |
| Poll the old sessions as soon as one answers | Not built: after a restart those polls are handshakes too, all in 3 s. |
| **Defer the handshakes once one replica answers** | 67; I had guessed 40. |

*A miss that the test first hid by luck:* if the call was purged meanwhile, the answer needs a Paxos round. With two dead replicas at 340 ms that
is up to 2.6 s. A replica cannot answer alone, because it may only have missed the call's rewrite. Keeping such tombstones for a day would
double the purge's work, and halving the retry period would double a long outage's traffic. It is listed as a limit.

Side by side on a machine at four times its capacity, 15,000 clients on ten nodes, paused for 30 s (measured, one run each):

| | 0.3.0 | Now |
|---|---|---|
| Peak datagrams/s during; after | 110,141; 76,879 | 15,871; 13,753 |
| Socket overflows; refused joins | 13,164; 172 | 0; 0 |
| Join p99 after the pause | 16.9 s | 3.4 s |

With 200,000 clients the peaks were 169,786, 175,653 and 189,240. The slowest request afterwards took 12 s, over 90 s and 60 s, at load averages of about 70, 100
and 105 on 32 cores; only the last run deferred its handshakes. Whether the nodes or the load generator were the bound is unknown, and needs an idle machine.

## Closing the exception for purged calls

| Option | Finding (arithmetic) |
|---|---|
| Keep tombstones with uninformed members for a day | Two million records if backends end every call by request |
| A replica answers alone once anti-entropy has covered a majority | No further traffic, but a new safety argument that can remove a live member, and no model of it |
| Remember purged calls in memory | The exception returns with every restart |
| **Answer after the prepare phase, and probe a majority per 0.9 s once a purge is possible** | Chosen: 0.9 s and three round trips, 1.92 s at 340 ms |

A majority without a value above the floor proves the end, so the accept phase is not awaited. Alone that leaves 2.22 s. The faster probing costs
3.3 instead of 2.5 datagrams per second and client. The purge interval went from 5 to 10 min, so that only outages of over 10 min pay it.

## The 30 s outage on an idle machine

The 12 s were the test machine's. On 32 idle vCPUs, with 200,000 clients and ten nodes 100 ms apart (measured, one run, no change to the backoff): at most
215,000 datagrams per second during the pause and 187,000 after it, 3.5 cores, no refused join, joins 663 ms and other requests 364 ms at p99, every change applied within 603 ms.
