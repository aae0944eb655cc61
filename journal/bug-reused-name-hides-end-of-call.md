# Members without the directory missed their call's end if its name was used again

**Found by** an independent tester: the backend ended a call and created it again, and members that reached only their relays exchanged media for the 23 s observed.

**Cause.** The notice is made a second later from the latest commit. It had the next call's id, for which no relay knew the members, and a client ignored the proof of another call.

**Fix.** A removed member's departure keeps its own call's id for the notice. A client takes a signed, later version of its call's name with another id for its call's end, as it does with a whole roster.
Keeping the commit of the end would also give the reason, but the end and the next start can share one commit.

**Test.** `CallWithoutDirectoryLearnsOfItsEndAlthoughItsNameIsUsedAgain`.

**Cost.** 10 bytes in up to 16 departures. Such a member learns no reason, and a client of 0.6.0 still ignores the proof.
