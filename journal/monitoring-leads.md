# Leads on monitoring, memory and exceptions

Independent testers suspected these from reading release 0.4.0. Unless a row names a test, its outcome comes from reading too.

| Lead | Outcome |
|---|---|
| A stream pointer survives a rehash | A replay uses `find_stream`, which inserts nothing. |
| Interface samples queue without a limit | At most one is requested at a time. |
| Periodic tasks catch no exception | They log it, and run again. |
| Relay threads catch none | Left: the process ends and its clients fail over, which is safer than continuing with half-updated state. |
| Reloads catch only `runtime_error` | No input was found that makes a reload throw anything else. |
| A damaged history, and a failed write that drops calls | [Fixed](bug-monitor-disk-faults.md). |
| Two threads undercount bursty loss | Not reproduced: `CountsEveryDropOfBurstsOnALinkBetweenTwoThreads`. |
| Expired drop notices count as the relay's drops | They are excluded. |
| Drops from memory pressure count as corruption | [Fixed](bug-memory-pressure-as-corruption.md). |
| Direct paths get no verdict | No node has their counters. |
| The monitor's gateway logic is untested | `GatewayFleetTest` and `test_browser_monitoring.py`. |
