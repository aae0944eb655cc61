# A gateway's stall or absence hid its links' verdicts (V61, J22)

**Found by** an independent tester, with `monitor/gateway_stall_hides_link.py` and `monitor/gateway_link_loss_needs_gateway.py`.

| Symptom | Cause | Fix |
|---|---|---|
| After a stall of 0.15 s, a dead link was never listed. | Any `slow` verdict at a silence's start explained all of it. | A stall explains its own length and the 12 s of a reconnection, as between relays. Kernel drops explain as long as they last. |
| A lossy link was neither listed nor stored if the admin port was unreachable, or the gateway drained or was removed. | The verdict waited without a deadline for the gateway's report of its own drops. | It is the link's once the polls have failed until that report was due, or the gateway was removed. A silence at that time still means a pause, whose report is awaited. |

**J22.** A `slow` verdict had only its longest delay, so after one stall of 0.5 s, short ones hid loss for as long as they extended it. It now has `last_stall_at`, and explains no later loss. A node of release 0.6.0 lacks the field, and is judged as before.
`OneLongStallExplainsNoLaterLoss` was an expected failure. The first case then took 15.5 s, because loss that began at the stall had to outlast it by 12 s; that is now 9 s.

**Tests.** `ShortStallExplainsOnlyTheStartOfALinksSilence` and the three `LossOnALinkIsDecided...` fail without the fixes. `LossInASilenceAwaitsTheReportOfAStall` checks the exception.

**Cost.** If a gateway's host drops packets without counting them toward the relay, and also fails every poll for 6.5 s, its link is blamed.

V64 (healthy links blamed for a full interface, or for late packets) is open, with no attempt at a fix. It has two expected failures.
