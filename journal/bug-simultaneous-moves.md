# T14-9, T14-10: rooms that left a running gateway together lost each other

**Found by** an independent tester, who cut a gateway from its browsers but not from the relays (`simultaneous_moves.py`).

**T14-9.** Texts hung in 4 of 15 rounds. Each new core's data was acknowledged by the other's old core, and only data revealed a peer's move. A peer's state now reveals it too.
`ResumedMemberGetsPeerDataWithoutSendingAny` fails without the fix. 20 of 20 rounds pass, 8 of them without the directory. **Cost:** none.

**T14-10.** Without the directory, rooms that moved 0.2 s after their joins never met. The tester suspected records without relays, but they have them. They lacked the later
members, because records were a second apart, and the old cores confirmed the newer roster, so nobody sent it. A record now follows each new member at once.
`test_record_follows_a_new_member_at_once` fails without the fix. 5 of 5 rounds pass; 3 of 3 failed before. **Cost:** up to one record per browser and join.

**The remainder.** That record can be lost with the gateway's connection. The joiner then believed that the member had the roster, and the resumed core ignored the unknown sender.
It now answers such a sender's state with its own. The higher epoch makes the joiner, also one of 0.4.0, send the roster again.
`MembersWithTheirFirstRecordsMeetBesideTheirPreviousCores` was expected to fail, and `ResumedMemberMeetsAJoinerThatOnlyItsPreviousCoreKnew` is new. **Cost:** up to 12 control messages per second
while a resumed member's roster is outdated.
