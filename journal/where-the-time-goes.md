# Where the time goes

The main job is 40,000 calls with 200,000 WebRTC participants on 600 relays in 20 sites. It has 400 joins per second, bursts of 2,000, and loses
and regains its busiest site (`scenarios/scale/generate.py webrtc`). Full media for all would be 1,759 Gbit/s, and a machine's tunnel carries a few hundred
Mbit/s. **So nearly all participants are muted**: each publishes an audio track, subscribes to the others and keeps a standby, but sends no media.
[lab.md](../docs/lab.md#where-the-time-goes) defines the columns. Everything is measured, in one run each.

## Questions for separate machines

Measured on one machine with 995 muted browsers: the gateways use 1.2 cores and the lab 1.5. So 200,000 need about 500 cores, and 32 cores hold
under 10,000. Each browser also has two WebSockets, and a process here may have 20,000 descriptors.

| Question | Smallest cluster that answers it | Answer |
|---|---|---|
| 1. Do the lab's gateways work on separate machines, and how many muted browsers does one machine carry through its tunnel? | 10 machines of 8 cores | They work. A browser has 51 packets per second, and the tunnel's one thread is 70% busy at 1,830 browsers. |
| 2. The tunnels batch less with more peers. Do machines of 4 to 6 cores then still carry 1,300 browsers each? | 74 machines, a fifth of the target | **No: the system collapses in the first join burst, and never recovers.** |
| 3. Do 200,000 browsers survive the loss and the return of the busiest site during a join burst? | At half that density, about 3,300 cores. At most 2,048 are available. | Not before the collapse and the cost of a muted browser are reduced. |
| 4. Does a change of the fleet reach 1,000 nodes within 10 s, and what do they cost the monitor? Do a cold start and a restore lose nothing when machines lose power? | 26 machines. A process kill keeps the page cache, and 1,000 nodes on one machine would measure its CPUs. | Yes: 8.4, 5.4 and 5.1 s for 1,006 idle nodes, and 1.5 cores. No saved change was lost. See [scale.md](../docs/scale.md#fleet-changes-and-power-loss). |
| 5. With the fixes below, does a fifth of the target survive at the density that 1,700 cores allow for all of it? | 85 machines | It survives the bursts, but not the site's loss. The heartbeats were not yet reduced, and a machine's tunnel and host take a quarter of its cores. |
| 6. Question 3 again, with fewer heartbeats and 17% more cores per browser. If it collapses: does it hold with half of the members on the SDK? | 401 machines, 1,966 cores | |

## First table: a fifth of the target

Commit 062c5ce9. 8,000 calls, 39,800 browsers, 120 relays and 40 gateways in 10 sites, 80 joins per second with bursts of 400. 100 calls had audio, and 10 video too.
There were 74 virtual machines with 334 cores, a 1,500-byte MTU and user-space tunnels. The hosts withheld 15% of all CPU time, and over 45% from four machines.
Five participant machines ran out of descriptors in the collapse and have no results. The run is invalid by the lab's lateness rule.

| Phase | Elapsed, s: 50% of the machines | 90% | Last | Limit, s | How the limit is counted |
|---|---|---|---|---|---|
| Start of 165 nodes | 1.0 | 1.3 | 1.6 | 0.2 | One round of the directory's replicas |
| 33,080 initial joins | 29.3 | 32.5 | 33.3 | 2.6 | 22 ms of CPU time per join, lab and tunnels included, on 280 cores. The lab paces them, so the machines mostly wait. |
| A burst of 5 s | 10.5 | never | never | 5.2 | The burst and one join's link delay |
| Failover of 9,791 browsers | never | never | never | 0.6 | 0.375 s of detection and six round trips |
| The site's 20 nodes return | 0.4 | 1.2 | 1.2 | 0.2 | As for the start |

| Single request, before the burst | Median, ms | Slowest 1% | Link delay alone |
|---|---|---|---|
| A packet's added delay | 32 | 625 | |
| Join | 596 | 2,460 | 110; 228 |
| First media | 843 | 1,460 | 153; 301 |
| Membership change, after its author's acknowledgement | 0 | 164 | |
| Failover, in the collapse | 6,690 | never | 42; 228 |

| Share of the machines' time before the burst, % | User | Kernel and interrupts | Of these two: tunnels | Disk | Steal | Idle |
|---|---|---|---|---|---|---|
| 40 with relays and gateways | 18 | 32 | 17 | 0 | 17 | 33 |
| 4 with the directory and the monitor | 24 | 30 | 23 | 2 | 12 | 33 |
| 25 with participants | 23 | 42 | 33 | 0 | 14 | 22 |

| Cores | Idle, after the joins | Before the burst | Collapsed | Collapsed, with all browsers stopped |
|---|---|---|---|---|
| Gateways | 39 | 49 | 57 | 58 |
| Relays | 3.0 | 7.6 | 22 | 24 |
| Directory | 0.6 | 2.0 | 2.6 | 2.4 |
| Monitor | 0.3 | 0.6 | 1.3 | 1.1 |
| Datagrams per second to the directory | | 10,000 | 125,000 | |
| Mbit/s from the directory's machines | 13 | 180 | 220 | 198 |
| Mbit/s from the other servers' machines | 1,250 | 2,240 | 4,500 | 4,000 |

**Why the last were last.** Before the burst: steal. The last machine of each phase had 12 to 48% of it, or used a gateway that had, and at most 20% more tasks than the median.
From the burst on: waiting for others, in a loop that sustains itself.

1. A gateway that loses CPU time is left by its browsers: 4,109 moves in 15 s without any fault.
2. Each move costs three handshakes at the directory, new relay attachments and a new standby.
3. The directory keeps pushing rosters to the sessions that the moves have abandoned, which fills its machines' tunnels.
4. Joins then time out, and each is repeated at the next gateway, with new handshakes.

In the collapse the checker also counted 37 reordered packets and 123,971 unreported gaps.

With 2,490 browsers on 10 machines nothing collapsed. A site's browsers were heard again after 1.36 s at the median and 1.84 s at worst (goals: 1 and 3 s).
The directory's request rate rose 11-fold (goal: 1.5-fold), with 45% of the browsers in the lost site. A muted browser cost its gateways 1.2 ms of CPU time per second, an eighth of one with full media.
