# L3 (open): `full-scale.json` saturates its machine

One run each, beside a soak that used about 2 of 32 cores. Both were invalid.

| | 0.4.0 | df13454 |
|---|---|---|
| The generator's lateness at p99 | 8.5 ms | 100 ms or more |
| Client and node datagrams per second | 583,000; 182,000 | 861,000; 359,000 |
| Relay cores; the monitor's memory | 8.5; 182 MiB | 10.8; 484 MiB |
| Delivery; worst gap | 99.99%; 0.8 s | 85%; 8.1 s |
| Failed checks | P7 | P2, P5, P7, C2, C4's join time |

P1, P3 and P4 held. The same file, simulated with 1,000 silent calls, a fortieth of the churn and two relays per site, in client and node datagrams per second over the run:

| | 0.4.0 | df13454 |
|---|---|---|
| No fault | 10,486; 4,141 | 12,179; 4,172 |
| The site's loss and restart | 10,633; 3,797 | 14,637; 4,519 |

So the pinholes of B8 add about 16%, and the site's loss adds another 20%, where it added 1%. 035b6ae has the same figures with the fault. That second part is not traced, and has no test of its own. No fix was tried.
