# Who judges a hop, and on what evidence

P6 wants a hop named within 15 s once a path loses over 1%. P7 forbids blame unless the hop's own
counters show drops, also beside an overloaded relay. Current figures are in `docs/monitoring.md`.

## Where the subtraction happens

| Option | Outcome |
|---|---|
| The egress relay subtracts consecutive probes (the starting design) | Not built. The egress would judge links whose overflow counters it does not hold, every egress behind one lossy link would raise its own verdict, and a reroute would discard the baseline of the whole path. |
| The monitor joins both ends' counters | Not built. It needs aligned sampling times, and a verdict would depend on a monitor. |
| **The receiving relay subtracts, and writes the result into the probe** | Chosen. It holds the link's gaps and its own overflow count, which is all that separates link loss from its own. A reroute affects only the changed hop, and the egress only stores the latest probe. |

A relay link has two sets of counters. Datagram gaps are exact but average over all streams. Stream
counts find one victim, but also miss packets that were reordered or dropped in the upstream queue
after being counted. So stream counts can lower the threshold, but never create blame: the datagram
counters must show drops too. With 40 video streams and one audio stream that alone loses 2%, the
link averages under 0.05% and is still named (simulated). On real processes this is hard to provoke:
`hidden-loss.json` then dropped 2% of large datagrams, and the link still averaged 0.3% against the worst
stream's 3.8%, which is above the link threshold.

## Reordering

The link layer first exposed `expected - received`, which every reordered datagram raises briefly.
Filtering samples by their minimum, or by their observed decreases, fails on paper at the onset of
steady reordering (0, 0, 28, 33, 25, 31 reads as 25 lost). The link layer now settles loss exactly:
it counts what is still missing 500 ms after a checkpoint. That adds 0.5 to 1 s to every verdict. With
30% duplication and 20% of datagrams up to 200 ms late, the real cores raise no verdict (simulated).

## Thresholds

The first rule was 3 lost packets and 0.2% in 12 s. A seeded test with three hops of 0.6% on an audio
path failed on 1 of 30 seeds. The arithmetic showed a real hole: over 1% of 500 packets is 6, which
three hops can share as 2, 2 and 2. The minimum is now 2. The price is noise: an audio-only home link
with 0.1% loss has a verdict about 12% of the time instead of 2% (Poisson estimate). Home links sort
last and do not alert individually.

The window is 12 s because settling, sampling and polling add about 3 s, and a verdict has to be gone
well within 20 s of the last drop. Clearing early, when the loss-free time is improbable, was rejected:
with bursts of 10 packets such pauses are normal, and the verdict would flap.

The slowest attributions are all audio with bursts (2% in bursts of 4, 5% in bursts of 10): up to
12.9 s over 25 runs.
That is about the wait for the first burst, which no counter can shorten.

## Overflow

With UDP GRO the kernel counts a dropped train once, so subtracting the overflow count from a link's
gaps would leave most of them on the link. Each overflow excuses up to 64 gaps per link for 6 s, and
excused gaps become the relay's evidence. The cost is that real link loss can hide behind overflow.
A refused send also consumes a datagram counter; the sender says so with a flag in its probes.

## Baselines

A session that was idle, restarted or silent has gaps of unknown age. The first version ignored all
loss for 2 s after such a moment, which made every newly active attachment blind. Now the baseline is
set to the gaps that exist at that moment, settled or not, and only later ones count.

## Verdicts on healthy relays

Early runs failed `false_blame_count` on relays that had no fault: 3 of 5 runs of `relay-faults.json`
on a quiet machine, always in the join burst. The verdicts were right. The load shedder reacted to a
5 ms backlog and dropped 170 to 470 video packets, and on a busy host 24,000. The lab sees kernel
drops but not shedding. Requiring drops in three separate seconds would have passed the check, and
was rejected: it hides real loss, and a severely overloaded relay sheds as few as 50 packets before
its clients leave. The shedder now waits for a 50 ms backlog; 0 of 6 runs failed after that.

## Moving routes off a link

