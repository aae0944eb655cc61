# Data messages ignored failures and rates (V10 to V12)

An independent tester found all three on release 0.6.0.

**V10: a relay's failure stopped messages for 1.8 s in a call without media.** Control records keep no session active, so only the idle timeout noticed. Data frames now count as activity, and the receiver of
lossy messages acknowledges twice per second for that purpose alone. That still left 1.2 s in simulated time when the receiver's relay failed. We first suspected the links between relays. In fact a member without tracks
delays the publication of its locators by 2.5 s, which it no longer does while data flows. The longest gap of the tester's script is now 0.6 s for reliable messages and 0.2 s for lossy ones.
The cost is a session's frequent feedback while messages flow.

**V11: messages stayed blocked after a source join without the directory.** The sender read the roster's filter and not the peer's `overrides_filter`, which was also cleared for a sender that may publish only data.

**V12: at 400 kbit/s, half of 11 recipients got nothing.** The sender used 2 Mbit/s on any uplink. One window for all remote receivers now halves when a round trip exceeds its minimum by 100 ms.
That alone still offered 3.7 times the link's rate: each timeout repeated a full fragment on four paths, and the queue caused the timeouts. A timeout now sends an empty request unless the fragment is short, and other frames take one path.
The script's 900 kB arrive in 23.8 s, of which the payload needs 18.0. A lost long fragment costs one more round trip, and a new flow starts with 9.6 kB per round trip.

Just above the rate limit, lossy messages expired after their first fragments had used the rate. A message that has started is now completed: 97 of 100 arrive instead of 27.
On a slower uplink none arrived, at five times its rate. Nobody acknowledges them, so their rate now follows the delay and the loss that the relay reports. Direct paths have no such limit.

Tests: `RelayFailureStopsACallWithoutMediaForLessThanASecond`, `SourceJoinWithoutDirectoryAdmitsMessages`, `ReliableMessagesFollowASlowUplink`, `LossyMessagesFollowASlowUplink` and `LossyMessagesAboveTheRateLimitMostlyArrive`.
