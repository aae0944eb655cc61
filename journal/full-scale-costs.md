# Where `full-scale.json` spends 32 cores

The scenario had no valid run after release 0.4.0 ([earlier attempts](bug-idle-traffic-after-site-loss.md)). All figures are measured, one run each unless stated. Full-size runs used
32-vCPU virtual machines on EPYC hosts of family 25. "A fourteenth" is one generator thread with its 14,200 clients and 60 relays, on a busy host of family 26. Neither has hardware counters.

## The budget

A cache miss takes 160 ns within 128 MiB and 280 ns within 1 GiB, with huge pages. A prefetched block of 64 lines takes 630 ns. An idle client has 80 KiB and about two events per second,
so each event found nothing in the cache: 19 µs per datagram, of which the kernel needed 4 µs.

| Cores at full size, from profiles, with changes 1 to 6 | Steady | Join burst |
|---|---|---|
| Client datagrams per second | 545,000, a third of them for the 100 calls with media | 640,000 |
| Generator | 6.6 | 10.3 |
| Relays' forwarding threads | 7.2 | 7.6 |
| Relays' other threads: interface samples, the monitor's polls, the cluster file's polls | 2.0 | 2.2 |
| Directory | 1.6 | 5.8 |
| Proxy; monitor | 0.7; 0.4 | 0.9; 0.4 |

X25519 is 2.5 cores of the burst. 600 relays with 500 clients and no media take 2.4 cores on the faster host, and the monitor and the directory 0.7 more to serve them.
No function has over 6% of the generator, and none of the product's has 2% of a relay.

## The collapse

The 900,000 datagrams per second are an effect. Counters by kind, in thousands per second, with 14 generator threads, 2 proxy threads and 16 CPUs for the nodes:

| From second | -5 | 0 | 5 | 10 | 20 |
|---|---|---|---|---|---|
| Late events of the proxy; of the generator, % | 0; 0 | 0.2; 0.8 | 44; 6 | 25; 28 | 11; 30 |
| Between nodes | 100 | 140 | 325 | 319 | 285 |
| Calls with media: direct copies, sent and received | 0 | 0 | 45 | 156 | 136 |
| Calls with media: to relays | 40 | 41 | 59 | 89 | 80 |
| Idle clients to relays: checks and probes; handshakes | 138; 0 | 160; 3 | 202; 6 | 267; 14 | 247; 17 |

The join burst fills the nodes' CPUs, and the links between relays are the first to grow. Calls with media then duplicate and fall back to direct copies, and idle clients probe.
That saturates the generator, whose late clients keep the relays busy. Each reaction is bounded and right for a real failure, but the machine is stable only below about 27 busy cores.

At a fourteenth, neither a generator that was 1.4 s late nor nodes on one contended CPU added any traffic. Two things did:

| Overload | Reaction |
|---|---|
| Timers 9 to 10 s late | The relays report the clients' silence. Each such client took that for the loss of its relays, and opened a session to every peer. Change 5 ends that. |
| 60 relays and the directory get 0.2 of a CPU for 14 s | The calls with media quadruple the generator's datagrams. No relay was blamed. |

## Changes

| # | Change | Its own gain |
|---|---|---|
| 1 | A dormant client skips rate estimation and loss sampling | Not resolved: 0.48 against 0.46 cores side by side, with the wrong sign. Those functions had 7% of the profile, but the next function then takes their misses. |
| 2 | The lab prefetches an idle client's state, from three lists that it renews every 16 events | With 1: 0.36 against 0.48 cores side by side, for a fourteenth without media. With media, joins and the site's loss: 0.81 against 0.85. |
| 3 | Generator ticks of 400 instead of 150 µs with 100 or more nodes | 600 µs gave 0.48 against 0.53 cores at a fourteenth. At full size, 400 µs postponed the collapse from the setup to the burst, but on a quieter host. |
| 4 | The lab maps 80 instead of 40 KiB per client before the joins | Not measured alone |
| 5 | A stalled dormant client opens no direct session while it has a relay | In a unit test, 0 instead of 2 handshakes. The overloaded run above has no direct traffic of idle clients. |
| 6 | The loss of one replica causes no reports to peers | Not measured alone. They were 48% of the control messages after the site's loss (simulated). |
| 7 | No route lookup for a relay's loopback peers | Not measured. Netlink requests had a third of the interface samples' 0.46 cores on the faster host. |
| 8 | Above 67% host load, a relay without media wakes as little as 33 instead of 50 times per second | Not measured; 0.7 cores estimated |
| 9 | The proxies run at a real-time priority on the nodes' CPUs, and the generator gets 16 threads | Not measured alone |

