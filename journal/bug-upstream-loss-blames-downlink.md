# Video that was lost upstream counted as a downlink's congestion

**Found by** a stress test of 0.5.0. With an MTU of 1,300 bytes from the relays to a gateway, or 40% loss on the sender's uplink, 4 of 4 lossless browser
downlinks got a `congestion` verdict.

**Cause.** One flag meant "drop video until a keyframe". A NACK for a packet that the gateway never had set it, and every drop that was not the CPU's counted against the link.

**Fix.** `SendStream` has one state that names the cause: starting, upstream loss, congestion or overload. A link that becomes congested during the wait takes over as the cause.
A packet that has left the history unconfirmed is the link's fault, and a hole in the sequence numbers is not.

Forwarding the undecodable frames instead would also have removed the verdict, but wastes the downlink. Requiring downlink loss in the verdict would have hidden a narrow link with a deep queue,
which loses nothing.

**Result** (measured, one run each). Both faults, and 60% uplink loss with real Chromium, give a verdict on the true hop and none on a downlink.
`UpstreamLossIsNoCongestionButANarrowLinkStillIs` fails without the fix; `LinkLossIsMeasuredBesideUpstreamLoss` and `LinkLossBeyondRepairCountsAgainstTheLink` guard the other direction.
