# The directory pushed rosters to abandoned sessions

A browser that moves gets a new client on its next gateway. The old client sends nothing more, and a replica keeps its session for 3 minutes. Such a
session never acknowledges a roster, so it got the next one every 0.8 s. It also held back the proposer's report of the delivery, so the other replicas pushed too.

## How it showed

In the [first table](where-the-time-goes.md), the directory's machines sent 13 Mbit/s after the joins, and 180 Mbit/s after some thousand moves. That went on with all browsers stopped.
The first guess was the monitor, because it shares a machine and most segments there were TCP. Those were the tunnel's. The lab then got a table of the traffic by role.

## The change

- A push is not repeated, and a report does not wait, once a session of the same member that has connected since this one's last datagram has the version.
- A member has at most two watchers on a replica. Before, 128 moves within 3 minutes left its next session without a watch.

| Rejected | Why |
|---|---|
| Close the sessions when a gateway drops a client | A dead gateway cannot. |
| Raise the old session's version to its successor's | A version never falls, so a live session that was taken for abandoned would miss the roster even when it polls. |

Simulated with 250 muted browsers, whose sites all stall for 0.7 s in every 1.5 s, for 20 s:

| Datagrams per second from the directory to gateways | Before the stalls | Their last 10 s | 5 to 15 s after them |
|---|---|---|---|
| Without the change | 98 | 5,028 | 4,399 |
| With it | 98 | 918 | 172 |

The two rules were not measured separately. A member that vanishes without a successor still gets pushes until it expires.
