# Gateways in the simulator

**Problem.** The gateway's redesign changes who stores, orders and filters packets, and no deterministic test ran a gateway. On real processes, one run of
`webrtc-faults.json` takes 20 s and fails on a busy machine.

| Option | Assessment |
|---|---|
| A gateway and a browser as processes of the seeded simulator | It has datagram noise and the linearizability check. But it needs a second browser application, a second WebSocket emulation, and RTP in its SDK members. |
| **The lab on simulated time, with a random scenario per seed** | The lab already has those three, and the checker's model of gateways. It needs only a `gateway::Host`. Every scenario file gains simulated time, and a failing seed also runs on real processes. |

The second is about 750 lines, and a seed takes 0.65 s of CPU, against 0.4 s without gateways.

## Replay

OpenSSL's DTLS reads the real clock for its timers, and its own generator for keys. An ECDSA signature has 70 to 72 bytes, so even the datagrams' sizes vary.

| Option | Assessment |
|---|---|
| Replace OpenSSL's generator and `gettimeofday` | The first is deprecated. The certificate is shared by all seeds of a process, so a seed would depend on which ran first. Not built. |
| A virtual DTLS interface in the product | Only tests would use it. Not built. |
| **Link another `webrtc/dtls.h` implementation** | 70 lines. The simulator covers no DTLS code, which the browser tests and the fuzzer do. |

With it, 12 of 12 seeds replayed byte for byte at the first attempt.

## What it lacks

A gateway's work takes no time, so admission and shedding are not exercised. There are no drains, no ICE-TCP, one media thread, and no monitor, which on real
processes withdraws some verdicts on the links of a failed gateway.

## What the first 300 seeds found

| Failure | Seeds | Cause |
|---|---|---|
| P7: loss on a browser's link that only reorders | About 40 | `ArrivalLog` never reported a packet that arrived after its range had been reported |
| P7: loss on a browser's uplink after a NAT rebinding | 4 of a further 190 | The gateway discards datagrams from a new address until an ICE check proves it, and counted them as the link's loss. A new route now restarts the arrival log. |
| P7: loss on the downlink of a paused browser | 2 | The verdict was right: its receive buffer overflowed. The history lacked those drops, and now has them. |
| P5: gaps of 1.1 to 3.8 s | 19 of 84 with gateway faults | Mostly a gateway that is cut from its relays and still answers its browsers |

None failed P1 to P4.

## What 10,000 seeds found after the redesign

| Failure | Cause |
|---|---|
| P4: a repeated keyframe when a whole call moves (1 of 300) | The product; see `bug-repeated-audio-after-a-move.md` |
| P4: invalid first packets at an SDK member (2 of 400) | The lab told browsers by the roster, which a joiner's first packets can precede. It now uses the identity. |
| P3: deliveries after a source leave (1) | The lab's browser did not record a source join between two join attempts. |
| P4: another member's audio on a reused section (2) | A late answer restarted the section's old receiver in the lab's browser. By reading, the page is not affected: it creates a receiver per track. |
| P7 on an uplink beside a NAT rebinding (2); P5 (29); gaps during a directory fault (3); P2 (1) | Open. The one traced directory case was a source join at a gateway that lacked the directory. |
