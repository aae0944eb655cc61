# K14: a relay's recurring drops hid its lossy links

**Found by** an earlier check of this project. Recurring overflows, failed sends or slow rounds suppressed link verdicts for good.

**Cause.** Each drop explained all gaps for 6 s, and each slow round all congestion for 12 s.

**Fix.** A drop explains a bounded number of gaps once, and later stalls do not prolong the 12 s. A tail-drop queue reports a node's own drops.

**Tests.** `HostDropTest.RecurringSocketOverflowsAreTheRelaysAndHideNoLossOfItsLink` and `CongestionTest.RecurringSlowRoundsDoNotHideACongestedDownlink`. The
first case now passes. The tests were not run without the fix.

## Queues that tell no sender

`fq_codel`, and any queue behind a bridge, fails no send, so another process's constant drops there still hid all loss.

| Option | Outcome |
|---|---|
| Transmit timestamps on every send | Rejected: one more system call per batch on every host with `fq_codel`. |
| Matching each timestamp to its batch | Rejected: kernels differ in whether a failed send uses up an id. |
| **Counting timestamps while drops recur** | Chosen. When the socket has nothing in flight, sends less distinct ids are its own drops. A driver without timestamps, or a socket that is never empty, gives the old behavior. |

**Tests.** `test_constant_drops_of_another_process_hide_no_loss[True]` and `RelaySocketTest.TransmitConfirmationsSeparateItsOwnSilentDropsFromOthers`. Gateways use the same code, without a test of their own.

**Cost.** While drops recur, one more system call per batch. Behind a bridge, bond or VLAN each datagram is sent alone, because that device may split a batch and only the first part is confirmed. Neither was measured.

## The first second

The drops before confirmations begin are ambiguous, and the link's loss of that second was charged to the relay. The first test began its loss 0.8 s after the drops, and then saw `relay`
beside `downlink` in 4 of 4 runs. It now begins after 3 s behind the bridge.

| Option | Outcome |
|---|---|
| Leave unconfirmed drops to the link | Rejected: a relay's own short burst would blame all its links. |
| Leave the gaps at the link's usual rate to the link | Rejected: the relay's own steady drops would sustain that rate for good. |
| **Charge those gaps to neither** | Chosen, up to four standard deviations above the link's mean. The link's rate then expires within 12 s. |

**Tests.** `FirstSilentDropsOfAnotherProcessBlameNoRelayForTheLossOfItsLink` fails without the fix. `LossyDownlinkTest` names a relay that drops 2, 5 or 25% beside a link's 10% within 14 s.
**Cost.** A relay whose every link is lossy can be named up to 12 s later for silent drops.

## Loss that begins in that second

It has the same counters as the relay's own drops, but only at first: the link goes on losing.

| Option | Outcome |
|---|---|
| Blame the relay only if two sessions have gaps | Rejected: `fq_codel` drops one flow, and a site's link hits several sessions at once. |
| **Wait 5 s, and compare with the link's rate since** | Chosen. Drops that last 2 s need no wait, because sends are confirmed by then. |

**Tests.** `LossThatBeginsWithTheSilentDropsOfAnotherProcessBlamesNoRelay`, an expected failure before. `SingleBurstOfSilentDropsIsTheRelays` shows that real drops keep their verdict, date and calls.
The first fails without the wait and the comparison. The second guards against too broad a fix, and fails if a single burst is never charged to the relay.
`LossOnALinkAwaitsTheVerdictOnABurstOfInterfaceDrops` fails without the monitor's wait.
**Cost.** A node's single burst of silent drops is named 5 s later. A monitor waits for that verdict before it blames a `gateway_link`, whose loss it therefore lists up to 5 s later.
**Limit.** A link that loses fewer than two more datagrams in those 5 s cannot be told from the relay.
