# A rebuild raced with its own leave (V48)

**Found by** an independent tester. If the directory paused for 0.2 to 1.1 s while livekit-client rebuilt a working connection, audio stopped for 17 s in 3 of 6 trials.

**Cause.** The rebuild's read preceded the pending leave, or timed out. The gateway resumed the membership, and the leave ended it before the peer connection was up, for which the SDK waits 15 s.

**Fix.** A gateway that has the identity's leave pending waits up to 3 s for it, and then reads again. Joining at once would refuse an expired token, which needs the saved departure.

**Tests.** `RebuildWaitsForThePendingLeaveOfItsMember` fails without the fix. Two tests that are expected to fail show what stays open: a leave at another gateway, and one that takes longer than 3 s.

**Cost.** In a directory outage, a rebuild that follows a leave takes 3 s instead of 1 s.
