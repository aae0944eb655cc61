# A lower bound of the uplink for direct copies

## Problem

C5 limits the offered load over any 2 s to the uplink's rate. Checked exactly, 59 of 254 `fallback` seeds failed, with up to 1.86 times
the rate, all on links of 1 and 2 Mbps. All figures here are simulated. Traces showed three causes:

- A fallback started from the most that the link had carried in 100 ms. A token bucket of 32 kB makes that 3.2 to 4.7 Mbps on a 1 Mbps link.
- A search ended without a limit once a probe of 100 ms had passed at 4.7 Mbps. That is 47 kB of excess, which a 64 kB bucket pays.
- The controller's capacity is an estimate, and was up to 8% too high.

## Options

| Option | Result |
|---|---|
| Only ever lower the capacity in a fallback | 7% of seeds fail, and one false measurement withholds video for the whole outage ([bounded-traffic.md](bounded-traffic.md)) |
| Assume a bucket of one second in every proof | Not built: a proof then needs a burst of the whole 2 s budget |
| **A lower bound, enforced over any 2 s, that probes raise from within that limit** | 1 of 4,244 seeds exceeds the rate, by 3.5% |

`CapacityBound` has two rules. In any period, the link's rate is at least what it delivered less 64 KiB. Between two datagrams that were
queued or policed, the bucket term is one datagram. `BoundSearch` sends doubling probes until one saturates the link, and then one that
queues for 67 ms. `DirectLimit` applies the bound to every member that sends direct copies, with or without a relay. It replaces the
controller's assumed capacity and its special cases for a ceiling.

The cost: direct video starts about 0.7 s later, and a call of 12 on 5 Mbps needs the bound within 90% of the rate for its second copy.

## Steps, with the share of failing seeds

| Change | Failing |
|---|---|
| Before | 23% |
| First version, with one virtual bucket for both rules | 9% |
| Each path's own departure times, since a fair queue reorders | 1 to 4%, as the bound became tighter |
| The two rules apart; no controller verdicts on a probe's loss | 0.5% |
| Sizes capped at one datagram, jitter from idle samples, a minimum period of 125 ms | 0.1% |

## Failures and wrong guesses

- **One period is not enough.** A flow that has run at its bound for 10 s never lets the virtual bucket fill, so a probe's 138 kB raised the
  bound by 2%. Periods for buckets that fill at 1, 2 and 4 times the bound fixed it; searches then took 0.7 s instead of 5.
- **Ordering samples by departure** is exact for a fair queue, but a session that starts behind a queue has too high a base delay, and
  its datagrams then seem to leave early. Entry order with the latest departure so far is safe for both.
- **A sample can stand for many datagrams** whose arrival times were in lost acknowledgements. That gave 3.7 Mbps on a 2 Mbps policer.
- **Room for probes of half the bound** was harmless on 5 Mbps, and made over 2% of seeds fail on slow links with deep buckets. It now needs a link
  that has shown no lower rate, and is at most twice the audio.
- **A probe of 1.2 times the capacity** queues less, but a policer drops too little of it: 14% of video arrived instead of 18%.
- **Receivers took a sender's probe for their own downlink's limit**, and declined video for the whole outage. A member with a relay now ignores direct
  paths, and one without reads no capacity for 500 ms after padding.
