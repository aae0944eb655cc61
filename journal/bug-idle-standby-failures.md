# Open: three relay failures delay a silent call's first speech (T38-5)

**Found by** an independent tester on real processes: 1.3 to 2.5 s in 3 of 54 calls, after a member's three relays were killed 3 s apart. Release 0.4.0 needs up to 10.9 s.

**Cause.** A client without media checks its standbys every 10 s, so it has replaced neither when its primary fails.

**Not tried.** A check every 2.5 s would add about 0.6 datagrams per second to each idle client, which is [over its limit already](../docs/known-issues.md).

**Test.** `FirstSpeechArrivesSoonAfterThreeFailuresOfAnIdleListenersRelays` is expected to fail, with a gap of 2.1 s.
