# T39-9: the documented rolling restart lost media between distant sites

**Found by** an independent tester, after 7 or 8 of 32 restarts at a round trip of 340 ms. It is also in 0.4.0.

**Cause.** A relay was `ready` at once. The next relay's drain then moved senders to it before it had routes.

**Fix.** It is not ready while it lacks a link in its first 1.5 s (`kRelayStartDuration`). The tester's script then lost nothing in 48 restarts.
`test_relay_is_not_ready_while_it_connects_to_its_neighbors` fails without the fix.

**Cost.** A relay with a dead neighbor is ready 1.5 s later. Its link counts in `status` are those of the last sample, and can still be 0.
