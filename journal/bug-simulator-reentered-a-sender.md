# The simulator delivered an answer inside the send that caused it

**Found by** the release's 20,000 seeds with gateways. The batch crashed at seed 6003101, which passed when it ran alone. ASan showed a write to a freed `link::Session` in the timer heap.

**Cause.** Two gateways had a direct session, and no emulated link lies between gateways. `SimulatedPlatform` delivered each datagram inside `send_datagram`. The receiver answered at once with a close frame,
so the sender's session was destroyed in the middle of its own flush, and then scheduled its timer again. A real socket cannot do that, so the product needed no change.

**Fix.** A datagram that is sent during another send, or to the sender's own host, is delivered by the event queue. `sim.gateways.seed_6003101` is clean under ASan and valgrind. It shows the fault reliably only there, and CI runs it in the release build.

**Wrong guesses.**

- The first was a stale pointer in `DirectSessions`, because that frame was in the report. The freed object was another entry of the heap. A trap in `update_timer` for closed sessions found the real caller.
- The stack had one gateway's frames twice, which was read as a gateway that sends to itself. Deferring only those datagrams changed nothing, and was committed because the seed passed in a release build, as it had before. valgrind showed the mistake.
