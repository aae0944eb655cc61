# Where the time goes

The main job is 40,000 calls with 200,000 WebRTC participants on 600 relays in 20 sites. It has 400 joins per second, bursts of 2,000, and loses
and regains its busiest site. Full media for all would be 1,759 Gbit/s, and a machine's tunnel carries a few hundred Mbit/s. **So 99% of the participants are muted**: each
publishes an audio track, subscribes to the others and keeps a standby, but sends no media. [lab.md](../docs/lab.md#where-the-time-goes) defines the columns, and
[scale.md](../docs/scale.md) has the command and the machines. Everything is measured, in one run each, unless it is a limit. All runs on separate machines were invalid by the lab's lateness rule.

## The table: full size

Commit `8b606ea1`. 199,188 browsers, 600 relays, 215 gateways and 20 directory nodes on 401 virtual machines with 1,966 cores. 500 calls had audio, and 50 more had video too.

| Phase | Elapsed, s: 50% of the machines | 90% | Last | Limit, s | How the limit is counted |
|---|---|---|---|---|---|
| Start of 835 nodes | 2.2 | 3.1 | 4.4 | 0.3 | A node's start in a running cluster, measured below |
| 199,188 initial joins | 60 | 63 | 77 | 3.5 | 34 ms of CPU time per join, lab and tunnels included, on all cores. The lab paces them to 50 s. |
| A burst of 8,497 joins in 5 s | 5.6 | 5.8 | 11.2 | 5.2 | The burst, and the link delay of a distant join |
| Failover of 31,811 browsers | 4.9 | 6.8 | 11.4 | 2.3 | 0.375 s of detection, then a join's 12 ms of gateway time each, on the 200 idle cores of the region's 84 other gateways |
| The site's 61 nodes return | 0.29 | 0.39 | 0.43 | 0.1 | One round trip to a majority of the replicas. Browsers return after 20 to 60 s, by design. |
| A fleet change, with 1,006 idle nodes on 26 other machines | Not measured | | 5.1 to 8.4 | 0.9 | 163 kB per node from five machines at 300 Mbit/s. The roles load it one after another. |

| Single request, ms | Steady: median | Slowest 1% | After the loss: median | Slowest 1% | Link delay alone: median; p99 |
|---|---|---|---|---|---|
| A packet's added delay | 18 | 301 | 37 | 1,230 | 0 |
| Join | 471 | 1,670 | 2,120 | 9,430 | 110; 296 |
| First media | 609 | 1,380 | 2,080 | 9,670 | 161; 301 |
| Membership change, after its author's acknowledgement | 0 | 65 | 0 | 554 | 0 |
| Failover, until the next connection | | | 1,340 | 5,850 | 26; 46 |
| The longest audio gap of a flow through the lost site | | | 1,890 | 7,020 | |
| The same of another flow | 75 | 612 | 140 | 4,040 | |

| Share of the machines' time, % | User | Kernel and interrupts | Of these two: tunnels | Disk | Steal | Idle |
|---|---|---|---|---|---|---|
| Relays and gateways: initial joins | 9 | 19 | 11 | 0 | 12 | 60 |
| Steady | 14 | 29 | 18 | 0 | 9 | 48 |
| Burst | 16 | 30 | 18 | 0 | 9 | 46 |
| The 5 s after the loss | 21 | 34 | 21 | 0 | 9 | 36 |
| Return | 20 | 34 | 21 | 0 | 10 | 37 |
| Directory: steady | 10 | 20 | 17 | 1.5 | 13 | 56 |
| The 5 s after the loss | 17 | 36 | 31 | 0.7 | 11 | 36 |
| Participants: steady | 13 | 34 | 30 | 0 | 10 | 43 |
| The 5 s after the loss | 19 | 38 | 31 | 0 | 9 | 34 |

"Tunnels" is all busy time outside the run's processes. Idle time overstates the headroom: in the collapsed runs, no machine got beyond 85% busy, and steal took the rest.

| Cores: user + kernel, and threads in the run queue | Steady | Burst | After the loss |
|---|---|---|---|
| Gateways | 118 + 56; 95 | 129 + 60; 113 | 166 + 73; 225 |
| Relays | 15 + 20; 53 | 15 + 19; 54 | 20 + 27; 136 |
| Directory | 2.7 + 1.6; 1.8 | 4.5 + 1.8; 2.9 | 7.0 + 2.9; 7.8 |
| Monitor | 0.8 + 0.3; 0.4 | 0.8 + 0.3; 0.6 | 1.4 + 0.6; 9.9 |
| The lab | 111 + 102; 201 | 124 + 109; 244 | 164 + 142; 347 |

| Thousand datagrams per second | Steady | After the loss |
|---|---|---|
| Gateways to the directory; back | 47; 47 | 300; 100 |
| Gateways to relays; back | 473; 611 | 747; 977 |
| Between relays | 546 | 970 |
| Between gateways, to keep direct paths open | 30 | 138 |

**What requests wait for.** In a simulation of five sites, where no work takes time, a join takes 241 ms at the median, of which 96 are the counted round trips. A packet's added delay is 4.8 ms, mostly the gateway's hold of up to 4 ms.
The other 13 ms here are presumably tunnels and run queues; they were not measured per hop.

**Why the last were last.** No last machine of these phases had much more work than the median one.

| Phase | The last machine | Cause |
|---|---|---|
| Node start; return | 74% and 39% steal | A slower machine |
| Initial joins; burst; failover | A participant machine with 62%, 56% and 53% steal | A slower machine |
| Joins after the loss | 7% steal. It joined in the dead site, and then at a neighbor that was 68% busy. | The fault, and waiting for others |

The median failover is not a tail: the neighbors were about 65% busy, and up to 78%, and 32,990 browsers also left a running gateway in those 5 s. One machine, with 43% steal, had joins that never ended.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| Failover within 1 s | The standby is in the same site, so a site's loss needs new handshakes for every browser at once. The neighbors need spare cores for them, or the standby must be in another site. | 380 core-seconds, against 200 idle cores |
| The directory's rate rises by at most half | Each resumed member opens three sessions at once. To fit, they would have to be spread over about 6 s, in which a kick or a mute would not reach it. One session per gateway and replica would remove the handshakes, also from joins; it was not built. | 67,000 to 420,000 datagrams per second |
| A cheaper muted browser | 20 of its 30 packets per second are the keepalives that the failover's 375 ms rest on. It is a fifteenth of a browser with media, so it was left. | 0.8 ms of gateway time per second |
| Recovery from overload | Peers send a silent member the whole roster every 0.8 s, through three relays, and the directory does too. Sending less would add a round trip to the 2 s after a partition, so it was left. | Simulated: when 30% of 250 muted browsers vanish during churn, the gateways send relays 12 Mbit/s instead of 0.4 |
| No false blame | Not traced. Of the 648 hops with a verdict of loss, 349 were links of gateways. The lab cannot see what the real network drops on the way to a relay, so some may be right. | 316 |

The monitor also [did not answer during the outage](bug-monitor-scans-all-browsers.md).

## The runs that led there

Measured on one machine with 995 muted browsers: the gateways use 1.2 cores and the lab 1.5. So 200,000 need about 500 cores, and 32 cores hold
under 10,000. Each browser also has two WebSockets, and a process here may have 20,000 descriptors. That left these questions for separate machines.

| Question | Cluster | Answer |
|---|---|---|
| 1. Do the lab's gateways work on separate machines, and how many muted browsers does one machine carry through its tunnel? | 10 machines of 8 cores | They work. A browser had 51 packets per second, and the tunnel's one thread was 70% busy at 1,830 browsers. With 2,490 browsers, a lost site's were heard again after 1.36 s at the median and 1.84 s at worst; with 5,475, after 1.30 and 5.6 s. |
| 2. Do machines of 4 to 6 cores carry 1,300 browsers each, when the tunnels have more peers? | 74 machines, a fifth of the target | **No: the system collapsed in the first join burst.** |
| 3. Does a change of the fleet reach 1,000 nodes within 10 s? Do a cold start and a restore lose nothing when machines lose power? | 26 machines | [Yes](../docs/scale.md#fleet-changes-and-power-loss). |
| 4. Does a fifth survive with [fewer pushes](bug-abandoned-watchers.md) and damped moves? | 85 machines, 336 cores | It survived the bursts, and **collapsed 20 s after the site's loss**. |
| 5. Does the full size survive, with [fewer heartbeats](quiet-heartbeats.md) and 17% more cores per browser? | 401 machines | Yes, as above. Which of the two changes decided it is unknown. |
| 6. With a real interface queue that overflows, is [the gateway blamed](bug-gateway-host-drops.md) instead of its links? Do [standbys in a near site](standby-in-another-site.md) and shared directory sessions hold with 25,000 browsers, beside the earlier code on the same machines? One machine has no such queue, and holds under 10,000. | 54 machines, an eighth of the target | [Mostly](#an-eighth-before-and-after). Too few queues overflowed to decide the first part. |
| 7. Does the release keep P1, P3, P4 and P7 at the target's size, and does its monitor answer there? An eighth has a sixth of the relays, and too few overflowing machines. | 401 machines. The eighth's were up to 70% busy at the loss, so only the directory and the monitor get fewer cores. | Open |

### An eighth, before and after

24,900 browsers, 80 relays and 29 gateways in 10 sites, on 261 cores. The lost site had 22% of the browsers. The three runs used the same machines, in the order new, old, new. One machine lost 65% of its time to its host.

| Measured | `4be16b96` | `9412e8b3`, two runs |
|---|---|---|
| Failover, until the next connection: median; p99, s | 1.41; 4.9 | 0.70; 2.0 and 0.68; 1.35 |
| The audio gap of a flow through the lost site: median; worst, s | 1.88; 6.3 | 1.00; 4.7 and 0.98; 3.3 |
| The same of another flow: p99, s | 4.1 | 0.83 and 1.3 |
| The slowest change, s | 6.4 | 3.8 and 4.7 |
| Datagrams per second to the directory: the peak before the loss; after it; at the return | 8,193; 35,707; 18,625 | 1,938; 3,089; 8,790 and 1,954; 2,905; 8,424 |
| Cores of the directory in the 5 s after the loss | 2.1 | 0.9 and 0.8 |
| Verdicts on gateways' links; false blames by that commit's lab | 1; 11, all on nodes | 0; 0 |

The directory's own count of requests, which shared sessions batch, still rose 2.2-fold in the first second. The slowest failovers, of 7 s, were browsers whose joins had begun in the last 0.4 s before the loss:
their next attempt raced four gateways, all of the dead site, for 6.2 s. One of them also had the slowest change of the first run. The second run's slowest change and a gap of 7.2 s at 85 s were on a machine with 50% steal. The gap of 4.7 s was not traced.

### The collapse

Run 2, of commit `062c5ce9`, had 39,800 browsers, 120 relays and 40 gateways in 10 sites, on 334 cores. The hosts withheld 15% of the CPU time. Five participant machines ran out of descriptors.

| | Idle, after the joins | Before the burst | Collapsed | With all browsers stopped |
|---|---|---|---|---|
| Cores of the gateways | 39 | 49 | 57 | 58 |
| Cores of the relays | 3.0 | 7.6 | 22 | 24 |
| Datagrams per second to the directory | | 10,000 | 125,000 | |
| Mbit/s from the directory's machines | 13 | 180 | 220 | 198 |
| Mbit/s from the other servers' machines | 1,250 | 2,240 | 4,500 | 4,000 |
| A join: median; p99, s | | 0.60; 2.5 | Never | |

1. A gateway that lost CPU time was left by its browsers: 4,109 moves in 15 s without any fault. In run 4 there were 441.
2. Each move cost three handshakes at the directory, new relay attachments and a new standby.
3. The directory kept pushing rosters to the sessions that the moves had abandoned, which filled its machines' tunnels. In run 4 they sent 20 Mbit/s before the burst.
4. Joins then timed out, and each was repeated at the next gateway, with new handshakes.

The checker also counted 37 reordered packets and 123,971 unreported gaps, and 76,221 gaps in run 4. Both had causes in the product, and the run at full size had none.

One machine shows it too: with 1,235 browsers on three shared CPUs, the lab's proxy fell behind during the initial joins, and its traffic stayed at 100,000 to 170,000 datagrams per second for a minute, against 35,000 in a healthy run.
A capture showed no single source: feedback, handshakes, and above all large records to relays, presumably rosters.

### Wrong guesses

- **The cluster was sized by the processes' CPU time.** The tunnels cost as much again, 27 µs per packet on a participant machine, and a machine delivers only about three quarters of its cores.
- **Run 4 was meant to include the fewer heartbeats.** The build lacked that commit, which showed only after the machines had started.
- **The lab did not count the gateways' requests to the directory**, so no scenario with browsers could have shown their rise.
- **An overloaded simulation was expected to collapse too.** Its gateways take no time, so only stalls and lost members reproduce parts of the loop.
