# The monitor

## Polling

Relays could push, but then each would need the monitors' addresses, a queue and retries. With
polling a relay keeps a bounded log of ended episodes, and a paused or new monitor catches up from it.

A poll takes two round trips, up to 680 ms, and a dead site takes 30 timeouts of 2 s. A pool of a few
threads would delay every other relay's verdicts exactly during an outage. One sleeping thread per
relay is simpler than asynchronous HTTP and has no such queue. Keep-alive is off, because an idle
connection would occupy one of a relay's two HTTP threads.

## Episodes have no identifiers

Identifiers from relays would differ between workers and across restarts. The history instead merges
reports with the same kind and hop whose times overlap, so storing a report twice changes nothing.
A relay's wall clock is corrected by the smallest offset that puts its answer inside the request.

## Call names

Relays know a call only by its random id, and `call history` must work after the call has ended.

| Option | Why not |
|---|---|
| Names in the ticket | The credential is 64 bytes, and is sent in the clear. |
| The client tells its relay | A client could write into another call's history. |
| A hash of the name inside the id | It gives no identities, and no names for the dashboard. |
| **The monitor asks the directory** | Chosen: one request per node per 2 s whatever the number of calls, so a site outage causes no burst. A call that ends within seconds of its first event stays nameless. |

## Failovers

At first only a list entry rewritten to its backup was recorded. The end-to-end test passed once and
then failed: with one relay per site, as in a site outage, there is nothing to rewrite to, and the
call's history showed nothing. Entries with no route are now recorded too. A client that changes its
ingress relay by itself, while the old one still delivers, leaves no record.

## cpp-httplib 0.11

Its defaults needed five changes: `SO_REUSEPORT` let two nodes share a port; the listen backlog is 5;
the body limit ignores chunked and compressed bodies; a POST without a length waits for a timeout;
and `application/json` is compressed with Brotli for browsers, which a charset parameter avoids.

## Dashboard

A map or a graph of 600 relays and 24,000 links is unreadable, so the overview has one cell per relay
and one per ordered pair of sites; a direction shows as a row or a column. A dead site's 30 verdicts
are one row, or they would hide every other verdict. The first screenshot overflowed a 1440 by 1057
window, and the test now asserts that it fits. That test uses mock relays: an attempt with 600 real
ones on 16 shared cores did not get its calls joined.
