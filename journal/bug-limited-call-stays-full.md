# V18: a call that was full by `max_members` stayed full after its members had crashed

**Found by** an independent tester: joins got `call_full` for 971 s, against 66 s with 12 members.

**Cause.** `prepare_join` looked for silent members only from 12 members on. It missed a lower limit, the four hidden slots, and a rejoin that changes its kind of slot.

**Fix.** It asks `Roster::has_slot_for`, as the join itself does.

**Test.** `JoinReplacesACrashedMemberAtAnyLimitOfItsKindOfSlot`, whose three cases failed before.

**Cost.** A join of a call with room state decodes the roster once more.
