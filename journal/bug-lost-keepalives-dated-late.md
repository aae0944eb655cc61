# T38-6: a quiet member's lost keepalives became a `loss` row when it spoke

[Since fixed](bug-loss-dated-at-settlement.md).

**Found by** an independent tester, in 3 or 4 of 12 calls, and not in 0.4.0.

**Cause.** An idle session is not sampled during a short outage, so the gap opens in its first active sample.

**Fix.** A gap that misses no record is discarded if the previous sample was idle, as it would be at a keepalive. `GapOfAnIdleSessionIsLossOnlyIfItMissesARecord` fails without that.
The tester's script had 3 such rows before, and 1 after.

**Open.** That row was not traced. From reading, a session within 12 s of its last activity is not idle, and its gap is backdated in the loss window but not in the verdict's period.
`VerdictOnLostKeepalivesStartsBeforeTheNextMedia` shows that case, and is expected to fail.
