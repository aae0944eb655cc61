# T21-8, T21-9: the transport selector took an idle client for one with a relay

- **Found by** an independent tester. With UDP blocked at a round trip of 500 ms, a join and its retry were both refused (T21-8). A client that had left opened a tunnel every 15 s (T21-9).
- **Cause.** Both states were "not cut off". Entering it closed the connecting tunnels, and a tunnel's end always started a search.
- **Fix.** Idle is a state of its own: it starts no search, and lets connecting tunnels finish.
- **Tests,** seen failing: `ATunnelThatConnectsAfterARefusedJoinServesTheNextOne`, `AnIdleClientReplacesNoTunnel`. The tester's script: the retry is saved at 500 and 650 ms, and four idle clients open no other tunnel.
- **Remainder.** The first join at over 400 ms is still refused, truthfully, because a join has its first outcome within 3 s. `test_first_join_succeeds_at_a_long_round_trip` is expected to fail. **Cost:** none.
