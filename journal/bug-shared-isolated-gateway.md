# T14-1: two rooms on an isolated gateway stayed there

**Found by** an independent tester. They heard each other, and nobody else for 40 s.

**Cause.** Any reachable member means that the gateway reaches the call.

**Tried and undone.** A gateway that missed some member was isolated if it had no relay or an isolated one, and also no directory majority. Video then resumed after about 5 s.
But the gateway sees the same when the rest of the cluster is dead. A second tester showed that (T17-1): the rooms left a working direct session and had no media for the rest
of the outage, or moved every 4.5 s. That is worse. `test_members_that_hear_each_other_are_not_isolated_in_an_outage` fails with that change; it replaces a test that expected the move.

**T17-4, first fix.** A room that was alone in a cut-off site missed later joins. It has no media to lose, so it is now isolated if its relay is and no majority answers.
`test_lone_member_of_an_isolated_site_is_told_to_move` fails without that, and the tester's `lone_room_misses_joins.py` passes. **Cost:** when the other sites are dead, a lone
room is `reconnecting` and tries other gateways in vain.

## The fix

In both cases the gateway now says only `partitioned`, which changes no state of the room. The room sends `probe` to three other gateways at a time, and to its own. A gateway
answers by pinging the call's replicas and two relays per site. The room moves only if its own probe fails and another succeeds.

**Rejected.** Asking the standby: in a long outage the room would keep replacing a working standby with dead ones. Trusting the other gateway's probe alone: replicas that answer
pings but cannot vote would move the room for ever.

**Tests.** `test_members_that_share_a_partitioned_gateway_are_warned` expected a lower quality, which contradicts the outage test, since the gateway sees the same in both. It and
`test_lone_member_of_an_isolated_site_is_told_of_the_partition` now expect `partitioned`. `test_probe_needs_a_relay_and_a_directory_majority` and the three "a partitioned room" tests
in `web/test/failover.test.ts` check the rest. With the tester's scripts (one run each), video resumes after 4.3 s, or 6.5 s for a whole site, the lone room sees the joiner,
and all three forms of T17-1 lack video in 0 of 56 samples.

**Cost.** A directory read every 10 s for a browser with a lost peer. While it is partitioned, four short WebSockets per round, at intervals from 1 s to 30 s. A room that moves
loses a browser that cannot leave the cut-off site. A room that hears an SDK member stays, since that member cannot follow
(`test_member_that_hears_an_sdk_member_is_told_of_no_partition`).

## Rooms that hear all their members

They stayed, and so missed a later join on the other side (`test_members_that_all_share_an_isolated_site_learn_of_a_later_join`).

**Tried and undone.** Checking whenever the primary relay is isolated passed that test and T17-1's script. But an independent tester showed that it splits a working call if only one
browser can leave the site (T34-1, 3 of 3 runs), which is worse. A fix needs the rooms to agree that all of them can move.

**Tried and undone: an agreement.** The gateway sends `partitioned` with `awaits_members`. The room probes, connects a standby to the better gateway, and reports `can_move`, which the gateways exchange. Once all members have, each moves.
In the first version, a standby from before the partition counted, although its uplink was blocked, and the call split. Only a new standby counts now.

**Measured** with two Chromium pages in a site of its own network namespace, one run each: both moved and saw the joiner about 8 s after the cut, 0.5 s apart. Both stayed if one reached the other gateway not at all or only
its WebSocket, and if the other site was paused.

An independent tester then showed two faults of calls that had worked. A waiting room had given up its standby in the site, so a drain or a pause of its gateway split the call (T43-3, 4 of 4 runs).
Under a one-way cut, the first room's new gateway withdrew its `can_move`, and the second followed 3 to 4 s later (T43-4, 3 of 7). Another attempt needs a third connection, and an agreement that outlasts the move.

**The fix: move for a reason, not by agreement.** A complete call loses nothing until its roster changes on the other side. The gateway now sends `partitioned` with its roster version.
The rooms read the saved roster through another gateway's `probe`, together once per 2 s, and move only when it is newer. The call is incomplete by then, so the rule for incomplete calls applies, with its cost.
A call without a change gives up no standby and never splits (T34-1, T43-3), and there is no agreement to withdraw (T43-4). A page of release 0.5.0 ignores the version, and moves at once.
A gateway that has lost its relays is left without this wait (gateway-placement.md).

**A move at the end of an outage** (from reading). The two probes ran at once, so the active gateway's could fail just before the outage ended and the other's succeed just after. The active one is now probed second.
"a room stays if an outage ends during its probes" was seen failing.