An avoided link carries only keepalives, and at one datagram per second 2% loss is invisible, so
"clean again" cannot be measured. Fast probing would miss loss that hits only large packets. Routes
therefore retry after a hold time that doubles with each relapse.

## Failures of the tests themselves

- The checker demanded a verdict on a lossy link into a killed relay, and on a hop where the emulator
  had dropped nothing because no large packet crossed it. The first was fixed in the checker; the
  second scenario became `hidden-loss.json`, in which large packets always cross.
- Three simultaneous overloads in one scenario failed on the two relays that dropped nothing, because
  the checker credits any lossy flow to every fault. `overload.json` has one fault.
- At a CPU quota of 70%, 2 of 12 runs fail the 15 s check (17.6 and 18.3 s), and 2 lose nothing.
  Delivery per 2 s window in nine of them shows why: the 18.3 s run lost no packet for its first 16 s,
  and every verdict came in the window of the first loss. The checker counts from the fault.
- The simulated duplication test passed at once, but its positive control (2% loss must be blamed)
  failed: a new default worker count had left the simulator's relays without any traffic.

## Earlier settings, run again

Three scenarios had been made lighter. The [independent check](independent-check.md) ran their earlier
settings on 8-core VMs.

- `hidden-loss` at 1.5% instead of 2%: two valid runs pass (2.1 and 3.1 s), and so does an invalid one.
  Restored.
- `many-faults` with 75 calls instead of 45: two valid runs pass, and so do two invalid ones. Restored.
- `all-lossy` with 200 calls instead of 80: one run, invalid, with the generator 100 ms late. It had 0.12%
  excess loss and six relays blamed without socket drops, on a machine that was out of CPU. That load needs
  32 cores and stays unverified.

## A starved relay that counted no drop

`relay-faults` stopped naming its relay at a 30% quota after the shedder had got its 500 ms allowance for keyframe
waves; nobody had run it again. A trace of the workers showed rounds of 110 to 160 ms. Feedback leaves once per round,
so the clients failed over about 200 ms after the cap. The relay then forwarded its backlog, the receivers discarded
it as late, and no relay counter moved.

| Option | Outcome |
|---|---|
| Count late packets as evidence without dropping them | Rejected: P7 needs real drops, and a late packet may still be delivered. |
| Shed video while the sockets' backlog is over 100 ms | Named the relay, but failed the unit test in which a wave of keyframes stands in the sockets for 200 ms. |
| **Shed the video that waited through a round of over 100 ms** | Chosen. A wave leaves the rounds short. In 5 of 5 undisturbed runs at quotas of 20 to 40%, the verdict came within 0.8 s. |

## Blind periods and borrowed evidence (0.4.0)

| Fault | Cause | Options | Result |
|---|---|---|---|
| No loss counted for 240 s after a neighbor's restart | The new session also had epoch 1, so the meter kept the old session's 1,000 losses as its baseline. | A unique epoch in the link layer would fix this instance only. **Chosen:** any counter that decreases is a restart, and a discarded gap that has not settled after five samples leaves the baseline. | The second rule closes a hole that nobody had reported: a data session that closes with unsettled gaps leaves them in the link's sum for good. |
| A home link that is dead for 0.5 to 1 s got no verdict, however often | One silent sample discarded the gaps, and `unreachable` needs two. | Discard only once the silence counts as an outage. | Each silence is now one or the other. |
| `congestion` and `unreachable` on healthy home links of an overloaded relay | The relay's own delay expires queued records and lowers the rate that clients ask for. Shedding without 100 ms of delay did not count as a stall. | I first made them nobody's evidence for 12 s, for fear of blaming a relay for a congested downlink. That broke P6: a relay at half its CPU use lost 1.7% of a flow in these queues alone, and was only `slow`. **Chosen:** they are the relay's for 1.5 s after a slow round and nobody's for 12 s, unless the downlink's verdict is older than the overload. They do not prolong the overload themselves. | 9 calls of 4, every relay capped at half its CPU use (measured, one run each, busy machine): 41 `congestion` and 1 `unreachable` before, none after. The simulator shows only the `unreachable` ones (16 to 0), because its records do not age in the socket. |
| A relay took the drops and the load of an unrelated interface | It summed all interfaces but loopback. | The interface of the listen address is wrong for wildcards and multihoming. `IP_PKTINFO` costs time per datagram. **Chosen:** route lookups for 32 of its peers per sample, plus the devices below (bond, bridge, VLAN). Its counter and its send buffer follow only the datagrams that its sessions miss. | The buffer shrinks about 1 s later than before. Loss on a link while another process overflows the same queue remains ambiguous, and goes to the relay. My first lookup found nothing: `nl_wait_for_ack` returns after the response, and the unread acknowledgement broke every later request. |
| A stalled relay's `loss` row had no calls | Calls were listed by their next probe, and they had failed over. | A drop marks its stream, and the sampling round collects the marks. | A cluster with one relay per site does not show the fault, because the calls return. |

