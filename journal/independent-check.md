# Independent check

The product, its tests and `lab/check` share authors, so they can share a wrong assumption. A second
author wrote [another checker](../docs/independent-check.md) and eleven scenarios from the requirements
and documents alone. All figures are measured on real processes, on 8-core VMs. The host took about a tenth
of their busy time, so many runs were over the 2 ms lateness limit. Such a run still counts for safety, but
not for timing.

## Final runs

Commit 1c3c05c, each of the eleven scenarios once with its own seed. Nine runs are valid; `quiet-members` and
`site-flapping` were 2.04 and 3.28 ms late. **Five scenarios pass both checkers**: `failover-without-directory`,
`participant-outages`, `rolling-failures`, `single-relay-sites` and `unusual-media`. The other six show the
findings below, and are kept as they are.

| Check | Cases | Violations |
|---|---|---|
| P1: majority; linearizability | 16,511 acknowledgements | 0 |
| P1: saved change persists | 159,872 pairs of change and roster | 8, in `membership-races` |
| P1: one roster per version; no unrequested removal | 53,274 rosters; 6,759 incarnations | 0 |
| P2: senders apply in 2 s; no roster reverts | 54,913; 46,536 | 0 |
| P2: members that send nothing | 12,360 | 68, in `quiet-members` |
| P3 | 21,461 pairs of leave and flow | 0 |
| P4 | 45,497 flows | 0 |
| P5 | 51,732 periods of a flow | 0. The worst gap after one relay died, paused or was cut off was 759 ms. |
| P6: by hop; by flow | 216; 2,744 | 0 |
| P7 | 713 blamed hops | 0 |
| P8: refusals; outcome in 3 s; delivery | 6,281 members; 7,361 joins; 27.9 million packets | 0 |
| C5: uplink load | 526 participants | 5, in `fallback-during-outages` and `degraded-relays` |

## Earlier runs

| Commit | Scenarios | Runs | Valid |
|---|---|---|---|
| 3ae6182 to 1a44f5a | `scenarios/independent` | 24 | 13 |
| f37228b | Random: one relay, site or client fault every 10 to 13 s, most with a directory fault, and bursts of requests | 36 | 26 |
| 1a44f5a and 186b7c1 | Random: a fault every 8 s, some with clients cut from all relays | 54 | 42 |

Two or three random runs shared a VM. Their generator was a throwaway script and is not kept. About 65
variants of the scenario keys were also parsed or run: none that the format clearly allows was rejected.

## Findings

| Finding | Evidence | State |
|---|---|---|
| After leave, join and leave in quick succession, the second leave is reported as saved while the first is pending and the participant is still in the roster | `membership-races`. In the two cases traced, the first leave was saved 2.1 and 5.2 s later. | Fixed after these runs: the second leave now waits for the first. A unit test and 4,000 simulator seeds cover the fix; this scenario was not repeated. |
| A NAT rebinding during a full fallback stops that client's audio until a relay returns | `fallback-during-outages`, every run | Open; a documented limit of C5 |
| A member that neither sends nor receives misses P2's 2 s after a NAT rebinding | `quiet-members`: 7.8 to 9.2 s | Open; documented. P2 says "sender", but `membership_apply_max_ms` counts every member. |
| A site that is cut off one way fails over slowly | `site-flapping`: 1.2 to 1.9 s in five runs, of which one is valid (1.2 s) | Open. 1 s is a goal, not a promise. |
| A running member expired 2.1 s after a pause of 96 s | `participant-outages`, seed 202 | Open; now documented |
| The load offered exceeds the uplink by up to 10% for 2 s: when a fallback starts or ends, and when a 2 Mbps client starts video | `fallback-during-outages`, `degraded-relays` | Open |
| A relay with 5% of its CPU, or 95% loss between two sites, can cause a gap above 1 s | Audio 1.08 s and video 1.001 s in two random runs; 1.6 s in `degraded-relays`. Video stopped for 4.8 s at a 30% quota in an invalid run. | Open. P5 does not name overload. |
| A join that a leave had cancelled was reported as saved with a member id that was never its own | Join, leave and join within 250 ms, one random run | Fixed in d1e0fee |
| A restarted client that leaves before its join is sent gets "saved", but its previous incarnation stays in the call | One random run; media went to the dead address for over 25 s | Open |
| The return to a shorter route drops the packets in flight (inferred: 110 packets sent at one instant, with no fault) | One random run | Open; documented |
| The lab recorded rosters without filters, and counted path MTU probes as drops, so a reverted filter or false blame on a home link could not fail | Every history | Fixed |
| `lab/check` failed correct runs: a directory still dead at the end, a fully lossy link named as unreachable, a repeated join after a refusal | Three runs | Fixed |
| `lab/check` demands a verdict on a faulted link that carries only keepalives | `loss-without-directory`: 4 datagrams per second, 3 drops in all | Open |
| `exclude_faulted_flows` misses a detour through the faulted link | `loss-without-directory`: ratio 0.9989 | Open; documented |

`site-flapping` can also fail its 15 s attribution check through no fault of the product: with bursty 2% loss,
an audio uplink once dropped a single packet in 18 s, and the format counts from time 0.

## Corrections to this checker and its scenarios

Each followed a reported violation that the history showed to be none.

- Three failover gaps within 15 s counted as sustained loss. Loss within 1 s of a relay fault is now left
  to the P5 check.
- Path MTU probes and datagrams to a previous incarnation's port made home links look lossy. The check by
  hop now covers a home link only if it is configured or faulted to lose over 1%, and its owner is a member.
  The check by flow has no such condition.
- The leave of a member that never joined has no version, and a repeated join is a new join request.
- `loss-without-directory` now restarts the directory at 77 s, so that its final state can be read.

One correction made it stricter. Any earlier 60 s of silence excused a removal, so `lab/check` found the
late expiry above and this checker did not.

## Review of changed tests

| Commit | Change | As strict? |
|---|---|---|
| 9a7ffb1 | Simulator recovery: 12 s instead of 10, loss allowed in one of two windows | No. Reverted; the seeds that fail are reported. |
| 1daf509 | Fallback of 12 members: at least 22 video flows instead of exactly 24 | No. Restored in a3f0ec2, after a fix of the estimator. |
| 680b845 | Size-selective loss of 2% instead of 1.5% | No. Restored, and passes. |
| f646b96 | `many-faults` with 45 calls instead of 75 | No. Restored, and passes. |
| 12fde57 | `all-lossy` with 80 calls instead of 200 | No. The old load is too much for 8 cores, and is [unverified](loss-attribution.md#earlier-settings-run-again). |
| f1f714a | Two delivery windows end 0.5 s earlier | Yes: they counted packets in flight at the next fault, and the gap check still covers that time. |
| 755305d | A client returns to its preferred replica in 310 s instead of 130 s | Looser, with a change of design. No promise depends on it. |
| 025a4bc | No P2 limit in the new seeds with lossy home links | Yes for the existing seeds. P2 under loss is not simulated. |
| a332d06, 1b01bce | No verdict is required on a link into a dead relay; an overload is timed from its first loss | Yes: the format says "start of loss". |
| 165343a | The rerouting test waits through a shorter path | Yes: the awaited result is the same. |

The review searched the changes to `scenarios/` and `tests/` for altered numbers and assertions. It missed a
second loosened home-link test, which its author reported and restored in a3f0ec2. It cannot see a test that
was adjusted before its first commit, such as the [fallback at 340 ms](rate-control.md).
