# No alert covered a gateway's loss (O6)

**Found by** an independent tester, with `gateway_faults_raise_no_alert.py`: at 20% loss toward its relays, or with a full interface, no rule was pending.

**Cause.** The rules predate gateways, and matched only relays and their links.

**Fix.** Three rules with runbooks: `ListcastGatewayDropping`, `ListcastGatewayLinkFaulty` and `ListcastBrowserLinkLossHigh`. The second reads the monitors' verdicts, because a relay also has `unreachable` on the link of a gateway that has crashed.

**Test.** `test_alert_rules_fire_and_have_runbooks` has a series that fires each, and one that does not.

**Cost.** None.
