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
| A new session with a new certificate | The first version. libwebrtc restarts DTLS for a new fingerprint, but also replaces its SCTP socket, and so loses what that has queued. Firefox keeps its keys and got no media. |
| **A new session with the old keys** | The SDK sees only an ICE restart, as with LiveKit's server. No handshake and no key generation. Firefox resumes too. Chosen. |

Longest video gaps on loopback, before and after: kill 0.7 to 1.2 and 0.9 to 1.1 s, drain 0.4 to 1.1 and 0.4 to 0.8 s. The SDKs' random delay dominates both. A real link saves two round trips (not measured).

The refreshed token is the backend's JWT with a record and a state appended, so an SDK that reads its claims still can. The next gateway needs:

| What | How it stays right although the token is old |
|---|---|
| SRTP and DTLS keys, sealed | OpenSSL cannot import a connection, so `DtlsRecordLayer` seals the records of data channels, at every gateway. OpenSSL's state is freed as for our own client. |
| Nonces | The first SSRC, also of RTCP, counts 100 µs since the handshake. Records have a random explicit nonce. The first version added 2^18 and a random amount below that to an unauthenticated number in the token, so two uses of one token shared SSRCs about once in 3,000 (calculated). |
| Rollover counts | The first packet of a stream is tried with five counts. |
| Transport-wide numbers | They jump by 2^14, and the token is refreshed after 2^13. |
| Simulcast SSRCs | Chromium stops sending RIDs once they are acknowledged. |

The price: whoever has a gateway key and a refreshed token can decrypt that client's recorded traffic. Gateways see the media anyway. No design without state at the gateways avoids that, because any of them must open the token with a key that it had before.

The gateway answers a resumption before it uses the record, and uses it only when the client has answered. A paused gateway that wakes up would otherwise take
the membership from the gateway that the client has found meanwhile. For the same reason, no WebSocket is accepted whose FIN has already arrived.

Wrong guesses and surprises:

- **Firefox's video stopped** 1.2 s after a resumption, for 2.2 s. We blamed a keyframe that overtook the answer, and delayed it: no change. The transport-wide numbers had restarted at 1, and ran into
  those that the browser still remembered, with old arrival times. The first version restarted them too.
- **A resumption within a second of the join** left a client without media for good. Its record lacked the others' tracks, so they were unpublished and published again in the same sections.
  A member is now reported only once it has confirmed its tracks, or after 3 s.
- **A drain** cost `rtc-node` 3.6 to 3.9 s, because the load balancer had not yet seen the drain, and the gateway accepted and then closed the new WebSocket. With status 503 before the upgrade it was 0.8 to 1.0 s,
  but the SDK rebuilt everything. We blamed the `LeaveRequest` and closed the WebSocket instead: no change. Waiting 1 s after `/readyz` fails gave 0.4 to 0.7 s without a rebuild.
- **A restarted TURN server** cost 30.5 s, until ICE failed (an independent tester). An idle client is silent for up to 6 s, so the gateway probes it with SCTP heartbeats, and asks for a resumption after 4 s.
- **Encrypted audio** was silent: Chromium encrypts a RED packet as one frame, so such tracks are negotiated without RED.
- **An offer** of 25 sections has 66 kB, because LiveKit's client offers all codecs. With the answer beside it, a `SyncState` would soon pass 128 KiB, so this protocol allows 256.

## Two peer connections

The session has a second `MediaConnection`, for the uplink. For the other one, the gateway writes the offer that a client with one connection would make, and sends its own *answer* to that as the offer.
The client's answer is then applied like an offer. Sections are assigned by the same code in both forms. `subscriber_primary` is needed, because Swift's SDK reads only channels that the server has opened.

