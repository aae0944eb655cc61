# T40-6: the end of an outage gave a false `media_unreachable`

**Found by** an independent tester, 0.1 to 1.3 s before `reconnected`.

**Cause.** The 4 s counted from the last media, also while no gateway answered.

**Fix.** They also count from the WebSocket's last silence.

**Test.** "the end of an outage is no media_unreachable" in `web/test/failover.test.ts`, seen failing. **Cost:** each stall of the WebSocket for 1 s postpones a true warning.
