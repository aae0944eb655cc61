# A call that had moved to another site was traced as silent (V62)

**Found by** an independent tester, with `monitor/trace_misses_moved_call.py`: 4 of 10 calls.

**Cause.** Only the gateways in the sites of the roster's relays, or of relayed flows, were asked. A call on one gateway has no relayed flow, and the directory learns of moves minutes later.

**Fix.** When a receiver has no current flow, the search that already covered other relays covers gateways too. A monitor asks those whose last answer lists the call, and `listcast trace` all.

**Test.** `AsksTheGatewaysOfOtherSitesForACallThatHasMoved` fails without the fix.

**Cost.** For such a call, `listcast trace` sends one request to each gateway, and waits for the timeout of a silent one.
