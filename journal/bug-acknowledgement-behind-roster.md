# T19-6: a large roster withheld the answers to saved requests

- **Found by** an independent tester: with 12 members, names of 128 bytes and two filter changes per second each, 27 to 42 of 144 requests were reported
  as unknown, and saved after up to 5.9 s. 0.4.0 did not pace rosters, and took 0.6 s.
- **Cause.** `send_response` dropped a whole response while a roster was being paced, and took a second response of one version for a sign of loss, which
  quartered the rate. The push timer also ran from the start of the pacing, so a slow roster was repeated before its acknowledgement could arrive.
- **Fix.** The answer to a change omits a roster that was already sent or would wait, and queues behind the paced ones. The push timer starts when the pacing ends.
  Always sending the roster was rejected, because the backlog would have no bound.
- **Test.** `PacedRostersDelayNoAcknowledgement` (592 ms before, against 500). The tester's script: 164 of 164 saved, the slowest in 0.6 s.
- **Cost.** With rosters over 2.4 kB and a backlog over 200 ms, a change can be reported as saved before the member's roster shows it.

A second tester noted that a leave's answer could lose the roster that proves the removal. Such an answer now keeps it.

## T25-5 ([fixed later](bug-roster-gossip-overload.md)): gossip of large rosters saturates slow links

The same load on links of 1 Mbps up and 2 down applied changes after up to 14 s (0.4.0: 5.9 s in two runs). In a lighter draft of `BurstOfTheLargestRostersAppliesWithinTwoSecondsOnSlowLinks`, which is
expected to fail, the members agree after 4.5 s; after 3 s with the old push timer; and after 1 s with gossip disabled. So the cause is that each of 11 peers sends the whole roster,
unpaced, to every peer that lags. The change of the push timer is undone, since T19-6 does not need it. Left to try: one sender per lagging peer at a time, or deltas. A fixed delay per sender would break P2 for a member that reaches only the last one.
