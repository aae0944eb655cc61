# Closing a session over a lossy link

## Problem

The first run of `faults/lossy-home-links.json` on real processes with the history checks had 7 false rows: `unreachable` uplinks, for 7 to 32 s each. The
traced row began at a leave. A session closed with one datagram, the link lost 5%, and the relay could not tell that from a dead link.

## Options

| Option | Result |
|---|---|
| The relay infers the leave from lists that no longer name the member | They also stop after a failover, and only after the row has begun. |
| Three copies of the close frame at once | With bursts of 2, an estimated 1.25% of closes still fail. |
| Repeat it on a timer | Every leave costs more, and the relay answers each copy with a reset. |
| Repeat it when the peer still sends a round trip later, as QUIC does | Chosen. It costs nothing without loss. |

The media session ends at the leave, so `CloseRepeater` belongs to the client and keeps only the sending keys, until the peer would give the session up. That was 3 s at first: in seed 40003942, a leave during a partition of 2.9 s left an `unreachable` verdict on a healthy uplink for over 20 s. An application that exits at once loses that protection.

Simulated, seeds 1 to 3 with 20 calls: 9 of 179 leaves had an `unreachable` verdict before, and none after.
