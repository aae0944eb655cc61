# V19: a clock step ended created calls

**Found by** an independent tester. All replicas' clocks stepped by an hour. A call that was created for 300 s was gone within 65 s, with its metadata and `max_members`.

**Cause.** Its end was only a wall-clock time.

**Fix.** The value also stores the remaining timeout, from which each change subtracts the monotonic time since the previous one, as for revocations. The call ends once both have passed. The remaining time alone would not do beside
a replica of 0.6.0, which schedules a new end without it.

**Test.** `ClockStepDoesNotShortenTheTimeoutsOfACreatedCall`, which failed on release 0.6.0.

**Cost.** A restart of all replicas, or a restore, starts the time since the call's latest change again, so an empty call can last longer.
