# A gateway without any relay was reported as healthy (V59)

**Found by** an independent tester, with `monitor/isolated_gateway_is_healthy.py`: its browsers left, `status` exited with 0, and the site seemed to survive losing a machine.

**Cause.** A relay judges only sessions with members, and the browsers move before a verdict is due. The gateway knew that no relay answered its pings, but its status omitted that, and it stopped pinging with its last browser.

**Fix.** It keeps pinging, once per second, until a relay answers. After 3 s its status is not ready, with the problem "no relay answers", and it adds no cores.

**Option.** Failing `/readyz` too would take every gateway out of a load balancer when all relays fail, although calls within one gateway still work.

**Verdicts.** That left the history without a row, and a cut from the browsers without any evidence. `IsolationDetector` now raises `unreachable` on two hops:

| Hop | Evidence | Calls |
|---|---|---|
| `all_relay_links` | No answer to pings for 3 s. A monitor drops it unless some relay ran, or a failure of all relays would name every gateway. | Those present when the silence began |
| `all_home_links` | Browsers of two hosts were exchanging media, fell silent within 1 s of the gateway's last datagram from any browser, and sent a close frame or were superseded 0.25 to 10 s later, which shows that they still ran. Not after a stall or a lack of relays. It is also `not-ready`. | Theirs |

**Options.** Silence alone would name a gateway whose last two users close their laptops. Failed ICE of new connections misses a cut that includes TCP. The monitor's record of moves proves that browsers ran, but `status` asks no monitor.

**A close is no proof of a move.** The first version counted any close. An independent tester paused a gateway's last two clients for 1 s and killed them, and the kernel's closes left the healthy gateway `not-ready`.
Only a running client sends a close frame or resumes elsewhere, so one of these is now required; a forwarding gateway's frame does not count. Supersession alone would miss pages, which close first.
`BrowsersThatHangAndAreKilledDoNotCutOffTheirGateway` was an expected failure. A proxy that answers an abort with a close frame of its own would still mislead the gateway.

**Left.** A gateway that has had no browser sends no pings. A cut from browsers that are all on one host, or exchange no media, has no verdict. After a cut has healed, only a browser's arrival ends the verdict.

**Tests.** `GatewayThatNoBrowserReachesIsReportedUntilOneDoes`, which was an expected failure, `GatewayWithoutRelaysHasAVerdictWithTheCallsThatLeftIt`, and `GatewayWithoutRelaysIsNotReadyUntilOneAnswers`. Its earlier form, as an expected failure, showed the bug.

**Cost.** A few pings per second and thread while it is isolated.
