# Webhooks: one rejected event delayed all others, a reload cancelled them, and a restore billed twice (V21)

**Found by** independent testers.

| How it showed | Cause | Fix |
|---|---|---|
| One event that the receiver always rejected delayed other calls' events by 30 s, and its own call's for good. | One backoff served all events, and a failed batch went back whole. | A failed register has its own delay. Its repetitions have their own pacer, and go one register at a time and one event per request, also after a rejected one. |
| Beside a registered node in a crash loop, 10 of 40 events arrived in 75 s, in 600 copies, and no metric showed it. | Every reload replaced the sender, and cancelled its requests. | A reload replaces only the target of later requests. |
| A restore sent a second `participant_left` with a new `id`. | `member.lost` and `call.lost` had the ordinary names in LiveKit's format. | They are `participant_lost` and `room_lost`. |

**Rejected.** An `id` that depends only on the member would let a stock backend drop the second departure, and still get a lost one. But a node of 0.6.0 and an upgraded one would then give one event two ids, and a rolling upgrade repeats events.
Keeping failed batches in the sender blocks the call's later events, and has no bound.

An independent tester then showed that six rejected calls, which shared that pacer's backoff, delayed another call's repetition by 30 s. A rejected repetition now pauses the pacer for only 0.5 s.

**Tests.** The four of `test_webhook_delivery.py` fail without the fix.

**Cost.** A receiver that answers 500 to everything gets up to a register's events (about 15) per attempt and two attempts per second, instead of one request per 15 s. A LiveKit backend that ignores the two new events does not bill a session that a restore ended.
A call's accepted events are repeated with its rejected one, and a receiver that hangs on one event still delays the rest of that call.
