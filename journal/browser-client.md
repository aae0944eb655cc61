# The browser client

The figures of the final design are in [docs/browser.md](../docs/browser.md#measurements).

## Decisions

- **A standby `RTCPeerConnection`.** A new connection needs round trips for TCP, TLS, WebSocket, the offer, ICE and DTLS after the failure
  is detected. With a negotiated standby, only `resume` and a keyframe remain. A killed gateway closes its socket, and the gap was 0.13 s
  (0.21 s with Firefox, on a busy machine). For a silent one, the 400 ms timeout is most of the 0.50 s. We did not measure a
  reconnection without a standby.
- **The page selects the layer from the tile size.** Otherwise a 12-person grid decodes eleven 720p streams.
- **The bridge requests a keyframe after 3 s without one.** A browser encodes keyframes only on request, and ffmpeg requests none, so an
  ffmpeg that started after the bridge decoded nothing in 30 s. The cost is a keyframe every 3 s for all receivers of that layer
  while a bridge is in the call. Detecting the player's start from ICMP errors would avoid that; it was not built.
- **Three media failures in a row end the call.** When signaling worked and ICE did not, Firefox moved to the next gateway every 5 s
  without end and without a message, because each `joined` reset the reconnection deadline. A 10 s timer per connection was the first
  fix, and never fired.

## Testing

- Debian has no geckodriver, so the tests speak WebDriver BiDi to Firefox.
- Firefox pairs a loopback candidate only with another one. It gathers those only with `media.peerconnection.ice.loopback` and a stored
  camera permission; an open fake camera does not count. Chromium needs no flag if the machine has another interface.
- The first call decoded no frame. We suspected ICE to 127.x addresses, but the cause was the RID header extension in the gateway.
- With 720p cameras, one test took 57 to 65 s at a load average of over 100 on 32 cores. With 320x180 it took 15 s. The tests assert
  progress, not speed, and `measure_browser.py` has the timing.
- The first relay measurements killed a fixed relay, which can be the call's backup. They now choose the site's relay with more CPU time.
- `ffmpeg -frames:v 20` does not exit while audio continues, so the test polls its output.

## A track that never starts

Twice in about 25 runs of the three-member test, a browser that had just joined had no inbound statistics for one sender's video
for 30 s: Chromium for ffmpeg's, and Firefox for Chromium's (on 2 shared cores). Firefox knew the track. About 190 further joins in
running browsers, most on 1 or 2 shared cores, did not reproduce it. The cause is unknown. One untested guess is a low bandwidth
estimate after a CPU stall, at which the video is withheld. The test now prints the negotiation state and all inbound streams on failure.

Delaying every answer by 1.2 s did not reproduce it (3 runs). Forcing a low estimate refuted the guess: the limit was gone within 4 s.
But one of those 3 runs lacked an *audio* stream in Firefox, which no allocation withholds. The gateway's packets had no MID header
extension, so a browser has to guess the section of a packet that overtakes its answer. With the extension, 70 of 70 runs passed,
five at a time on a busy machine. That is evidence and not proof: no run reproduces the fault on demand.

## Frames on the wrong track

After 1 of about 55 joins, Firefox gave frames of other members to one member's tracks, although every packet has its MID. Its source
(`MediaPipelineFilter::Filter`) explains it. Each receiver filters the bundle's packets by itself. One that has not yet seen its own MID accepts
any packet of a payload type that only it receives, whatever the packet's MID, and then adopts the SSRC. Inactive sections do not count.
So the only video track, while it is idle, takes the packets of a second one that overtake their answer, and those of an ended one that are late.
`test_browser_tracks.py` produces both in every run.

| Option | Result (measured: 3 Firefox publishers and 40 guests who join, at a load average of 20) |
|---|---|
| As before | 241 retransmissions without any loss, and 16 of 738 flows out of order. Firefox had discarded the packets before the answer. |
| A silent, active section of each kind | No track is unique, so no wrong frame. But the silent section takes the first real stream's SSRC, and 38 of 40 guests lacked a track. |
| The gateway waits for `answer_applied` | Late packets of an ended section still reach an idle track. |
| Both | No wrong frame and no missing track. 6 retransmissions, and 2 flows out of order. |
| Both, confirmed after a `getStats()` | No retransmission in 140 joins, but the first audio came 0.13 s later at the median. |
| **Both, confirmed in the next task** | No retransmission and nothing out of order in 200 joins; beside it, the same task had 53 and 2. The first picture is 17 ms later. |

The last step was a guess that held: Firefox passes the new state to its receivers at the end of the task that resolves `setRemoteDescription`.
Payload types of their own for every section would need no silent ones, but the offerer chooses them, and there are too few for 48 sections.

`test_uplink_estimate_jumps_after_recovery` failed in 2 of 4 runs during this work. The estimates showed the same on the previous commit: after a probe that met
loss, Chromium rises by 30% per step, so no step had the test's 50%. It now expects a doubling within 3 s, where Chromium alone needs 9 s.

## Lip sync

The sender reports had unit tests, but nobody had measured a browser. With the audio's jitter buffer set to 400 ms, the camera's should follow. It did not in two cases.

| Case | Camera's buffer | Cause | Fix |
|---|---|---|---|
| The camera starts while a screen is shared, in both browsers | 6 and 57 ms | All tracks of a member had one stream id, and libwebrtc pairs the audio with the first video. | A screen has its own stream id. |
| Firefox, for the track of its last negotiation | 11 to 25 ms | Inferred: it pairs tracks before it takes the answer's stream ids. Any later negotiation ended the fault. | It applies the answer twice, without the gateway. |

The second negotiation delays a Firefox joiner's first audio by 0.12 s and its first picture by 0.04 s (medians of 40 joins, five members in one page, noisy).
We first suspected the headless audio output. A direct connection within the page followed to 354 ms, which excluded that. A flash and a beep now play 19 ms
apart in Chromium, and 0 ms apart once the audio has been delayed by 400 ms for 40 s (one run, sampled every 10 ms).

## Twelve browsers on a busy machine

`test_twelve_browsers` failed in 2 of 6 runs under heavy load, and once more for us, with 2.6 frames/s on the worst flow. We recorded each sender's encoder,
each receiver and the gateways' `schedstat` while taking CPUs away (measured).

| CPUs | A gateway's CPU time, and its wait for a CPU | Result |
|---|---|---|
| All 32, at a load average of 60 | Not recorded | 9.9 frames/s or more in 4 intervals of 10 s; no drop |
| 16, at the lowest priority, first interval | 10 to 14%; 58 to 60% | The gateways shed 1,532 packets as `overload`. The worst flow had 6.7 frames/s, and its sender encoded all 10. |
| The same, next three intervals | 13 to 18%; 17 to 25% | 9.9 frames/s; no further drop |
| 6 | Not recorded | All video is shed for as long as it lasts, and 8 browsers change their gateway once. |

The gateways got less CPU time than they needed, shed video as designed, and recovered. So the test was at fault, twice: the browsers competed with the nodes at equal
priority, and a failover restarted the counters, which gave negative rates. The browsers now have a niceness of 10, the rates add up each second, and two of
the twelve are Firefox. The limits are the same. Three runs at a load average of 38 had 8.5, 9.6 and 9.9 frames/s on the worst flow.

## When the room moves

The manual says only what an application sees. These were the conditions before release 0.6.0.

| Observation | Action |
|---|---|
| The gateway closes the WebSocket, or drains | Move to the standby. |
| The gateway has reached nobody for 2 s, and lacks a relay or a directory majority | `reconnecting` and the `error` `isolated`. Move to another site. If that is isolated too, wait 1 to 30 s before each further move, and stay in the call. |
| The gateway lacks a relay or a directory majority, and the room is alone or hears only some members, all of them browsers | Probe the other gateways, and move only to one that reaches both. A member that is heard but does not answer for 3 s counts as missing. |
| The same, but all members hear each other | Stay, since some may reach no other gateway. Read the saved roster through another gateway, and move once it has changed. |
| The gateway has lost its relays or is slow, and the standby's is healthy | Move to the standby. [Return](../docs/gateway.md#placement) later, as after any move. |
| A gateway is [full](../docs/gateway.md#admission) | Try the others, and that one again at its retry time. `connect` also tries those that it names, and fails with `gateway_full` after 30 s. |
| In Firefox, 400 tracks have ended on one connection | Move to a new connection to the same gateway, because Firefox retains them. |
| Two gateways of a machine or site have failed | Prefer the others for 60 s. |
| No datagram for 400 ms while the standby's arrive; 800 ms if the WebSocket's heartbeats continue | Move to the standby. |
| Nothing has reached the gateway for 500 ms, its heartbeats have stalled, and the standby answers | Move to the standby. |
| Both are silent, or the gateway keeps reporting that no datagram reaches it | Open a new connection, which finds a new network or TCP, or after 0.2 s another site. Move if it connects before the old one recovers. |
| No media for 1 s, or in the first 4 s | `reconnecting`, and after 60 s `disconnected`. |
| Only the WebSocket is silent | Wait for up to 15 s. |
| The membership has ended while the page was suspended or offline for over a minute | `disconnected` with `expired`. `connect` joins again. |
