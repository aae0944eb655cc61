# What a site's loss costs the survivors

**Problem.** At the target's size, 32,571 browsers resumed within about a second ([where-the-time-goes.md](where-the-time-goes.md)). The directory's requests rose 1.9-fold (K7), 15,000 browsers left a gateway that was running,
and the last needed 11.7 s (K49). Found by the run at full size. Nothing here has been measured at that size by itself.

## Connections that were still being established

A simulation with joins during the loss showed three causes of a tail that needs no slow machine. All are in the page.

| Cause | Change | `stability/site-loss-during-joins.json`, seeds 1 to 4, simulated |
|---|---|---|
| | Before | Some browsers have no connection when the run ends, 5 s after the loss |
| A joined page without a media connection raced four gateways of the dead site for an urgent standby. Only the race of a join had been given another site. It also waited 2 s, although its heartbeats had ended. | Every race has another site, and 750 ms without a message is enough. | The slowest failover takes 2.9 to 3.0 s |
| A standby that was still connecting to the dead site was awaited for 2 s. | The same 750 ms. One without an answer is [given up at once](bug-failure-after-drain.md), which came later. | 1.6 to 1.8 s |

With a standby in a near site, the first change alone takes the slowest membership change from 0.78 to 1.84 s to at most 0.84 s. The tests are that scenario, and two in `web/test/failover.test.ts`.

## One watch instead of a majority

A resumed member registered with three replicas at once. [Spreading two of them](shared-directory-sessions.md) had been rejected, since the failure of the first would then break P2.

| Option | Assessment |
|---|---|
| One watch, and the roster that relays pass on as the backup | It needs the member's one surviving saved relay, which can be in the same site as the replica. Backend messages have no such path. |
| One member watches for its call on that gateway | A backend message for another member would reach nobody. |
| The gateway pings the one replica | Several datagrams per second and session for 15 s, which is the burst again. |
| The standby's gateway registers in advance | The only design without a request at the resumption. It adds three to each join, and the new standbys after a loss would be a burst too. Not built. |
| **One watch, which that replica announces to its peers** | Chosen. Every majority has the replica or a peer that asks the member to reconnect, as after a restart. |

The other watches open with the gateway's next periodic polls, in the same datagrams. Without the announcement, as from release 0.6.0 or a replica without a majority, they open after one round trip.

Simulated: seven sites, 1,400 browsers of which 338 resume, and joins at the target's rate. The loss falls into two seconds of the count, which have about 900 requests and 230 datagrams without it.

| In those two seconds | Requests | Datagrams that reach a running node |
|---|---|---|
| Three watches | 1,772 | 335 |
| One, and the peers notify at every change | 1,413 | 324 |
| **One, and the peers notify only if it has not delivered the change in 550 ms** | 1,268 | 305 |

That is 1.1 further requests per member instead of 2.6. Scaled by that, the run at full size would have had 1.4 times the requests (extrapolated). The first version failed because resumed members change their locators, so many calls have a change.

**Cost.** One small message to each peer per resumption and per change in the next 15 s. If the watched replica fails in that time, a change takes 550 ms and one and a half round trips. Announcements are not stored,
so if all its peers restart too, only the relays and the other members bring the change until the next polls.

**What stands in the way of `site-loss-directory-burst`.** It counts datagrams and allows 1.2 times the peak of 10 s before, which is 6. Gateways poll in phases of 15 s, and without any fault the second of the loss has 6 in seed 1,
and 8 against 5 in seed 3. So it allows one datagram for 50 resumptions on four gateways. The second of the loss had 18 to 30 datagrams in seeds 1 to 8, and now has 7 to 15. The test stays an expected failure. The site's return was not worked on.

**Tests.** `ResumedMemberTest`.

## A burst of resumptions stalled the media thread

A profile of 326 resumptions on two threads gave about 0.7 ms each, on a busy machine and with the profiler's own cost. It is flat: a third is `malloc` with the heap's growth, and a quarter the JSON reports.
A thread ran all waiting messages before its next round, so 250 resumptions and a slow host come near the 375 ms after which its other browsers leave. Those had their standbys in the dead site, and so cost handshakes.

Messages now get 10 ms per round, or as long as the last round's other work. While one thread takes 300 resumptions at once, another browser's ICE check waits at most 33, 85 and 67 ms, instead of 136, 94 and 100
(measured in three concurrent pairs on a saturated machine; the builds also differ in other changes of the media path). The test is `RoundsContinueDuringABurstOfMessages`.
The connection table also searched all entries for each request, which was 5% of a resumption at 200 entries, and grows with them. It has an index now; that gain was not measured.

Not tried: a larger `M_TOP_PAD`, which would save the heap's `mprotect` calls (a tenth of a resumption under the profiler) but keep freed memory.

## A site without a near one

`site-loss-tail` allows 1.48 s at a round trip of 240 ms, and takes 2.45 s. After 0.45 s of detection, a new connection needs two round trips for its WebSocket, one for the offer and three for ICE and DTLS: 1.94 s before any resumption.
Only a connection that exists beforehand meets that limit. A second standby would add half to each such browser's handshakes and memory, and a single distant standby would take a gateway's failure beyond 1 s.
Sending `resume` during the handshake would save up to 0.4 s, but gives up a gateway that may only stall. None was built, and the test stays an expected failure.

## A pause during a drain (K58), traced and not fixed

In seed 2 of `pause-during-drain`, the sender's new gateway makes a keyframe 0.1 s after its pause. A distant receiver never gets it: it holds the track for 0.77 s, reports the packets around it as lost, and only then requests another,
which takes 0.4 s. Why those packets are lost was not found.
