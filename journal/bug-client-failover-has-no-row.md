# K16: a failover that clients start has no row

**Found by** an independent tester, in [monitor.md](monitor.md), and shown by dropping all datagrams to one relay's client port (`attribution/known_bugs.py K16`).

**How it shows.** The call's history has an `unreachable` row for each member's uplink to that relay, but no `failover` row and none for the relay itself.

**Cause.** Only a relay reports failovers, when it redirects packets. A client tells no relay why it changed its primary.

| Option | Outcome |
|---|---|
| Infer it from the dead uplinks | Rejected: it would name a relay for its members' network. |
| Store every report of a client | Rejected: a client's word is evidence only for its own home link. |
| **Require both** | Chosen. A sender's probes tell its new relay. The monitor stores the row if the old relay failed, or still misses that member 2 s after the new one has answered it. |

**Tests.** `test_failover_that_clients_start_names_their_relay`, an expected failure before, and `ClientFailoverTest`.
The first fails if relays ignore the sender's report, and the second without `explain_client_failover`.

**Cost.** 5 bytes per probe for 4 s, which a 0.4.0 relay ignores. **Limit.** A member that sends nothing has no probes, and reports nothing.

**A call that ends within seconds** was also listed as staying nameless. That did not reproduce: the directory keeps an ended call until its purge, and
`test_late_member_and_short_call_are_named` passes with 0.4.0 too. Its members do [keep their numbers](bug-history-queries.md).
