# A browser's dead downlink got no verdict (V58)

**Found by** an independent tester, with `monitor/dead_downlink_has_no_verdict.py`: no verdict and no history row in 30 s.

**Cause.** Downlink loss came only from feedback, and a browser that receives nothing sends none. Any datagram from it made the link responsive.

**Fix.** A round is *unanswered* if the browser is heard, has sent transport-wide feedback before, was sent media in this round and the previous one, and has reported none of it.
Such a round counts like an SDK client's notice that it hears nothing, so the relays' outage detector names the downlink after 3 s.

**Options.** The age of the oldest unreported packet would blame a link whose last packets before a mute were lost, since nothing ever reports those. One round alone would count media whose feedback is under way.

**Tests.** `DeadDownlinkIsUnreachable` fails without the fix. `DeadUplinkIsNoDeadDownlink` checks the other direction.

**Cost.** None on the media path. A receiver without transport-wide feedback is not covered.

**Rerun.** The downlink is named after 3.4 s, and after 4.1 s with Chromium. Chromium later stops sending, so after 28 s its uplink is `unreachable` too, like that of any client that vanishes.