| Found in an SDK's source | Consequence |
|---|---|
| Android negotiates while it requests the track, in either order. | A sending section is accepted before its request, without RED. |
| Swift sends its `SyncState` only once its connection works. | The token lists the sections, and the gateway offers after 300 ms of silence. |
| Protocols below 13 take any `LeaveRequest` for the end. | A drain closes the WebSocket instead. |
| Old SDKs name recipients by sid. | Ignoring that would have broadcast a private message. |
| `rtc-node` 0.13 waits for the close of a silent WebSocket: 31 s. | See [below](#a-paused-gateway). |

Publishing and unpublishing in a loop ended `rtc-node` 0.13 after 97 rounds, at the limit of 96 sections, and slowed `livekit-client` 1.15 from 0.25 to 0.6 s a round with an offer of 226 kB.
Beyond eight inactive sections the answer rejects them, and libwebrtc reuses them: 34 kB after 80 rounds. `rtc-node` 1.2 failed after 87, because tracks that ended before their offer still counted.

## One URL

| Option | Why not, or why |
|---|---|
| A redirect, or `LeaveRequest.regions` | Browsers follow none for a WebSocket, and SDKs use regions only for LiveKit's cloud. |
| Hashing the token's room in the load balancer | Few can, and it would differ from the gateway that our own clients prefer. |
| **Forwarding the WebSocket** | Works behind anything. The client depends on two gateways, but the first notices a pause of the second sooner than the SDK: 0.9 s of video instead of 2.4 to 3.0. |

Only the directory can verify a token, so the upgrade waits for the join's first message, and a refusal of the token becomes status 401. A check before each join would double the directory's handshakes.
Other refusals stay close reasons, because a page learns of a status only by asking `/rtc/validate`, which must not join.

## SCTP

usrsctp does the handshake and sends. [data-messages.md](data-messages.md) says why it does not receive.
usrsctp has one state, one timer list and a thread for address changes per process. Registering an address per association, as is usual, involves that thread.
All associations therefore share one address and differ by port, which is rewritten in each packet. One mutex covers the stack, and a timer that fires on another
thread only queues packets. Without usrsctp's heartbeats, an idle association has no deadline.

- usrsctp reports only an empty send buffer, which a steady flow prevents. The association reads the TSNs of its own DATA chunks and of the peer's SACKs to confirm each message.
- Tests in simulated time first lost messages for good: the retransmission timer compares a chunk's age on `gettimeofday`. The unit test defines that function.

## Cost

A first comparison showed 4.3 to 4.6% of a core for LiveKit's client against 3.6 to 3.9% for ours. Ours had received half the packets, because it declines video without an element.
With equal traffic (20,200 to 21,100 packets in 15 s), three runs gave 4.58, 4.71 and 4.76% against 4.64, 4.86 and 4.95%. With continued transports, on a busier machine, six gave
6.70, 6.85, 7.79, 7.87, 7.35 and 7.12% against 6.46, 6.53, 7.00, 7.73, 7.35 and 7.05%.

## What the SDKs of phones do on reconnection

Read from the sources of December 2026. None was run.

| Found | Consequence |
|---|---|
| Android resumes only when its WebSocket closes, and OkHttp reports a close frame only after the client's own. | It gets a FIN without a close frame. Before, a drain or a failed path did not move it. |
| Android captures its token once for all attempts. | See the nonces above. The record's age in seconds is a lower bound of the attempt, and a gateway remembers a record whose member has left. Before, it would have presented that for 60 s. |
| Android and Flutter wait for a timeout if the WebSocket closes before the `JoinResponse`. | Phones get every refusal as an HTTP status. |
| Flutter sends its `SyncState` and its offer concurrently. | An offer waits 300 ms for it, and a later one still restores the tracks. Before, they stayed unpublished. An independent tester saw that symptom once with `rtc-node`, for 50 s; its cause there is not proven. |
| libwebrtc invents an id for a track that an earlier sender has had. | Real: a track that `rtc-node` or `livekit-client` 1 published again never arrived. |
| Only the request for a track says that it is stereo, or has no DTX. | Real: `livekit-client` sent mono. |

An independent tester found that a resumption reported the record's older roster, and that the Rust SDK took a withheld member for one that had left.
The token now has the roster version and a hash of each member's tracks that the client knows.

## A paused gateway

`rtc-node` 0.13 and Android wait for the end of a silent WebSocket. A tunnel timeout of 6 s bounded that, and closing all sessions at a failed check would have cut those of a draining gateway.
HAProxy can tell the two apart: status 503 only stops new clients, and a timeout closes the sessions. The video gap is 1.3 to 1.8 s for `rtc-node` 0.13, and fell from 1.9 to 3.1 s to 1.6 to 2.0 s for the others.

A close frame without a `LeaveRequest` does not count as a leave, because SDKs also send one before they resume.
