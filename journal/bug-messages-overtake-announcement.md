# A new member's messages overtook its announcement at LiveKit clients (a twin of V45)

An independent tester delayed the WebSockets of three LiveKit SDKs by 100 ms, and let members send five messages right after their joins. All 40 were confirmed. `rtc-node` 0.13.20
dropped all, and the two current SDKs showed them without a participant, like the backend's. 0.6.0 has it too.

## Cause

The `ParticipantUpdate` travels on the WebSocket and the packet on SCTP. Nothing ordered the two, and LiveKit's protocol does not acknowledge an update.

| Option | Why not, or why |
|---|---|
| A fixed delay | No delay covers a TCP retransmission. |
| A renegotiation after each join | Its answer is a proof, but it costs every client an SDP exchange per join. |
| The round-trip time in the SDK's own pings | Up to 1 s later, and optional. |
| **A WebSocket ping after the update** | RFC 6455 requires the pong, which follows the reading of the update. |

`LiveKitAnnouncementTracker` keeps one such ping open. Until its pong, the bridge holds that sender's reliable messages and texts, which the endpoint's window bounds, and drops its lossy ones.
A forwarding gateway would answer the ping itself. It therefore offers `listcast_receipts` in its request, gets an empty message instead, pings its client, and returns an empty message.

## Limits

- A pong comes from the WebSocket library, so the SDK has one more network round trip to apply the update, but does not confirm that.
- A forwarding gateway of 0.6.0, or a proxy that answers pings itself, gives the old behaviour.
- A sender that leaves or is hidden during the wait is no longer announced, so its messages pass at once and may name nobody. One that has left gets no confirmation.

Test: `tests/e2e/test_livekit_announcements.py`, direct and forwarded. Cost: a ping per client and join, and one WebSocket round trip for a member's first messages, also after the receiver's move.
