# A control message gave an unaffected call a `failover` row (T19-3)

**Found by** an independent tester on real processes, also with 0.4.0.

**Cause.** A change of the primary is announced through all three relays of each peer. If an idle third relay was dead, that counted as a failover of the call.

**Fix.** Only audio and video count.

**Test.** `FailoverTest.OnlyMediaStartsAFailoverEpisode`.

**Cost.** A call without media gets no `failover` row.
