# A LiveKit client's token held its connection's keys (J1, J2)

**Found by** a review of the documented limits.

## Forward secrecy (J1): fixed for browsers

A browser puts its refreshed token into a URL, and so into proxies' logs. With a gateway key, at any later time, it decrypted the recorded connection.

| Option | Result |
|---|---|
| Ratchet the sealing key | Whoever has the gateway key derives every step. |
| Random sealing keys that rotate | All gateways must agree on them, also without the directory. Not built. |
| A new handshake at each gateway | Tried before ([livekit.md](livekit.md)): Firefox gets no media, and libwebrtc loses its SCTP queue. |
| A secret from the client's SDP | Its first offer is in the URL too. |
| **A secret from the gateway's SDP** | The client returns the gateway's last description in its `SyncState`. The keys are sealed with the first gateway's ICE password as well, and each later password ends with it. Chosen. |

Only `livekit-client` always sends its `SyncState` before it negotiates. Swift's SDK sends it once its connection works, and Flutter's and Rust's can send it late, so their tokens are unchanged. They send the token in a header.
Anyone with a token can still take over the membership by a rebuild, as with LiveKit's own tokens.

**Test.** `BrowsersTokenAndTheGatewayKeyDoNotOpenItsTransport`. `NativeTokenAndTheGatewayKeyDoNotOpenItsTransport` is expected to fail.

**Cost.** A browser that has joined at a newer gateway and moves to one of release 0.6.0 rebuilds its connection: its video stopped for 4.2 s, against 0.4 s for a move from that release (one run each, on a busy machine).

## Shared nonces (J2): open

A browser's token alone no longer continues a connection, so no third party can use it twice. A native SDK's still can be. These designs were calculated, and none was built:

| Option | Why not |
|---|---|
| Random SSRCs | The SDP shows them, so about 1,300 uses of 50 SSRCs find a collision. |
| A residue class of SSRCs per gateway | With 1,024 classes and a connection of 12 hours, a class has one SSRC pair per 20 ms. The 78 subscriptions of a full call then take 1.6 s of it, so the window for two uses at one gateway grows from 10 ms to that. Gateways also have no stable number. |
| A class per hash of the gateway's name | Some pairs of gateways share one, and their window grows likewise. |
| The directory grants each range | A resumption must work without it. |

`SimultaneousUsesOfOneTokenGetDifferentSsrcs` is expected to fail.
