# A gateway without any relay was reported as healthy (V59)

**Found by** an independent tester, with `monitor/isolated_gateway_is_healthy.py`: its browsers left, `status` exited with 0, and the site seemed to survive losing a machine.

**Cause.** A relay judges only sessions with members, and the browsers move before a verdict is due. The gateway knew that no relay answered its pings, but its status omitted that, and it stopped pinging with its last browser.

**Fix.** It keeps pinging, once per second, until a relay answers. After 3 s its status is not ready, with the problem "no relay answers", and it adds no cores.

**Option.** Failing `/readyz` too would take every gateway out of a load balancer when all relays fail, although calls within one gateway still work.

**Open.** It gets no verdict and no history row, so the tester's script still fails. A gateway that has had no browser sends no pings, and one that its browsers cannot reach has no evidence.

**Test.** `GatewayWithoutRelaysIsNotReadyUntilOneAnswers`. Its earlier form, as an expected failure, showed the bug.

**Cost.** A few pings per second and thread while it is isolated.
