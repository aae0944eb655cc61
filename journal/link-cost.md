# What repair costs a relay

All figures are measured with `listcast-bench trial` on one core, while other cores of the machine compiled and ran tests. Equal
trials differ by up to 25%, so small changes were judged by their share of one `perf` profile each, at 300 participants.

## Clean links

| Step | Share of the link layer's own code |
|---|---|
| The first version of protocol 2 | 17.5% |
| Entries are assigned in place, not assembled and copied | 15.4% |
| No entry is read before it is written; one repair entry per record, not per datagram; the next pool block is prefetched (measured together) | 14.3% |

A move assignment reads the old payload pointer, which turned a store miss that the processor hides into a load miss that it
waits for: `push_record` fell from 2.2% to 1.0%. The rest is spread thin, at 1.3% or less per function. The kernel has 70%.

A session with its epoch has 1,336 bytes, against 1,328 in release 0.2.0, besides keys, queues and 512 bytes of arrival
times for a client. A flush without feedback no longer touches the receiving half; that change was not measured alone.

Acknowledgements ride on media at most every 25 ms. In `LossyLinkTest` (simulated) a speaking client sends 50 datagrams per second,
none of them for feedback, and a muted one 22. With all changes of this release so far, 45 calls took 0.48 to 0.51 cores,
alternated with 0.47 to 0.50 for release 0.2.0, and both send 0.648 datagrams per packet.

## Lossy links

With `--calls 45 --link-loss-percent 1`, so that every link loses in both directions. Release 0.2.0 paid 37%.

| Version | Clean | 1% loss | Datagrams per packet |
|---|---|---|---|
| Redundancy after any loss (3 pairs) | 0.42 to 0.54 cores, mean 0.468 | 0.56 to 0.61, mean 0.585 (+25%) | 0.672 |
| Now (9 pairs) | 0.44 to 0.51, mean 0.477 | 0.45 to 0.56, mean 0.502 (+5%) | 0.661 |

Two changes were measured together. The tail timer was armed by each datagram of a batch and then fired for nothing. And
redundancy now starts only when the loss ratio times the round trip reaches 0.5 ms. That gives up the audio copies at 1% and 30 ms,
where audio's added delay at p99 rises from 0 to 30 ms and nothing is lost. On loopback the round trip is short, so the second
row has no redundancy: Wi-Fi links still pay for theirs. One of its nine lossy trials lost 0.047% of the packets, for an unknown reason.
