# The tail of failover gaps

## Problem

On real processes every fault scenario passed, with worst gaps of 300 to 580 ms. The simulator, at
thousands of faults per minute, put the median of a seed's worst gap at 290 ms too, but 0.6% of relay
seeds broke the 1 s limit, and a few stayed silent for the whole fault. Nearly all had a 340 ms round
trip, a site with one relay, or a second relay that had restarted seconds earlier.

## Changes

All figures are simulated. Changes were measured in groups, so each row is the gain of its group.

| State | Seeds above 1 s | p99 | Maximum |
|---|---|---|---|
| Start | 28 of 4,586 | 800 to 940 ms | 1,960 ms |
| 1 to 4 | 8 of 4,585 | 680 to 780 ms | 7,960 ms |
| With the bounds on status and advertisements, and an immediate move off an isolated relay | 24 of 11,456 | 700 to 760 ms | 7,160 ms |
| 5 and 6 | 12 of 11,456 | 680 to 700 ms | 1,254 ms |
| 7, and a fix of the simulator (duplicates crossed partitions) | 1 of 11,456 | 660 to 670 ms | 1,000.3 ms |

1. **A probe from a neighbor is no proof.** A relay whose outbound path is dead counted a link as
   working because it was active. It was active because the neighbor, told of the failure, had begun to
   probe it. That delayed the isolation report by a round trip plus 150 ms. A link now counts only if it
   has echoed one of our frames in the last 140 ms.
2. **Swap instead of rewriting once.** With one link cut, the ingress relay preferred the backup. The
   backup had restarted, and the client, which probes a standby every 10 s, had not attached again. The
   entry had lost its primary, so media was dropped until the cut healed. The two now swap when the
   primary may be alive. Probing standbys faster was rejected: there are 400,000 of them.
3. **Probe the standbys when the primary becomes isolated**, for the same reason.
4. **A stalled track does not wait for the old path.** After a move to a faster path, receivers hold
   packets for up to 510 ms so that the old path can empty. If the old path had failed, that was added
   to the gap. The wait now ends after 250 ms without a delivery.
5. **When every relay is isolated, meet on a common one.** With two sites cut from each other, clients
   stayed on whichever relay they had reached last, and a call split even inside one site. They now
   choose the lowest site index, but not a relay that says it started in the last 1.5 s. (The age of the
   client's own session was tried first. It made a client that had only noticed an old restart wait too.)
6. **Send twice after leaving an isolated relay.** A relay cannot tell its own isolation from the death
   of its only distant neighbor. Waiting for the standby to answer costs 400 ms in the first case; moving
   at once moves the client to the dead relay in the second. Sending through both until the answer
   covers both, and receivers already remove duplicates.
7. **Send twice after a move to another site**, through the next standby, since the first may have died
   unnoticed. Within a site the answer takes a few milliseconds, so nothing is duplicated there.

## Two feedback loops

With 100 relays and 20,000 idle clients on one machine, lateness made links flap, and each flap made
more traffic: a status record to every attachment, repeated every 250 ms, and an advertisement that made
every neighbor probe. Status now goes to active attachments only and is repeated in answer to feedback.
Advertisements have a token bucket with a reserve for media links, and only a failed media link makes
neighbors probe. The simulated median gap did not change.

## The last few in 100,000

Each of these came from one or two seeds, so none has a rate of its own. Together they took a batch
of 100,000 seeds from 8 gaps above 1 s to 4 or 5, a difference that is within the noise of such counts.

- One echo within 140 ms can answer a keepalive from before the failure. A link now needs two.
- A relay that only received media did not probe its other links when that link failed.
- A changed status is repeated after 25, 50 and 100 ms instead of 200 ms, for lossy home links.
- In a cluster of two sites a client knew only two relays of the other one. It now knows eight.
- A client returns to its relay only while its pacer is empty, because queued packets carry no hint.

## A site whose outbound links fail

The independent audit measured 1.2 to 1.9 s for this, against a goal of 1 s. Each relay counted on a
sibling's advertised links, and the sibling's withdrawal waited for the token bucket. With the simulator
set to inject only this fault (534 seeds; a seed fails above 1,680 ms):

| State | Failing seeds | p50 | p99 |
|---|---|---|---|
| Before | 50 | 462 ms | 2,571 ms |
| Withdrawing the last remote link is urgent | 28 | 445 ms | 2,160 ms |
| A sibling's suspect makes a relay probe all remote links, not only that site's | 10 | 433 ms | 1,880 ms |

The goal is still missed. The likely reason: a probe times out on silence, and the remote ends'
keepalives still arrive. A timeout on the missing echo instead was not tried.

## What remains

The seeds that still exceed 1 s mostly combine a site with one relay, a 340 ms round trip, and another
relay that failed or restarted in the previous 10 s. One differs: in a cluster of two relays whose link
is still reconnecting, two clients moved to the same relay and could not tell each other, because their
locator updates name only the other relay.
