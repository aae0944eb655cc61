# A sans-I/O gateway core

**Problem.** `BrowserSession` read the clock, owned a socket and built JSON. No unit test and no simulation could run a gateway, and a second
signaling protocol would have had to parse the first. Each round scanned all sessions, and each datagram caused a full `handle_timeout` and four clock reads.

**Design.**

- `GatewayCore` gets the time as an argument, and everything else from a `Host`: ports, the browser sink, a job queue and the wall clock. `MediaThread`, the
  simulator and `tests/support/memory_gateway.h` are its three hosts.
- A `SignalingSession` translates messages into requests, and events into messages. It *queues* requests, and the session takes them after the call has returned.
  A callback would have re-entered the session from inside its own events.
- Input only marks a timer. `TimerQueue` has a heap for deadlines and a list for the timers of the current round, so a session runs once per round however much it
  receives. The driver reads the clock once per timer: with one reading per round, send times would be up to 20 ms wrong under load, and the congestion controller uses them.
- What no packet waits for (timeouts, heartbeats, admission) runs in a tick of 100 ms, or at once after a change of state.

**Options that were dropped.**

- *Preshared SRTP keys for tests.* It was written, and removed before it landed: it put a way around DTLS into the product. The simulator replaces `webrtc/dtls.cc`
  at link time instead, and the unit tests run real DTLS on a network without loss.
- *A queued join that polls with the deadline "now".* That never ends on simulated time. It polls every millisecond.
- *Destroying a failed client where its exception is caught.* The client can own the last reference to the call whose input is being handled. The session's timer destroys it.

**Result.** A test with two gateways, three browsers, relays, a directory and a failover takes 0.3 s.
