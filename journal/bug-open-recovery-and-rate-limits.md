# Open bugs of recovery and rate control (B112, K24, K35, K36, K37)

An independent tester found B112. The others were documented limits. None is fixed, and all figures are simulated.

| ID | What is known | Test, expected to fail |
|---|---|---|
| K24 | After 8 s of 40% loss, some receivers keep a downlink limit of 0.3 to 0.9 Mbps for over 3 s, until a search lifts it. Each declined video then needs a keyframe. All 30 flows are complete after 5 to 6 s. | `VideoIsCompleteTwoSecondsAfterHeavyLoss` |
| K35 | A burst with random loss that a deep bucket pays for gives the same samples as a policer with a small bucket. Subtracting 64 KiB from each series of drops would be safe, but by calculation leaves 77% of a 5 Mbps policer's rate, less than two copies need. It was not built. | `RandomLossInABurstThatTokensPayForProvesNoRate` |
| K36 | Without relays and a directory majority, no node sees the new port. Peers whose NATs filter by port drop its datagrams, and can open their NAT only for a port that they know. Only guessing ports could help there. A peer that does not filter now [passes the address on](bug-rebinding-without-relays.md). | `AudioResumesAfterANatRebindingWithoutRelaysOrDirectory` |
| K37 | One cause is [fixed](bug-inflated-capacity.md). The failing seeds change with any shift of timing, so none is marked. | None |
| B112 | Not reproduced. Three relays with 6 calls of 6, capped at 5 to 60% for 18 s, delivered all video from 1 s after the cap in 8 of 8 runs. With relay backlogs of up to 400 ms, video was complete within 1 s. The cause may lie in the kernel's throttling, which was not tried. | None |

## Later findings

| ID | What is known | Test, expected to fail |
|---|---|---|
| B112 | Not reproduced on real processes either. With the lab's caps of 5, 10 and 20%, video was complete from 1 s after the cap (one run each, on a loaded machine). | None |
| K24 | The search starts 2 s after the last lowering and takes 1.5 s, and a keyframe follows. Restoring the old limit when loss ends was not built: flows that share a policer would all do so at once. | As above |
| K37 | Simulator seed 921255 offers 1.01 to 1.04 times a 2 Mbps uplink at the relays' return, with and without the other fixes. It was not traced. `JoinerOnNarrowLinkStaysWithinItsUplink` fails 2 of 80 seeds. | `sim.seed_921255` |
| K35 | Seed 930254 offers 1.035 times a lossy 1 Mbps policer, with and without the other fixes. It was not traced. | None of its own |

Both seeds have since been traced and fixed ([921255](bug-limit-ends-with-copies.md), [930254](bug-drops-inflate-bound.md)). For K24, ending a loss test early once its samples
are clean changed none of 8 seeds (4.0 to 5.3 s). The search and the keyframe alone need about 2 s.

Three more seeds are expected to fail. No fix was tried.

| Seed | What is known |
|---|---|
| 1204151 | 1.10 times a 2 Mbps policer, also before this round's last fixes. The trace shows a new rate controller within the fallback, as after a rejoin. Its search ignores what the old one had sent. |
| 1204403 | 1.000 times a 1 Mbps policer at the relays' return. The bound was 990 kbps, which probably left too little for the handshakes. It passed while the simulator lifted the rate at that return. |
| 799 | Loss sets a 5 Mbps policer's capacity to 199 kbps as a video starts, although the bound then shows 787. Only a fallback raises the capacity to the bound. |
