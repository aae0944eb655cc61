# V36: a move just after a publication changed the track's id

**Found by** an independent tester: after several publications and a gateway's kill, the others got `trackUnsubscribed` and a new `RemoteTrack`, in 4 of 4 moves.

**Cause.** Gateways assigned the ids, and only the resumption record carried them. A record is up to 1 s old, and 3 s after a move.

**Options.** A record after each publication, or ids in the answer, can still be lost with the gateway after the others have seen the track.

**Fix.** The page chooses the ids, and every offer has them. A gateway replaces a track of the record whose id differs. Offers without ids work as before, and older gateways ignore the field.

**Tests.** `test_track_keeps_its_id_although_the_record_is_older` fails without the fix. `PublicationTest` covers the replacement and bad ids, and `web/test/move.test.ts` the allocation.

**Cost.** One optional field of `offer`. LiveKit's clients and pages of release 0.6.0 still depend on the record.
