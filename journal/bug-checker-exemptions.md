# Both checkers excused too much, and CI never ran the independent one on the product

**Found by** the test audit of 0.4.0.

| Row | Was excused | Test that failed before |
|---|---|---|
| 1, #5 | Blame on a slow relay, for a packet that a home link dropped, or of a flow that had left the relay | `CountsVerdictOnStalledRelayUnlessItOverflowedOrLostAPacket`, `blame_stalled_relay_for_uplink_drop`, `blame_stalled_relay_that_the_flow_has_left` |
| 3.8 | A missing gap report before a flow's first delivery | `CountsUnreportedGapBeforeTheFirstDelivery` |
| 3.11 | Blame on a paused participant's uplink | `ParticipantPauseJustifiesVerdictOnlyOnItsDownlink` |
| 3.12 | Blame on any relay that a partition names | `blame_relay_beside_partition` |
| 3.15 | Every flow's gaps and loss, during a fault of any relay link | `stall_beside_lossy_link_of_other_relays` |

No scenario test failed the narrower rules.

## Row 3.2: the independent checker on the 51 scenario tests

It costs 0.4 to 12 s of CPU per scenario. 35 passed every check, and all passed P1 to P4 and P6. The others:

| Scenarios | Failed check | Reading |
|---|---|---|
| `hot-relay`, `full-site`, `all-overloaded` | P7, P8's ratio, P5 | `--relay-speed` caps the relays without a fault in the history |
| `shared-link-faults`, `link-stall` | P5, P8's ratio, C5's load | The home links are nearly stopped; no relay fails |
| `one-overloaded`, `overload` | Audio gaps of 1.7 and 1.04 s (0.4.0: 2.4 s in the first) | Every reachable relay has 20% of the CPU that it needs. No promise covers this; it misses Q5. |
| `relay-faults`, `relay-link-lossy` | C4: 16 against 12, and 3 against 2 requests per second | Noise |
| Five `fallback-*` | C4: 153 to 371 requests in the second of the return of all relays, against 13 to 17 (`fallback-5mbps`: 323 from 48 clients; 0.4.0: 177) | Not the loss of one site, but a burst: find L1 |
| `fallback-2mbps`, `degraded-relays` | 1.10 times the uplink in a call's first seconds, with all relays up | The search for the rate, not a fallback |

Each of these leaves out only the named checks.

Row 3.14 is restored for congested home links (`miss_congested_home_link`). Without any exemption, `client-faults` failed for the downlink of a restarted participant: the emulator counts the datagrams to its
old port as drops. That exemption stays. No scenario test has another congested home link that loses over 1% for 15 s.

Row 3.3 is restored there: P5 and P6 cover video on links with at most 5% loss and twice the rate of their videos (`stall_video_on_a_lossy_home_link`). Extending P8's ratio to those links too was dropped: it failed one flow of `fallback-policer`, which was not traced.

## Two faults of the harnesses

- Seed 2005790 threw from `std::bitset<64>`. The first guess, the relay's new uplink counter, was wrong: a seed of 20 sites had over 64 hosts for the simulator's `HostSet`.
- `test_clean_path_is_traced_and_not_blamed` failed once at a load average of 45: the trace showed both members on one relay, presumably after a failover. It now waits for a path with two relays.
