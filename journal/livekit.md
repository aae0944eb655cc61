# LiveKit's client protocol

## Problem

Only browsers and Linux programs could join. A throwaway translator had shown that LiveKit's SDKs exchange media with the gateway. It lacked data channels, and
answered every reconnection with a full rebuild, after which an application sees everyone leave and return.

## Reconnection

An SDK first tries to *resume*: it keeps its `RTCPeerConnection`, opens a new WebSocket, sends a `SyncState` and restarts ICE.

| Option | Result |
|---|---|
| Disable resumption | The translator measured 0.8 to 1.0 s after a kill. Every track ends and returns, and a change of network costs as much. |
| Attach the new WebSocket to the old session | Works only at the same gateway and thread, so a failover needs the first option too: two mechanisms. Not built. |
| **Every resumption is a new session with a new certificate** | libwebrtc restarts DTLS when the fingerprint changes, and takes a new INIT for an SCTP restart. One path serves all gateways. Chosen. |

The choice costs a gap when only the WebSocket has failed, and a key generation per resumption, on the handshake worker. What the new gateway needs comes from three places:

- The refreshed token is the backend's JWT with the record appended, so an SDK that reads its claims still can. In a call of twelve it has 3.2 kB.
- The `SyncState` has the publications, and the old answer's sections and SSRCs. New SSRCs start above those.
- Chromium stops sending RIDs once they are acknowledged, so the token also names the simulcast SSRCs.

The gateway answers a resumption before it uses the record, and uses it only when the client has answered. A paused gateway that wakes up would otherwise take
the membership from the gateway that the client has found meanwhile. For the same reason, no WebSocket is accepted whose FIN has already arrived.

Wrong guesses and surprises:

- **Firefox** reported `reconnected` and then had no media: it keeps its DTLS keys. It now gets `resumeConnection: DISABLED`. `livekit-client` leaves `ClientInfo.browser` empty,
  so the first version never applied; the User-Agent decides. Any other client without a handshake is told to rebuild after 8 s.
- **A drain** cost `rtc-node` 3.6 to 3.9 s, because the load balancer had not yet seen the drain, and the gateway accepted and then closed the new WebSocket. With status 503 before the upgrade it was 0.8 to 1.0 s,
  but the SDK rebuilt everything. We blamed the `LeaveRequest` and closed the WebSocket instead: no change. Waiting 1 s after `/readyz` fails gave 0.4 to 0.7 s without a rebuild.
- **Encrypted audio** was silent: Chromium encrypts a RED packet as one frame, so such tracks are negotiated without RED.
- **An offer** of 25 sections has 66 kB, because LiveKit's client offers all codecs. With the answer beside it, a `SyncState` would soon pass 128 KiB, so this protocol allows 256.
- With `last_message_seq` 0, `livekit-client` never sends what it has held back while reconnecting. With 1 it also repeats its last message, so receivers drop repetitions ([data-messages.md](data-messages.md)).

## SCTP

usrsctp has one state, one timer list and a thread for address changes per process. Registering an address per association, as is usual, involves that thread.
All associations therefore share one address and differ by port, which is rewritten in each packet. One mutex covers the stack, and a timer that fires on another
thread only queues packets. Without heartbeats and delayed acknowledgements, an idle association has no deadline.

- usrsctp reports only an empty send buffer, which a steady flow prevents. The association reads the TSNs of its own DATA chunks and of the peer's SACKs to confirm each message.
- Tests in simulated time first lost messages for good: the retransmission timer compares a chunk's age on `gettimeofday`. The unit test defines that function.

## Cost

A first comparison showed 4.3 to 4.6% of a core for LiveKit's client against 3.6 to 3.9% for ours. Ours had received half the packets, because it declines video without an element.
With equal traffic (20,200 to 21,100 packets in 15 s), three runs gave 4.58, 4.71 and 4.76% against 4.64, 4.86 and 4.95%.

## Not built

The form with two peer connections needs a second `MediaConnection` per session, offers from the gateway, and a `CallMember` that sends on one connection and receives on another.
