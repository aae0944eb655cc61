# A rejoin in a callback freed that packet's `sender_identity` (V38)

**Found by** an independent tester: after `leave` and `join` in `on_packet`, the view held heap pointers.

**Cause.** The view pointed into the `Peer`, which `join` destroys. Callbacks run without the lock, so another thread's rejoin did the same, also during `on_gap`.

**Fix.** `HostedClient` copies the identity under the lock, into a string that only the next event changes. Every other argument of a callback is owned by its event.

**Test.** `KeepsSenderIdentityValidAcrossARejoinInCallback` fails without the fix, and the first case passes. **Cost.** One copy of a name per packet in the SDK, without an allocation; not measured. Gateways do not take this path.
