# A LiveKit client's token held its connection's keys (J1, J2)

**Found by** a review of the documented limits.

## Forward secrecy (J1)

A browser puts its refreshed token into a URL, and so into proxies' logs. With a gateway key, at any later time, it decrypted the recorded connection.

| Option | Result |
|---|---|
| Ratchet the sealing key | Whoever has the gateway key derives every step. |
| Random sealing keys that rotate | All gateways must agree on them, also without the directory. Not built. |
| A new handshake at each gateway | Tried before ([livekit.md](livekit.md)): Firefox gets no media, and libwebrtc loses its SCTP queue. |
| A secret from the client's SDP | Its first offer is in the URL too. |
| **A secret from the gateway's SDP** | The client returns the gateway's last description in its `SyncState`. The keys are sealed with the first gateway's ICE password as well, and each later password ends with it. Chosen. |

Only `livekit-client` always sends its `SyncState` before it negotiates. Swift's SDK sends it once its connection works, and Flutter's and Rust's can send it late, so they need another secret.
Every client has to send its own SDP before a continued connection carries anything, and a peer connection keeps its random session id (RFC 8829), which no datagram has. Their keys are sealed with it. With two connections the gateway offers first,
so the token also has the fingerprint and the SSRCs' base without that secret, and the keys open at the client's first description. The id has only 63 bits, and is in the URL if an SDK puts its first offer there; such SDKs send the token in a header.
Anyone with a token can still take over the membership by a rebuild, as with LiveKit's own tokens.

**Test.** `BrowsersTokenAndTheGatewayKeyDoNotOpenItsTransport`. `NativeTokenAndTheGatewayKeyDoNotOpenItsTransport` was an expected failure. Of the native SDKs, only `rtc-node` was run; one that changed its session id would rebuild at each move.

**Cost.** A browser that has joined at a newer gateway and moves to one of release 0.6.0 rebuilds its connection: its video stopped for 4.2 s, against 0.4 s for a move from that release (one run each, on a busy machine). So does a native client, whose token also grows by about 300 bytes per connection.

## Shared nonces (J2): closed to third parties

A token alone no longer continues a connection, so its thief cannot use it twice (`NativeTokenContinuesNoTransportWithoutItsSessionId`). Who also reads the signaling could replace the fingerprints anyway, and a client negotiates with one gateway at a time.
The SSRCs of two such uses still collide. These designs were calculated, and none was built:

| Option | Why not |
|---|---|
| Random SSRCs | The SDP shows them, so about 1,300 uses of 50 SSRCs find a collision. |
| A residue class of SSRCs per gateway | With 1,024 classes and a connection of 12 hours, a class has one SSRC pair per 20 ms. The 78 subscriptions of a full call then take 1.6 s of it, so the window for two uses at one gateway grows from 10 ms to that. Gateways also have no stable number. |
| A class per hash of the gateway's name | Some pairs of gateways share one, and their window grows likewise. |
| The directory grants each range | A resumption must work without it. |

`SimultaneousUsesOfOneTokenGetDifferentSsrcs` is expected to fail.
