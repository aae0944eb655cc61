# A client that ended in order looked like a dead uplink

A relay cannot tell a client that has gone from a dead link, so every end needs a close frame. Two had none.

| End | Cause | Fix | Test |
|---|---|---|---|
| `listcast call end` | The media session lingers for 2.5 s to tell its peers. `listcast join` exits at once, and destroying a client closed nothing. | Releasing a client suspends its core, which closes a lingering session too. | `test_clients_that_exit_at_the_end_of_their_call_have_no_dead_uplink` |
| A return from a tunnel to UDP | Only the tunnel reached the primary relay. | Before the old tunnel closes, it carries a close frame for each relay session that has failed. | `test_return_to_udp_blames_no_uplink` |

The monitor hid the first row once it knew of the departure, but counted its tile and metric from the unfiltered list. All three now read one list.

**Rejected.** Closing in `ClientCore`'s destructor: it has no clock, and the simulator destroys a core to kill it. Keeping the tunnel for relays that UDP does not reach: the call would stay on TCP.
Closing the client's side too: it would change path selection, and a reset already reconnects a session whose relay is reachable after all.
