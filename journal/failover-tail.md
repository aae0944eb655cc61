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

A probe timed out on silence, and the remote ends' keepalives still arrived. Changes 12 to 14 below address that.

## After 0.1.0

Counting failures was too coarse at 4 in 100,000, so `--report-gap 750` listed the tail below the limit, and each
kind in it was traced. Simulated, `relay_faults` seeds only; other parts of the product changed meanwhile.

| State | Seeds | Above 780 ms | Above 1 s | Maximum |
|---|---|---|---|---|
| 0.1.0 | about 21,000 | not recorded | 4 | 1,132 ms |
| 8 and 9 | 28,733 | about 12 | 2 | 1,160 ms |
| 10 and 11 | about 55,000 | 9 | 2 | 1,056 ms |
| 12 to 14 | 85,955 | about 6 | 2 | 1,080 ms |
| 15 and 16 | about 16,000 | 1 | 0 | 860 ms |
| 17, and the corrections below (`0bd0c92`) | 28,733 | 1 | 0 | 792 ms |

Measured with `relay-series-peak` at 40 calls on 8 cores, the two versions alternated on seeds 1 to 3. Each cell is the
worst flow's gap over 20 faults, in ms: median / p90 / maximum.

| Version | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 0.1.0 | 280 / 303 / 369 | 285 / 332 / 362 | 268 / 325 / 365 |
| `602809f` | 231 / 235 / 267 | 232 / 237 / 297 | 229 / 234 / 262 |

The remaining 230 ms are the client's 150 ms timeout, two frame intervals and its home link.

8. **The sender uses what it knows.** Two clients of a one-relay site both move 170 ms away. Their entries still
   name the dead relay, and the new relay's link to it is idle, so it needs a round trip plus 150 ms to fail. A sender
   now moves a relay that has just failed for it to the end of each receiver's locators, and a relay without a
   confirmed route delivers to its own attachment of the member. These two alone took the seeds above 680 ms from 9
   to 4 of 1,422.
9. **On an isolated relay, also send through a peer's relay.** Members reach the common relay seconds apart.
10. **Check standbys every 1.5 s** in a call with tracks. A standby that had restarted unnoticed cost a reset and
    a handshake, 800 ms. Change 2 had rejected this for its count of 400,000 standbys. That was the wrong measure: it
    is under 3 datagrams per second for a participant whose media is about 1,000.
11. **A relay link's silence timeout is three times its longest recent pause**, from 75 to 150 ms. A false alarm there
    only uses a detour for a while. Home links keep 150 ms, because a false alarm moves the client.
12. **A relay link also fails after 220 ms without an echo.** A client could return to a relay whose idle outbound
    links had died. The peer then began to send, so this end heard no silence, and the peer's own detection took
    another 1.5 round trips. With 95% loss between two sites, the measured gap fell from 1,817 to 761 ms (one run each).
13. **When only our own datagrams are lost, no link counts until it answers a new probe.** A distant link echoes
    old frames for a round trip.
14. **Failed links to two sites, and no verified one, mean isolation.** The one-way site cut of `site-flapping`
    measured 1,556 ms before 11, 1,400 ms with 11 to 13, and 927 ms with this and the echo timeout for probes.
15. **A relay that has just started is suspected too**, because its distant links need up to 1 s.
16. **A client that has lost all standbys opens its direct sessions.** Both remaining failures had two relays, one
    of which died within 200 ms of the other's restart after a drain.
17. **Every session needs a first echo of its media.** A client returned to a relay 50 ms after its uplink to it was
    cut. The relay thought the session idle, and the peers' control messages kept it from falling silent (858 ms).
    The general echo timeout stays off on home links, whose queues can delay echoes.

What went wrong:

- **Returning at once after a false alarm** shortened the excursion, but overtook the packets that were on their way
  through the distant relay, and in one seed split a call across a link that was not up yet (1,122 ms). Removed.
- **The first measurement of change 11 showed half the expected gain** (median 294 to 259 ms, maximum 366 to 338). The worst
  flows had become same-site ones. In a site of two relays, the survivor could report isolation until another site
  answered, and reorder hints held packets back. The loss of a sibling no longer puts the other links in doubt.
- **Pacing video while a standby is in doubt**, a change in rate control, let MTU probes and handshakes use up the
  initial estimate of 1 Mbps. Video stood still for a round trip: 16 of about 18,000 seeds were above 780 ms, the
  worst at 978. One packet now leaves every 50 ms in that state.
- On the return to a relay, rate control took the datagrams lost in the outage for an overflow of the uplink, and held
  video for over 500 ms (a gap of 937 ms). It now ignores what a path lost while it gave no feedback.
- Change 8 exposed an old fault: a client closed a surplus attachment that its locators still named as the backup.

## What remains

The longest gaps need a site of one relay whose standby is in a distant site. Standby sites are chosen by region and
call, not by measured delay. A cut between two sites at 340 ms is slow because the detours through both sites' other
relays are tried first, and their idle links need a round trip to fail. Preferring a third site would lengthen the gap
of the far more common single failure.

The maximum of `site-cut` rose from 558 to 685 ms since 0.1.0, while its median fell from 526 to 488 ms. The cause is
not known.
