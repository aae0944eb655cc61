# V17 (J17): a kick read as an expiry, and a replacement as a removal

**Found by** an independent tester: 10 of 10 members that missed the roster of their removal got the wrong reason, and a kicked recorder exited with 1.

**Cause.** A roster listed only its own version's removals, and relays pass on the proof of the latest one. A page had no reason at all, and guessed `expired` from the age of its record.

**Fix.** A roster keeps the removals that were no leave while the call has their departures among its last 16. The gateway's error `removed` says `by_backend`, and the page then guesses nothing.
Waiting for the directory's answer instead would keep a removed member in its call for as long as it is cut off.

**An expired record.** After two minutes a page's record has expired, and no gateway asked the directory. The gateway now reads the roster with that record's credentials, and answers `removed` or `replaced` in place of `invalid_record`.
That delays the refusal by about 0.1 s, and by up to 2.4 s without a majority. The directory forgets a removal after 10 minutes, unless it is among a running call's last four; the page then still reports `expired`. `test_expired_record_of_a_kicked_member_is_reported_as_removed` was an expected failure.

**Tests.** `LaterRosterStillProvesTheReasonOfARemoval`, which failed before; "a kick during a long suspension is no expiry".

**Cost.** Up to 96 bytes per roster, in calls with kicks, replacements or expiries.