An earlier attempt at 2 gained nothing. This one has one flat list per kind of event, which covers the sessions, their epochs, the NAT and the home link, and loads the next client's list meanwhile.

Change 6 is stricter than the reduction that was reverted: of five replicas, two must answer, not one. The full-size runs here removed no member, with timers up to 7.8 s late.

| Tried and dropped | Result |
|---|---|
| All emulator threads at a real-time priority, and the nodes on all CPUs, with 16 generator threads | The best burst: 27.7 cores, and 0.5% late. But from 3 s after the site's loss the generator was saturated, and the relays got 1.7 cores while 7 were idle, presumably queued behind it. 76% delivery, 98 relays blamed. |
| The same with 20 threads | 1.6 cores more for wakeups, and a collapse in the burst. 71% delivery, 65 relays blamed, and 15 nodes exited at their restart, which is not traced. |
| Two proxy threads | They saturate first. 83% delivery, 3 relays blamed. |
| glibc's huge pages, no fast bins and a larger thread cache for the nodes | Relays 0.85 against 0.85 cores, directory 0.53 against 0.55 |
| OpenSSL for X25519 public keys | 51 µs against libsodium's 34. Its Edwards table takes 19 µs, but no call converts that result cheaply. |

Wrong guesses: that idle traffic had grown, that the generator alone was the limit, and that pooling the CPUs could only help.

## The result: still invalid

Three runs each, alternated on one quiet host, without a profile-guided build. All six were invalid.

| | 0.5.0 | `69d44220` |
|---|---|---|
| Steady cores: generator; relays; directory | 8.9 to 9.6; 7.5 to 8.0; 1.2 to 1.3 | 7.0 to 7.4; 8.3 to 8.5; 1.7 to 1.8 |
| The generator saturates | About 5 s after the site's loss | In the burst, or at the loss |
| Peak cores | 32.0, 31.5, 31.9 | 30.9, 30.7, 30.5 |
| Delivery | 91, 95, 89% | **70, 72, 74%** |
| Worst gap | 4.8, 9.9, 10.5 s | **18.2, 20.6, 15.6 s** |
| Slowest change | 4.5 s, 5.4 s, never applied | 1.8, 2.2, 2.0 s |
| A join at p99, from 1 s before the loss | Never saved | 5.5, 5.9, 4.4 s |
| Falsely blamed hops, the first a relay in each run | 22, 33, 19 | 4, 7, 9 |
| Unrequested removals | 0 | 0 |

The generator is 22% cheaper, but **the nodes are the limit**. They need about a core more than 0.5.0's before any join. In the overload, the directory keeps 4.5 cores and the relays get 7,
where 0.5.0's got 2 and 12. That is the likely reason for faster joins and worse media. Changes 7 and 8 show no gain here.

**Change 9 was probably wrong.** It left the nodes 14.5 CPUs instead of 15, for generator threads that the burst does not need. The delivery was as low before it, with 15 CPUs (69 to 71%),
and 83% with 16. The next step is to give the nodes 17 or 18 (`--generator-threads 13` or 12), which was not run. Beyond that, the burst needs cheaper joins in the directory (about 2 ms each)
and cheaper idle relays. A peak of 20 cores is out of reach of the lab alone: the nodes take 14 to 15 in the burst.

The false blame is not traced, because these runs' histories were not kept. It begins with the overload, and 60 starved relays did not reproduce it.
