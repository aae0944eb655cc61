# T17-3: a stalled join of a reloaded page replaced the new page's member

**Found by** an independent tester, with `reload_during_stalled_join.py`: the first WebSocket stalls for 2 s, and the user reloads after 0.7 s.

**Cause.** TCP delivers the messages of a page that no longer exists, and two pages' joins are ordered by their arrival.

**Fix.** A join that arrives over 100 ms after its WebSocket opened waits until the page has answered `confirm_join`. That answer can stall too, so a late one is requested
again. The limit is four times as long each time, so that any round trip passes.

**Rejected.** A WebSocket ping would cover pages of 0.4.0, but a signaling client that does not read would never join. One confirmation of every join costs every join a round
trip, and only moves the fault to the confirmation. A page id in `sessionStorage` covers no new tab and no other device.

**Twins.** None, from reading: a native or tunneled client puts its own clock into each join, so a restarted process's join counts as the later one whatever delays the earlier.
A join that is delayed between a gateway and the directory is still one of two hosts' concurrent joins, of which the last saved wins.

**Tests.** `test_stalled_join_from_before_a_reload_replaces_nobody` was expected to fail. It now stalls for 200 ms, TCP's minimum. `test_stalled_confirmation_of_a_join_is_requested_again`
and "the room confirms its join" are new. The tester's script passes.

**Cost.** One more round trip for a join above 100 ms, and two above 400 ms. An independent tester measured `connect` (T23-1): 0.9 s instead of 0.68 s at 150 ms, and 4.0 s instead of 2.6 s at 650 ms.
It needs this release in the page and the gateway. A reload and join within the limit is not covered.

**T23-1.** The gateway now subtracts the shortest round trip that the kernel has measured on the WebSocket until its first message. The page's own measurement was rejected: browsers delay WebSockets, and a stall inflates it.
`test_distant_join_needs_no_confirmation` was seen failing. **Cost:** a stall of up to 100 ms beyond the round trip passes, where the 100 ms included it. Behind a proxy that terminates TCP the kernel measures only the proxy, so
`test_distant_join_through_a_proxy_needs_no_confirmation` is expected to fail.

## A cancellation was sent only once

**Found by** reading. If the gateway or the connection failed between the saved join and its record, the member stayed until it expired.

**Fix.** The page repeats `cancel_join` through its URLs. The gateway sends the directory a cancelling leave with that join's order, dated at its own clock's origin, so that
another page's member counts as later and stays, unless it is older than the gateway's boot. `disconnect()` still resolves to false, since the first gateway may not have finished.
The test showed a second fault, which an independent tester also found (T21-3): a cancelled join's result closed the connection before `left`. The gateway now waits for the leave, for up to 10 s.

**Tests.** `test_leave_during_a_join_is_answered_by_left`, `test_another_gateway_cancels_only_the_joins_of_the_same_page`, and "a cancellation that is lost with its connection" in `web/test/membership.test.ts`.
