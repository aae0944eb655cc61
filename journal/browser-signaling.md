# Desired state, chat and liveness for browsers

All figures are measured, on a shared 32-core machine at a load average of 40 to 80, so they are noisy. The tables are in
[docs/browser.md](../docs/browser.md#measurements).

## The gateway's key, and what a record admits

Every gateway held the admin token, and one record opened 799 standbys for an hour, also after a kick.

- **Key.** An independent `[[gateway]]` list would need a migration of every keys file and its own rotation. Chosen: a one-way function of
  the admin token. Old files work unchanged, and it rotates with the token. The gateway can still verify the admin token, by deriving from
  it. The cost: a leaked gateway key is revoked only by rotating the admin token.
- **One entry per identity and role, not per member id.** With a valid token, somebody could otherwise join 800 times and keep each record.
- **The end of a record.** A standby cannot ask the directory without running a second client of the same member. A read at each resumption
  would make the death of a site a burst. Chosen: a record lasts 2 minutes, only a serving gateway renews it, and a resumed one waits 3 s, by
  when its poll or a peer has told it of a removal. So a kicked member keeps one idle standby per gateway for up to 2 minutes, and gets no media.

## State instead of commands

Each answer made the client resend all settings, so twelve people who published together exceeded the rate limit. Commands during a
reconnection were dropped. The client now sends one state, and only when the previous one is confirmed. The gateway sends confirmations and
participant lists at 20 per second, so it paces both states and offers, and the client needs no timer for that.

Three more ways to disconnect another browser followed from reading the code: more tracks than an offer has sections (now 24 receivers per kind),
reports that fill the WebSocket's 1 MiB queue (they now wait, and only the newest is sent), and chat (one batch per sender is in transit).

A strict 50 ms between reports gave 0.27 to 0.42 s from Join to the first picture (6 calls). With a burst of four it was 0.16 to 0.38 s (3 calls).

## Chat

The old exchange was reliable between two gateways, which is the wrong pair of ends: a message was lost when either died, or when the
receiver's link did.

| Option | Why not |
|---|---|
| Keep the reliable queue, and add confirmations between browsers | Two layers repair, and the upper one needs flow control for the lower one's queue. |
| Put chat into `PeerState`, which is already replicated | With 16 tracks it exceeds a record, and every change of a rate would resend the chat. |
| **A second replicated value per pair of members** | Chosen. It holds the metadata, the presence, the newest confirmed sequence number and the oldest unconfirmed messages. The gateway computes it from the browser's state, and has no timer. |

The first version had a race, found by reading: after a resumption, the previous gateway could acknowledge a value that the new one then
never got. Acknowledgements now carry the epoch. `connect` also resolved before the first participant list, so an immediate message had no recipients.

Four members each sent 10 messages per second while their gateways were paused or killed 60 times. Every message arrived once and in order.

## Gaps after a resumption

Nobody knows how many packets died with a gateway. Reporting the whole jump of 2^32 as lost would ruin every loss ratio, and an estimate from the
outage's length would make "lost" inexact. It is a third reason, *interrupted*. Holes before the last packet of the old epoch are lost.

## Liveness

A silent WebSocket was the only signal. At 10% loss, TCP stalls for over 400 ms about four times per minute, and blocked UDP was never noticed.

- **The signal** is `bytesReceived` of the candidate pairs, polled every 100 ms. A data channel would need SCTP in the gateway. With 11 senders, a poll
  of one connection took 0.1 to 6.8 ms to resolve, and 0.3 to 1.3 ms to read.
- **Silence alone is no verdict.** The room moves when the standby answers meanwhile. If both are silent, it opens a new connection to the same
  gateway and keeps the old one until that connects. This one rule covers a new address, blocked UDP and a stalled home link, without ICE restarts.
- **The uplink** is judged by the gateway's report against the ticks in which the browser sent. A time limit would fire on one lost DTX packet.
- **Hidden tabs.** The standby's heartbeats would make a clock that needs no worker, but they stop in a network change. With a worker, the gap was 0.50 s
  while the page's timers took 1.08 s.

### What failed

- Firefox's standby seemed to receive for a second after UDP was blocked, and went silent when only TCP was. We suspected stale statistics. In fact Firefox
  nominates every pair that it checks, and the gateway sent on the last one nominated. With UDP blocked only towards the browser, it answered the
  handshake on the dead route forever. The route now follows the browser's data, and nominations are ignored.
- Firefox does not count a datagram that the kernel refuses in the pair's `bytesSent`, so a local firewall was not noticed. Its `disconnected` state
  appeared within 0.1 s, but we did not trust it under loss. The streams' counters serve instead.

### What bounds a change of network

The goal is 2 s. Firefox takes 0.94 s. Chromium takes 0.6 to 0.8 s if the new interface came up 6 s earlier (2 runs), but 2.1 to 2.3 s if it came up 2 s
earlier or with the change. The trace shows the new WebSocket open at 0.6 s and the answer applied at 0.7 s; ICE then connects only at 2.2 s.
Chromium's source confirms the cause: `P2PSocketManager` lists the networks again only in `OnNetworkChanged`, which `NetworkChangeCalculatorParamsLinux` delays
until 2,000 ms after the last change of any address. Until then a page with media permission can bind only the old address. The remaining 0.2 to 0.5 s is
ICE, DTLS, the resumption and a keyframe, so no change of ours can reach 2 s.
A connection in a frame without media permission would bind the wildcard address. We did not try it, because audio would then play in another frame than
the one that captures it, which may defeat echo cancellation.
