# B97: a room that woke from suspension undid its removal

**Found by** an independent tester. The laptop restarted an ended call with its camera on, and replaced the user's phone.

**Cause.** The same automatic join as in B96.

**Fix.** If a record of over 90 s is refused, the room ends with `removed` and sends a leave, for which an expired record now suffices. A younger record is
tried at the other gateways, because then the gateway's keys or clock are at fault. The room cannot tell `replaced` from `removed` by then. Letting an expired
record resume after a directory read would, but a record's lifetime is a promise.

**Tests.** `web/test/membership.test.ts` ("a room that wakes with an expired record", "a record that only one gateway refuses") fails without the fix. In the
tester's `browser/suspended_room_undoes_removal.py` the call stays ended and the phone stays connected.

**Cost.** As for B96.

**Rerun.** The script passed in 2 of 3 runs. In the other, before any fault, a new Chromium failed to import the client module. The cause is unknown: 209 further page loads had no failed request.
