# Where the time goes

The main job is 40,000 calls with 200,000 WebRTC participants on 600 relays in 20 sites. It has 400 joins per second, bursts of 2,000, and loses
and regains its busiest site. Full media for all would be 1,759 Gbit/s, and a machine's tunnel carries a few hundred Mbit/s. **So 99% of the participants are muted**: each
publishes an audio track, subscribes to the others and keeps a standby, but sends no media. [lab.md](../docs/lab.md#where-the-time-goes) defines the columns, and
[scale.md](../docs/scale.md) has the command and the machines. Everything is measured, in one run each, unless it is a limit. All runs on separate machines were invalid by the lab's lateness rule.

## The table: full size

The commit "Keep relays and gateways while a shared queue overflows", with 199,188 browsers, 600 relays, 215 gateways and 20 directory nodes on 401 virtual machines with 1,944 cores. 500 calls had audio, and 50 more had video too.
**The run was worse at its tail than [that of 0.6.0](#release-060-at-full-size) on other machines**, whose figures are in parentheses. Only [the eighth](#an-eighth-beside-release-060) is a paired comparison.

- 294 machines were late or dropped datagrams. Three servers' tunnels lacked links to some peers at the end.
- **The lab aborted on three participant machines**, whose 3,600 browsers are in no figure. Their reasons were not kept. When they stopped is unknown, and it may have counted as false blame.
- **One participant machine lost 58% of its time to its host.** Some of its joins and failovers never finished, and 19 of its members were removed unrequested, presumably as silent. It is left out of the first two tables.

| Phase | Elapsed, s: 50% of the machines | 90% | Last | Limit, s; counted as [below](#release-060-at-full-size) |
|---|---|---|---|---|
| Start of 835 nodes | 2.0 | 3.1 | 4.5 | 0.3 |
| The initial joins, which the lab paces to 58 s | 60 | 63 | 73 | 3.5 |
| A burst of 8,337 joins in 5 s, with the slow machine | 5.4 | 5.7 | Never | 5.2 |
| Failover of 31,323 browsers | 1.6 (1.5) | 2.3 (2.5) | 6.4 (11.7) | 0.42 |
| The site's 61 nodes return | 0.34 | 0.42 | 0.47 | 0.1 |

| Single request, ms | Steady: median | Slowest 1% | After the loss: median | Slowest 1% | Slowest |
|---|---|---|---|---|---|
| A packet's added delay | 14 (15) | 290 (330) | 30 (33) | 1,110 (796) | 7,920 |
| Join | 314 (401) | 881 (1,210) | 960 (931) | 4,710 (5,520) | 7,770 |
| First media | 496 (593) | 1,510 (1,880) | 1,200 (1,190) | 4,700 (5,210) | 4,700 |
| Membership change | 0 | 70 (64) | 0 | 164 (161) | 1,870 (5,200) |
| Failover, until the next connection | | | 661 (634) | 1,580 (1,700) | 6,310 |
| The longest audio gap of a flow through the lost site | | | 1,150 (893) | 3,950 (2,630) | 4,480 (3,800) |
| The same of another flow | 49 (80) | 375 (617) | 139 (138) | 1,370 (957) | 3,490 |

| Share of the machines' time, % | User | Kernel and interrupts | Of these two: tunnels | Disk | Steal | Idle |
|---|---|---|---|---|---|---|
| Relays and gateways: steady | 12 | 27 | 14 | 0 | 8 | 53 |
| The 5 s after the loss | 20 | 33 | 20 | 0 | 7 | 40 |
| Directory: steady | 12 | 19 | 12 | 0.9 | 3 | 66 |
| The 5 s after the loss | 22 | 30 | 23 | 0.7 | 5 | 43 |
| Participants: steady | 16 | 36 | 32 | 0 | 7 | 42 |
| The 5 s after the loss | 21 | 38 | 32 | 0 | 7 | 35 |

| Cores: user + kernel; threads in the run queue | Steady | Burst | After the loss |
|---|---|---|---|
| Gateways | 118 + 59; 88 | 132 + 63; 111 | 164 + 70; 194 |
| Relays | 15 + 18; 42 | 16 + 18; 47 | 23 + 23; 93 |
| Directory | 2.3 + 1.4; 1.5 | 3.3 + 1.8; 2.8 | 5.7 + 2.0; 6.7 |
| The lab | 128 + 100; 196 | 142 + 108; 242 | 171 + 129; 307 |

**Why the last were last.**

| Tail | The last machine | Whose it is |
|---|---|---|
| Joins and failovers that never finished; a change of 65 s; the 19 removals | 58% steal | The machine's |
| A change of 35 s, a gap of 31 s and a join of 29 s during the outage | 24 to 42% steal, and its generator over 100 ms late at p99 | Presumably the machine's; not traced |
| Without these two: a failover of 6.3 s, and a change of 6.2 s at the return | 80% busy, 7% steal | A saturated machine |
| The gap of 4.5 s at the loss | 29% steal | Presumably the machine's |
| A median gap of 1.15 s, and 1% of them over 3.9 s, on 98 machines | | **The product's.** The next connection is there after 0.66 s, so the time goes after it. It was not traced. |

**What stands in the way.**

| Goal | Obstacle | Measurement |
|---|---|---|
| 90% of the browsers connected in 0.85 s | The gateways' run queues double after the loss, and the detection takes 0.375 s. | The lab gives only the median, 0.66 s, and the p99, 1.6 s. |
| The directory's rate rises by at most half | [One registration per member](resumption-bursts.md) was extrapolated to give 1.4 times. **That was wrong.** The other requests of those seconds, such as those of 13,931 further moves and of the lost directory nodes' watchers, were not counted by kind. | From 66,000 to 151,000 requests per second, or 2.3 times (1.9), by the nodes' counters once per second. Datagrams: from 18,600 to 46,600, and 49,300 at the return. |
| 99.9% delivery | Presumably the tunnels again. Some video never arrived. | 98.2% before the loss (97.7), and 96.2% from 5 s after it (95.8) |
| No false blame | Not examined. The first was a relay that shares its machine with 14 others, 2 s after the loss. | 8 |

### An eighth, beside release 0.6.0

24,900 browsers on 54 machines, in the order new, old, new. Half of the machines or more were late in each run. The first two had too little time for their initial joins, so their last ones came in the warmup.

| Measured | 0.6.0 | New, two runs |
|---|---|---|
| A steady join: median; p99, ms | 316; 718 | 264; 538 and 275; 539 |
| Failover, until the next connection: median; p99; slowest, s | 0.73; 1.2; 1.8 | 0.69; 1.4; **3.4** and 0.72; 1.3; **4.0** |
| The audio gap of a flow through the lost site: median; worst, s | 1.68; 3.3 | 1.24; 1.9 and 1.32; 3.3 |
| The same of another flow: p99, s | 1.7 | 0.94 and 1.2 |
| The slowest change, s | 3.9 | 1.6 and 0.9 |
| Browsers that left a running gateway in the 5 s after the loss | 2,297 | 1,438 and 951 |
| The directory's peak requests after the loss against before | 2.4 | 2.3 and 1.9 |
| Cores of the gateways: steady; after the loss | 23.9; 30.9 | 21.8; 28.7 and 21.6; 28.9 |
| A packet's added delay at p99, steady, ms | 64 | **132** and 48 |
| Removals; false blames | 0; 0 | 0; 0 |

Both slowest failovers were on machines with 33% steal.

## Release 0.6.0 at full size

Commit `9603a608`. 199,188 browsers, 600 relays, 215 gateways and 20 directory nodes on 401 virtual machines with 1,944 cores. 500 calls had audio, and 50 more had video too.
Figures in parentheses are of the previous run, of `8b606ea1` on other machines, so they are no paired comparison. [An eighth](#an-eighth-before-and-after) has one.

| Phase | Elapsed, s: 50% of the machines | 90% | Last | Limit, s | How the limit is counted |
|---|---|---|---|---|---|
| Start of 835 nodes | 2.0 | 3.3 | 4.6 | 0.3 | A node's start in a running cluster, measured below |
| 199,188 initial joins | 60 | 63 | 66 | 3.5 | The previous run's 34 ms of CPU time per join, lab and tunnels included, on all cores. The lab paces them to 58 s. |
| A burst of 8,504 joins in 5 s | 5.4 | 5.7 | 6.7 | 5.2 | The burst, and the link delay of a distant join |
| Failover of 32,571 browsers | 1.5 (4.9) | 2.5 (6.8) | 11.7 (11.4) | 0.42 | 0.375 s of detection, and a round trip to the standby |
| The site's 61 nodes return | 0.35 | 0.41 | 0.63 | 0.1 | One round trip to a majority of the replicas. Browsers return after 20 to 60 s, by design. |
| A fleet change, with 1,006 idle nodes on 26 other machines | Not measured | | 5.1 to 8.4 | 0.9 | 163 kB per node from five machines at 300 Mbit/s. The roles load it one after another. |

| Single request, ms | Steady: median | Slowest 1% | After the loss: median | Slowest 1% | Link delay alone: median; p99 |
|---|---|---|---|---|---|
| A packet's added delay | 15 | 330 | 33 | 796 (1,230) | 0 |
| Join | 401 | 1,210 | 931 (2,120) | 5,520 (9,430) | 110; 296 |
| First media | 593 | 1,880 | 1,190 (2,080) | 5,210 (9,670) | 161; 301 |
| Membership change, after its author's acknowledgement | 0 | 64 | 0 | 161 (554) | 0 |
| Failover, until the next connection | | | 634 (1,340) | 1,700 (5,850) | 26; 46 |
| The longest audio gap of a flow through the lost site | | | 893 (1,890) | 2,630 (7,020) | |
| The same of another flow | 80 | 617 | 138 | 957 (4,040) | |

| Share of the machines' time, % | User | Kernel and interrupts | Of these two: tunnels | Disk | Steal | Idle |
|---|---|---|---|---|---|---|
| Relays and gateways: initial joins | 7 | 18 | 7 | 0 | 12 | 63 |
| Steady | 11 | 28 | 14 | 0 | 11 | 51 |
| Burst | 13 | 28 | 14 | 0 | 10 | 49 |
| The 5 s after the loss | 19 | 32 | 18 | 0 | 9 | 40 |
| Return | 16 | 31 | 17 | 0 | 9 | 45 |
| Directory: steady | 8 | 21 | 11 | 1.9 | 8 | 61 |
| The 5 s after the loss | 17 | 32 | 22 | 1.3 | 11 | 39 |
| Participants: steady | 13 | 33 | 28 | 0 | 12 | 41 |
| The 5 s after the loss | 18 | 36 | 29 | 0 | 12 | 35 |

"Tunnels" is all busy time outside the run's processes. Idle time overstates the headroom: in the collapsed runs, no machine got beyond 85% busy, and steal took the rest.

| Cores: user + kernel, and threads in the run queue | Steady | Burst | After the loss |
|---|---|---|---|
| Gateways | 114 + 59; 105 | 126 + 61; 124 | 166 + 63; 203 |
| Relays | 16 + 20; 55 | 16 + 20; 60 | 21 + 22; 96 |
| Directory | 2.3 + 1.4; 2.1 | 3.0 + 1.9; 3.4 | 4.7 + 2.2; 7.7 |
| Monitor | 0.6 + 0.2; 0.9 | 0.6 + 0.3; 1.4 | 0.9 + 0.4; 3.2 |
| The lab | 116 + 102; 210 | 129 + 109; 250 | 157 + 126; 324 |

| Thousand datagrams per second | Steady | After the loss |
|---|---|---|
| Gateways to the directory; back | 8; 7 (47; 47) | 36; 50 (300; 100) |
| Gateways to relays; back | 457; 587 | 690; 833 |
| Between relays | 529 | 852 |
| Between gateways, to keep direct paths open | 28 | 79 |

**What requests wait for.** In a simulation of five sites, where no work takes time, a join takes 241 ms at the median, of which 96 are the counted round trips. A packet's added delay is 4.8 ms, mostly the gateway's hold of up to 4 ms.
The other 11 ms here are presumably tunnels and run queues; they were not measured per hop.

**Why the last were last.** No last machine of these phases had much more work than the median one.

| Phase | The last machine | Cause |
|---|---|---|
| Node start | A directory node with 2% steal | Presumably waiting for its peers |
| Initial joins; joins after the loss; failover | A participant machine with 41%, 49% and 45% steal | A slower machine |
| Burst | 3% steal, and a distant gateway with 21% | A slower machine, and the link delay |
| Return | 32% steal | A slower machine |

The median failover is 0.63 s, against 0.45 s in simulated time. 15,022 browsers also left a running gateway in those 5 s (32,990).

### What stood in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| Every browser is heard again within 3 s | The slowest ones noticed the loss late, on machines that their hosts had slowed. Whether the page's [damping of moves](move-storms.md) added to that was not traced. | Simulated with 1,500 browsers, the worst gap is 0.65 s. Here it was 3.8 s, and a muted browser needed 11.7 s. |
| The directory's rate rises by at most half | [Shared sessions](shared-directory-sessions.md) removed the handshakes, but each resumed member still registers at its replicas at once. | 66,000 to 125,000 requests per second, and 18,500 to 45,100 datagrams (67,000 to 420,000). The site's return brings 50,700. |
| A cheaper muted browser | 20 of its 30 packets per second are the keepalives that the failover's 375 ms rest on. It is a fifteenth of a browser with media, so it was left. | 0.9 ms of gateway time per second |
| 99.9% delivery | The tunnels. All 12 downlinks of the call that missed the most packets lost 1 to 2% between two machines with little steal; its full video needs 200 Mbit/s. Presumably the gateway then withheld video; one flow had none. | 97.7% before the loss |
| No false blame | [See there](bug-gateway-host-drops.md#at-full-size). | 3 links and 14 nodes, against 339 and 95 by the same count |

## The runs that led there

Measured on one machine with 995 muted browsers: the gateways use 1.2 cores and the lab 1.5. So 200,000 need about 500 cores, and 32 cores hold
under 10,000. Each browser also has two WebSockets, and a process here may have 20,000 descriptors. That left these questions for separate machines.

| Question | Cluster | Answer |
|---|---|---|
| 1. Do the lab's gateways work on separate machines, and how many muted browsers does one machine carry through its tunnel? | 10 machines of 8 cores | They work. A browser had 51 packets per second, and the tunnel's one thread was 70% busy at 1,830 browsers. With 2,490 browsers, a lost site's were heard again after 1.36 s at the median and 1.84 s at worst; with 5,475, after 1.30 and 5.6 s. |
| 2. Do machines of 4 to 6 cores carry 1,300 browsers each, when the tunnels have more peers? | 74 machines, a fifth of the target | **No: the system collapsed in the first join burst.** |
| 3. Does a change of the fleet reach 1,000 nodes within 10 s? Do a cold start and a restore lose nothing when machines lose power? | 26 machines | [Yes](../docs/scale.md#fleet-changes-and-power-loss). |
| 4. Does a fifth survive with [fewer pushes](bug-abandoned-watchers.md) and damped moves? | 85 machines, 336 cores | It survived the bursts, and **collapsed 20 s after the site's loss**. |
| 5. Does the full size survive, with [fewer heartbeats](quiet-heartbeats.md) and 17% more cores per browser? | 401 machines | Yes, with a median audio gap of 1.9 s. Which of the two changes decided it is unknown. |
| 6. With a real interface queue that overflows, is [the gateway blamed](bug-gateway-host-drops.md) instead of its links? Do [standbys in a near site](standby-in-another-site.md) and shared directory sessions hold with 25,000 browsers, beside the earlier code on the same machines? One machine has no such queue, and holds under 10,000. | 54 machines, an eighth of the target | [Mostly](#an-eighth-before-and-after). Too few queues overflowed to decide the first part. |
| 7. Does the release keep P1, P3, P4 and P7 at the target's size, and does its monitor answer there? An eighth has a sixth of the relays, and too few overflowing machines. | 401 machines. The eighth's were up to 70% busy at the loss, so only the directory and the monitor get fewer cores. | [As above](#release-060-at-full-size): P1, P3 and P4 held, and the monitor answered in every 2 s. P7 was nearly kept. |
| 8. Do the changes to joins, failover and overload shorten a site's loss beside release 0.6.0 on the same machines, and is the code ready for the full size? One machine holds under 10,000 browsers, and has no slow machines or tunnels. | 54 machines, an eighth | [In part](#an-eighth-beside-release-060), and nothing collapsed. |
| 9. Where does the time go at full size after those changes, and which part of the tail is the product's? | 401 machines | [The table](#the-table-full-size) |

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

The checker also counted 37 reordered packets and 123,971 unreported gaps, and 76,221 gaps in run 4. Both had causes in the product, and the runs at full size had none.

One machine shows it too: with 1,235 browsers on three shared CPUs, the lab's proxy fell behind during the initial joins, and its traffic stayed at 100,000 to 170,000 datagrams per second for a minute, against 35,000 in a healthy run.
A capture showed no single source: feedback, handshakes, and above all large records to relays, presumably rosters.

### Wrong guesses

- **The cluster was sized by the processes' CPU time.** The tunnels cost as much again, 27 µs per packet on a participant machine, and a machine delivers only about three quarters of its cores.
- **Run 4 was meant to include the fewer heartbeats.** The build lacked that commit, which showed only after the machines had started.
- **The lab did not count the gateways' requests to the directory**, so no scenario with browsers could have shown their rise.
- **An overloaded simulation was expected to collapse too.** Its gateways take no time, so only stalls and lost members reproduce parts of the loop.
