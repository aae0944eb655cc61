# A gateway test failed when Python collected a connection

**Found by** a full CI run: `test_resumed_gateway_marks_what_it_has_only_from_the_record` waited 30 s for a member's tracks. It passed 60 repeats on its own.

**Cause.** The test kept no reference to that member's WebSocket. The object is part of a reference cycle, so the socket closed whenever the garbage collector next ran, and the gateway suspended the member.
With `gc.collect()` after the joins, the test failed 4 of 4 runs. Other tests drop their connections in the same way.

**Fix.** The cluster owns the sockets of `signaling_client.Connection` until it closes. With the same `gc.collect()`, the test passes 4 of 4 runs. The product is unchanged.
