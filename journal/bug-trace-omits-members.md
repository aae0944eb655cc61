# A trace omitted members, and showed dead hops without loss

**Cause.** A trace consisted of the probes that had arrived. A member without probes was absent, and a relay that had closed a dead member's attachment took its downlink for responsive. A link that drops everything shows no gaps, so it read as 0%.

**Fix.** Relays also list the call's attachments, and the receivers in each sender's latest probe. The monitor starts from the roster, and gives each member and each stream's receiver a state. Silent links show no counts.

**Rejected.** Calling every absent video flow withheld: a dead link looks the same at the egress. Only the sender's list tells them apart.

**Video that nobody gets** reaches no relay, so the sender's other probes carry a flag. A sender with only such video shows as silent.

**Tests.** `TraceStatesTest`, and `test_trace_shows_every_member_with_its_state`. In one run on real processes, a killed receiver was `unreachable` from 1 s to the run's end at 46 s, without a loop.
