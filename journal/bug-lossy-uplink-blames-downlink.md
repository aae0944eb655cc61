# Heavy loss on a browser's uplink blamed its downlink

**Found by** an independent tester. With 90 or 95% loss on the uplink alone, the healthy downlink was listed and stored as unreachable. The fix of V58 introduced this.

**Cause.** Feedback that the uplink had lost counted as feedback that was not sent.

**Fix.** A round is not unanswered if the uplink has lost more than half of the latest media. Exempting every round with a gap would hide a dead downlink behind slight uplink loss.

**Tests.** `FeedbackThatTheUplinkLosesIsNoDeadDownlink` fails without the fix. `DeadDownlinkIsUnreachableDespiteModerateUplinkLoss` checks the limit.

**Cost.** A dead downlink is not named while the uplink loses most of its packets. A browser that sends no media shows no uplink loss, and is not covered.
