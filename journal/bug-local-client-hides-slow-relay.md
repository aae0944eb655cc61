# T35-6: a client on a relay's host hid its `slow` verdict

The bound by clients, and with it the limit below, [has been removed](bug-verdicts-beyond-observation.md).

**Found by** an independent tester, as a regression of `7eb216b`. With all output of a host delayed by 250 ms and one SDK client on it, the history had no `slow` or `failover` row in 3 of 3 runs.

**Cause.** The shortest client round trip bounds the host's delay, and only gateways were exempt. A local client bypasses the interface too.

**Fix.** A client whose IP address is the one that it reached on the relay is exempt. `LocalClientDoesNotHideTheDelayOfItsHost` shows it.
The median client was rejected, from reading: once the remote clients have failed over, the local one has most samples.

**Limit.** A client in a container on that host, or one that binds another of its addresses, still counts as remote. `ClientInAContainerDoesNotHideTheDelayOfItsHost` is expected to fail.
Exempting every client under 1 ms was rejected, from reading: a relay whose clients are on its LAN would again be `slow` for its site's bottleneck, which breaks P7.
