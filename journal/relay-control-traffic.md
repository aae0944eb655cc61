# Bounding the control traffic between relays

## Problem

A returning site never settled ([scale.md](scale.md), section 4). With 600 relays a worker has about 86 links, and
three things multiplied each other:

| Source | Cost at 600 relays with four workers (calculated) |
|---|---|
| One keepalive per link and second | 206,000 datagrams per second |
| Each link change broadcast four times, and a site's return changes links at every relay | Over 800,000 datagrams |
| A failed media link made 29 siblings probe 57 remote links each, every 45 ms until answered | About 16,000 datagrams per false alarm, and more when answers are late |

## Options

| Option | Result |
|---|---|
| Tighter token buckets on the broadcasts | Not built. The existing bucket had already slowed the one-way site cut, and the cost stays proportional to changes times links. |
| One set of links for all workers | Not built. It saves a factor of four, but the workers would share state, and each has its own ports and so its own path. |
| Advertisements only inside feedback datagrams | **Chosen.** A relay needs a neighbor's advertisement only when it uses that link, and then feedback flows anyway. Route changes cost no datagrams. |
| A fixed keepalive rate per worker, as in RTCP | **Chosen.** Up to 16 links keep 1 s; 86 links get 5.4 s. The interval is advertised, so version 0.1.0 still gets 1 s. A relay that starts says so, instead of waiting for keepalives. |
| A probe of three requests | **Chosen.** The answer to a fourth arrives after the timeout, so it only ever added load. |
| Isolation from a relay's own links only | **Chosen.** It removes the siblings' probes. A relay whose siblings still reach other sites now moves its clients to them, which loses nothing. |
| Probing a sample of the third sites' links after a failure | Not built. It would save about 60% of a failure's probes, but isolation needs all of them. |

## Measurements

100 relays with four workers and 20,000 clients on 8 cores lose and regain their busiest site during joins. One run
each, and each row includes those above it. All are invalid by the lateness rule.

| State | Peak datagrams/s on the machine | Proxy lateness at p99 | Delivery in unaffected flows | Relay cores |
|---|---|---|---|---|
| Version 0.1.0 | 503,000 | Over 100 ms | 24%; collapsed at the loss | 4.26 |
| The four choices | 371,000 | Over 100 ms | 66%; the clients collapsed at the return | 3.16 |
| Clients repeat only a failover's locators early | 126,000 | 14 ms | 99.8% | 2.54 |
| A relay without media wakes at most 50 times per second | 119,000 | 3.4 ms | Over 99.9% | 2.30 |

The four choices were measured only together. In 3,000 simulator seeds they changed the p99 of a relay failure's gap from
668 to 694 ms, and the worst site fault from 1,122 to 880 ms. With one keepalive per second per worker, which gives
the simulator's small clusters the long intervals of a large one, 5,000 seeds passed with unchanged gaps.

## Wrong guesses

- **"What remains is between relays."** Half of it was. Counting datagrams by kind and second showed that the clients'
  locator updates were the other half.
- **Keepalives were the only periodic traffic.** 600 relays on 8 cores never finished starting: unanswered handshakes
  were repeated every second, 75,000 per second in all. Retries now back off to the keepalive interval, which gave
  15,000 to 25,000. That machine still does not start 600 relays, because the proxy gets 3% of its CPU.
- **16 probes per second is small.** A late probe costs about twelve datagrams with its silence flag and recovery, and the
  one-machine run collapsed again. The rate is now 4, and a link that fails again within 5 s is no new suspect. The
  gaps of 2,250 simulator seeds did not change.
- **A smoothed round trip converges.** At one sample per 5 s and a gain of 1/8, a handshake in a busy moment would inflate the
  probe timeout for minutes. A lower sample now replaces an estimate that is over 2 s old.
