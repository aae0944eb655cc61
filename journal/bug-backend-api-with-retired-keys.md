# T13-6: a node with retired keys failed backend requests, and passed its health check

**Found by** an independent tester. One of five nodes missed an admin token's rotation. Through it, 20 of 20 lists and 12 of 20 reads and kicks got 503,
while `/healthz` kept it in the load balancer.

**Cause.** The node forwards requests with its own admin token, and `/healthz` was unconditional.

**Fix.** Nodes exchange the fingerprints of their admin tokens. The backend API's `/healthz` answers 503 if most reachable nodes refuse this node's token.
A node that starts with a retired `directory_link` key hears no fingerprints, so the check also fails if no other node is reachable and `replica_count` exceeds 1.

Requests that still went to that node got 503. Directory nodes now also accept a token that derives from the `directory_link` key, whose holder can already change every call through the replicas' protocol.
A node uses it only while its admin token is refused, because 0.4.0 does not know it. `backend_api_on_stale_node.py` gets 60 of 60 answers. The health check keeps failing, since operators' commands do not reach the node.
A node all of whose keys are retired is refused, as the holder of a leaked file must be.

**Cost.** 4 bytes per admin token in each challenge. The check also fails while a node is the only one that has started, or that has taken a placement step.

**Tests.** `test_node_whose_admin_token_is_refused_fails_its_health_check` and `test_node_that_starts_with_retired_keys_fails_its_health_check` fail without the fix.
`test_node_with_a_retired_admin_token_lists_calls` fails without the second token.

**T22-4.** The next tester stopped one of three nodes. The other two tied, so each kept its own token, and lists failed. A tie now selects the second token too
(`test_node_with_a_retired_admin_token_lists_calls_beside_a_dead_node` fails without that).
