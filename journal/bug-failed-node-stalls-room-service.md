# One failed directory node stalled or failed the backend's requests

**Found by** an independent tester.

| How it showed | Cause | Fix | Test that fails without it |
|---|---|---|---|
| Beside a silent node, 43% of 60 `ListParticipants` per second got 503, and mutes took 3.5 s. | A poll waited 1 s for every replica although its answer was complete, on one of 32 threads. | The complete answer cancels the other requests. | `test_complete_answer_does_not_wait_for_a_silent_replica` |
| A node without its peers failed every `RoomService` request of its site's gateways. | The gateway chose by `/healthz`. | It chooses by `/readyz`, and tries unready nodes last. | `test_gateway_passes_over_the_isolated_node_of_its_site` |

Repeating a request elsewhere after `unavailable` was rejected, because some requests have two steps.

**Cost.** None measured. **Left:** a node that is no replica of the call still waits 1 s if the call's first replica is silent.