## Browsers and gateways

In 0.3.0 a relay took the gateway for the member's client. A browser's real home link had no verdict, and an overloaded gateway's
drops appeared as home-link loss.

| Question | Options | Choice |
|---|---|---|
| Who judges a browser's link? | A second set of rules in the gateway, or the relay's `Attribution` fed with transport-wide sequence numbers | The relay's class, so thresholds and the handling of the node's own overload exist once. |
| Who knows that an attachment is a gateway's? | The source address is wrong behind NAT and on loopback. A flag in the attachment protocol would let the relay name the hop, but not tell a dead gateway from a dead link. | The monitor, which needs each gateway's outages anyway. The cost is that a relay's own list still says `uplink`. |
| How does the monitor learn the browsers? | All members in each poll is 12 MB/s for 200,000 browsers (computed). | Only the connections that started or ended since the last poll. |
| Which calls did a silent gateway interrupt? | A neighbor confirms a relay's outage, but browsers resume elsewhere before a relay's verdict. | Those whose browser appeared at another gateway at that time. |

The gateway's counters took a reordered packet for a lost one as soon as feedback had left, 50 ms later. They now wait 500 ms, as a link does.
The first Firefox call then had a verdict on a clean downlink, with 2 of 19 packets lost: Firefox reports the packets that overtake the answer
as missing. A stream now counts from its first arrival.

## With windows on every hop

Simulated, seeds 1 to 5: all of `scenarios/attribution` and `scenarios/faults`, and `hot-relay` at twice the capacity, had no false blame and met
P6. `all-lossy` ran 40 calls, `cost` 20, and `relay-series-peak` and four `directory-` files 12; the others ran at their own load.

- A slow relay's late acknowledgements close its neighbors' windows, so two healthy links of `one-overloaded` got a `congestion` verdict.
  Only the monitor knows both ends, so it leaves these out.
- `relay-faults` showed false blame on three seeds of five. The relay had really shed packets, which their senders replayed through the backup.
  The simulator now knows what a capped relay sheds. The lab on real processes still does not.
- The worst time of `many-faults` fell from 17.6 to 6.6 s, and to 10.6 s a few commits later, only because the random draws changed. The 17.6 s was a link that dropped one datagram in
  15 s, and about one bursty audio link in 30 still will. A verdict before a drop would break P7, so only the checker's clock can change: it could start with
  the first 10 s that lose over 1%.
- Real processes on a machine with a load of over 100 give thousands of `slow` and `failover` rows that no injected fault explains. The relays
  really stalled, and the lab marks these runs invalid.
- Video that was shed for a link counted as the stream's loss inside the sending relay, so traces and `degraded` rows named a healthy relay. The
  restored end-to-end test for `degraded` rows found it. These packets now count as sent on the branch, and a probe flag lets the next relay show them on the link.
- `call-history` with 12 calls on real processes, seeds 1 to 5, all invalid by 2.3 to 3.1 ms of lateness: no missing row. Seed 2 had 8 unexplained
  rows, the first a 100 ms stall of a relay at 2.4 s; the others had none.
- In `many-faults`, three or four relay links with only random or bursty loss get a `congestion` verdict too. It is true: their senders shed 31 to 67% of the
  packets (seed 1), for example 47% at 5% random loss. That is a fault of the link's rate control, and is open.
