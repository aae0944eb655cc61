# A paused node ran abandoned requests, and undid saved mutes

**Found by** an independent tester. An unmute timed out at a paused directory node, was repeated at another, and was followed by a saved mute. When the node resumed 30 s later, it ran the unmute from its socket buffer: 5 of 5.

**Cause.** Only WebSocket upgrades checked whether their client had closed, and a request's deadline began when the server read it.

**Fix.** A request other than `GET` is refused if it has waited for 250 ms and its client has closed. The deadline of every request begins when the kernel received it (`tcpi_last_data_recv`), which also bounds one that a proxy keeps open.
Handlers on the event loop are exempt: a page's leave is sent while it closes, and names its own membership.

**Test.** `RunsNoChangeThatItsClientHasAbandonedOrThatIsOlderThanTheTimeout` fails without the fix.

**Wrong first version.** It refused every closed request, and an independent tester's `nc -N` got 408 for 18 of 20 kicks. A half-close cannot be told from a close.

**Cost.** Such a client gets 503 from a node that has stalled for 250 ms. **Left:** a pause that begins in the milliseconds between this check and the proposal.
