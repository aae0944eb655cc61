# One member's RTCP could saturate a media thread

**Found by** reading what a member with valid SRTP keys can make its gateway do, and confirmed by `HostileInputTest`.

**Cause.** Transport-wide feedback is run-length encoded: 24 bytes report on 8,000 packets, and a datagram holds 50 such reports. The parser limited each report, but not their sum.
One datagram took 6 ms, so 2 Mbit/s stopped every call of the thread. The limits on media did not count RTCP.

**Fix.** `rtp::estimate_rtcp_work` reads only the headers, and a connection has a budget in those units. What exceeds it is dropped as `excess_rate`.

**First attempt.** It charged the entries after parsing. A datagram that is malformed at its end, or a report without its deltas, is expanded and then discarded, and so was free.

**The same kind.** A connection could send 100 signaling messages of 128 KiB per second, which the media thread parses. A message now counts once per 16 KiB.
