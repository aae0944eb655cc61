# Offers and streams that differ from those of Linux's Chromium

Every test used one browser's offer, so the gateway and the client had been fitted to it. Each of these faults was silent.

| Fault | Cause | Fix |
|---|---|---|
| No H.264 in Safari | The client kept only formats with the string `42e01f`. Safari lists level 5.2. | Both ends parse `profile-level-id` and `packetization-mode`. |
| A High stream went to any receiver | The gateway took a section's first H.264 format, whatever its profile. | A publication gets its section's lowest profile. A subscription reads each sequence parameter set and uses the lowest format that decodes it, or reports `undecodable_video`. |
| A rotated camera froze | Without the orientation extension, Chromium discards native frames that have a rotation. | Orientation, color space and capture time have fixed ids in a track. |
| Chromium refused the answer to an offer that starts with a data channel or VP9 | The answer rejected the section that carries the bundled transport. | That section is inactive instead. |
| Extension ids above 14 were ignored | The writer had only the one-byte form. | It changes to the two-byte form when an element needs it. |
| Layers were inverted for RIDs from high to low | A layer was the RID's position. | The size in each stream's first keyframe orders them. |
| B-frames gave 23 of 319 frames | Browsers do not reorder pictures. | A warning at the bridge and at the browser. |
| Opus was mono | Neither SDP asked for stereo. | `sprop-stereo=1` in a publication gets `stereo=1`, and the client adds `stereo=1` to its own offer. |
| 1.9 frames/s at 2% loss without RTX | A NACK could only cause a keyframe. | The stream keeps its ciphertext, and sends that again. |
| 1 frame/s on a narrow link without transport-cc | Only that feedback set a limit. | `ReportEstimator` |
| No connection from behind the gateway's NAT, or with the other IP version | The answer had one address. | It also lists the addresses that the socket binds. |
| Reordering was blamed as loss | A packet that arrived after its feedback was never reported. | The next feedback starts with it, as libwebrtc's does. |

## Decisions

- **Profiles form one ordered list.** Constrained Baseline and Baseline are one entry: real-time encoders use neither FMO nor ASO, and label their streams with either. Firefox and
  0.5.0's client can often decode High although they offer only Baseline. They now get no such stream, but an error that names the cause.
- **RID names** such as `q`, `h` and `f` were rejected as the order: `h` means both half and high. Chromium's offer has no sizes. Only a stream's first keyframe counts, because the
  streams change their sizes one after the other.
- **Firefox 153 does not offer the orientation extension**, although its library contains the URI. Forwarding it therefore made a phone sideways there, where its sender had turned the
  pixels before. The gateway now sends such a receiver the rotation, and the client draws the picture through a canvas. CSS would not change the element's shape. A bridge's
  player still gets the extension and may ignore it.
- **A retransmission without RTX** must be byte for byte the same. A new transport sequence number or other padding under the same index would reuse a GCM nonce, which reveals
  the authentication key. The copy costs one more copy per packet, for such receivers only.
- **Stereo follows `sprop-stereo`, not `stereo`.** Firefox offers `stereo=1` in every section, which would have doubled the bit rate of every microphone.
- **Alternative addresses need no setting.** The cost is that browsers learn up to four private addresses of the host.

## Wrong guesses

- `ReportEstimator` first measured the send rate over however long it took to see 20 packets. After a pause of the video it set 249 kbit/s on a link of 700. Each report now ends an interval.
- A stereo test with Firefox measured silence in both directions: without an audio device its `AudioContext` never runs. Stereo in Firefox is therefore untested.
