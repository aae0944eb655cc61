# Routes stayed on a relay link that dropped all large datagrams

**Problem.** A link that dropped every datagram of 600 bytes or more was named in 2 s, but its video stopped for 18 to 54 s
(`scenarios/relays/large-datagrams.json`, release 0.5.0, seeds 1 to 3). All figures here are simulated.

**Causes.** There were three.

1. The capacity estimator took the loss for congestion, and the relay shed the video. A link that shed more than it lost was never avoided, because
   a congested link's traffic congests its detour ([rank-scheduler.md](rank-scheduler.md)).
2. With all video shed, only small datagrams crossed the link, so it showed no loss for up to a second at a time.
3. An avoided link was probed with small datagrams only. It looked clean, routes returned after 30 s, and the outage repeated.

Only total loss of large datagrams stuck. With 30 calls and two seeds, 40 to 90% loss from 600 bytes and 20 to 75% loss of all sizes gave gaps of 0.3 to 1.9 s.

**What separates the cases.** In traces of `shared-links.json`, a congested link lost datagrams for about 1 s, and then none for 2 to 3 s. The faulty link lost
datagrams whenever it was offered a large one.

| Option | Worst gap |
|---|---|
| A shedding link is avoided if each of the last 3 seconds has loss, and the usual ratios hold; half of an avoided link's probes are full-sized | 1.0 to 7.6 s in 8 runs: cause 2 remained |
| **The same without the usual ratios, and a link with media is also probed while it loses over 2%** | 3.6 to 4.2 s in 8 runs of 1 to 6 calls, and no relapse |
| A failed probe of the base MTU marks the link, as RFC 8899's error state does | Not built. It might take about 1 s, but is one more detector of a path's health, and a congested link loses probes too. |
| Compare lost bytes instead of datagrams | Not built. It has no evidence either while all video is shed. |

**Cost.** At most 25 full-sized datagrams per second and relay (300 kbit/s), while a link is lossy or avoided.

**Limit.** The probes use the link's control session. If only another thread carries the link's media, they start once the link is avoided.

**A regression, found afterwards.** In `shared-links.json`, a bottleneck that four links share lost datagrams for 3 s in a row, and links were avoided in seeds 2 and 6.
A link that has had a queue of over 20 ms in those seconds is now kept: no link is avoided in seeds 1 to 6, and the gaps above are unchanged. One run on real processes had a gap of 4.3 s.

**Wrong guess.** Seeds 2, 5 and 6 of that scenario each fail one check (0.9989 of the frames, and audio delays of 176 and 186 ms at p99), against only seed 6 (249 ms) in release 0.5.0.
I took the avoided links for the cause, but the values stayed the same without them. Whether the probes or other changes of timing cause this is not known.
