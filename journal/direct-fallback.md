# Falling back to direct delivery

## Problem

When no relay answers, audio has to resume within 1 s, through NATs that filter by address and port, on
an uplink that carries two of the eleven video copies. In a mixed call only one member knows that anything
is wrong.

## Getting through the NATs

| Option | Verdict |
|---|---|
| Both sides punch on silence, as first designed | A member that only receives is always silent, so its senders never punch. Silence also triggers on every mute and crash. |
| Signal through the directory | Adds a directory write and a push to the gap, needs a majority, and is a burst when a region fails. |
| Keep direct sessions open | Eleven handshakes per join, and keepalives with answers. |
| Keep only the pinholes open | Chosen. One byte per peer every 10 s, no answer, no state at the receiver. |

Without the pinholes, the member that loses its relays in `HomeLinkTest.MemberWithRelayForwardsForMemberWithout`
never connects (simulated). When all members lose the relays, their handshakes punch for each other.

The handshakes start when the client falls to its third relay, before that one has timed out, so they
overlap the longest of the three timeouts, and audio takes both paths as soon as a session exists.

At a round trip of 340 ms the gap is then about 900 ms (simulated). With 2% loss the worst flow took up to
1,139 ms, and up to 1,078 ms after adding an early handshake retry and the second audio path. Starting the
handshakes at the first relay failure would save another 85 ms, but would put eleven key exchanges into
every ordinary failover. Three other causes
explained the miss (seeds over 1 s, with 2% loss throughout):

| Change | Seeds |
|---|---|
| None: the request is repeated after 100 ms | About 12 of 30 |
| Three more copies, 20 ms apart | About 10 of 60 |
| A standby's first round-trip sample replaces the estimate that a repeated handshake had inflated by 250 ms | 4 of 100 |
| Pacing while the last relay is in doubt, because duplicated keyframes queued handshakes for 100 ms | 0 of 100 |

## Against naive fan-out

Naive fan-out is the same code with `RateController::get_uplink_capacity` returning nothing. Simulated with
seed 1, 12 members, from 2.5 s after the failure; audio figures are those of the worst flow.

| Uplink | Design | Audio delivered | Audio p99 | Offered load | Complete videos of 132 |
|---|---|---|---|---|---|
| 5 Mbps | Naive | 62% | 228 ms | 3.06 | 6 |
| 5 Mbps | Budgeted | 100% | 51 ms | 0.93 | 24 |
| 2 Mbps | Naive | 40% | 230 ms | 10.4 | 0 |
| 2 Mbps | Budgeted | 100% | 67 ms | 0.53 | 0 |

Naive fan-out delivers more video packets at 5 Mbps (25% against 18%), but scattered ones. `docs/home-links.md` has
the same comparison on real processes.

One leak remained in the budget: video that was already in the pacer's queue, as one copy for the relay, left
as eleven. On 2 Mbps uplinks the offered load reached 0.97 to 0.98 in the first 2 s (measured, five seeds). It
is now discarded for receivers that become direct, which gave 0.73 to 0.85.

## Forwarding in mixed calls

Only video is forwarded. Eleven audio copies fit any usable uplink, and sending them directly keeps audio
independent of a third member's link and of its leaving.

The relay stamps the forwarder as the sender, so the origin has to travel in the payload, where any member
could forge it. A MAC per receiver would cost 11 tags per packet. Instead the origin names its forwarder to
each receiver over their direct session. The price is that a pair without a direct session gets nothing.

With six members on 5 Mbps uplinks, one of them without relays, 27 of the 30 videos are complete without
forwarding and 29 with it (simulated). The missing one is the forwarder's own copy to that member.

**Wrong guess.** Any direct receiver first switched its senders to pacing at their proven rate, which on a
100 Mbps link was about 4 Mbps, and delayed everyone's keyframes by 154 ms. The client now probes as soon as
a path is calibrated, and does not pace a link that is three times faster than its load.

## Resuming

Video that was withheld resumes with a keyframe, which can take a second. After a change of route it
resumes at once instead, or a home link outage of 400 ms would break the 1 s limit on gaps.

## A distant relay's last answer

At a round trip of 340 ms, 8 of 24 seeds needed 1,026 to 1,264 ms to fall back. A trace showed a standby's answer, sent before all
relays failed, arriving after the failure. The client trusted that relay for another round trip. Two guesses came first:
considering all published relays left 3 seeds, and initializing a standby's round trip from its handshake changed nothing. Direct sessions
now open whenever two relays have just failed and the replacement is distant: 0 of 24. Distance is the minimum round trip. The latest
one also made a queue on a 2 Mbps uplink count as distance, which overloaded it with early copies.
