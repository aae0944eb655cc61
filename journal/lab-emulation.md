# Emulating 1,000 home links without becoming the bottleneck

The reference workload submits 230,000 packets per second and delivers 1.08 million. The lab has to
delay each one, stay under 2 ms late at p99, and not add to the relays' CPU time. Figures are measured
on virtual machines unless labelled; "busy" means that other jobs shared the host.

## Where the emulation lives

| Option | Verdict |
|---|---|
| Network namespaces and netem | Not built. It needs root, has no NAT model or per-hop drop record, and its softirq time lands on whichever process sends. |
| One proxy for everything | Not built. Every delivered packet would cross the kernel twice more, about 8 µs, or 9 cores (extrapolated from the roofline). |
| **Home links inside the generator, node links in a proxy** | One kernel trip per client datagram. The proxy sees only 7% of the packets. |

## Sockets and wakeups

A socket per participant needs epoll, whose callback runs inside the relay's `sendmsg`, and a sleeping
receiver costs the relay an inter-processor interrupt. Both would be charged to the main number. So a
thread has six sockets that serve many addresses through `IP_PKTINFO`, and polls them without ever
blocking on them.

Polling would add its interval to every delay. With `SO_TIMESTAMPNS` it adds nothing, as long as the
interval is below the link's own delay. A light scenario therefore polls once per millisecond and
costs 0.07 cores at 470 datagrams per second.

A datagram from a distant relay first waits for the inter-site delay and only then enters the downlink
queue. Computing both at once is cheaper, but reserves the queue 46 ms ahead and delays packets from the
near relay behind it.

## Lateness

| Run (reference workload, 16 cores) | Generator p99 | p99.9 |
|---|---|---|
| First version, host lightly busy | 0.90 ms | 4.8 ms |
| Three relay workers, host busy | 10.2 ms | 66 ms |
| History written by a background thread, emulator threads pinned, host overloaded | 6.4 ms | 80 ms |
| The same without pinning, one minute later | 63.8 ms | over 100 ms |

The last two ran while a 600-relay cluster was starting on the other cores, so they show only that
pinning does not hurt. The background writer and a prefetch of the next delayed datagram were not measured
by themselves. The first version took 9 µs of CPU time per datagram, spread evenly: the top function,
AES-GCM, had 8% of the generator's samples.

Light scenarios on 8 cores were sometimes 2.4 to 3.8 ms late, about one scheduler slice. The guess was that
a waking emulator thread waits for a relay's slice, and that asking for a 100 µs slice (`sched_setattr`) would
fix it. It was worse in all three scenarios tried, one run each (p99 0.68 to 1.14, 1.46 to 1.86 and 0.40 to
0.60 ms), and was removed. The proxy was simply too busy: lightly loaded relays send no trains, so a
forwarded datagram costs it 22 µs, mostly for waking the receiver. With a second thread, the worst scenario went
from 2.1 to 0.8 ms.

## A livelock that looked like the product's

5,000 members without media never finished joining on 8 quiet cores. The first diagnosis, from a
profile, was the product's feedback loops, and those were real ([scale.md](scale.md)). After they were
fixed the run still collapsed. A histogram of datagrams by size and direction showed 45,000 feedback
frames per second from the relays and 2,900 answers.

The generator limited timers to 200 µs per tick, meant to protect the delay line, while receiving was
unlimited. An overloaded thread received everything and answered nothing, and the relays' retries kept it
overloaded. With every due timer run in every tick, the same joins took 8.4 s.

A thread that is over 1 s behind still does not recover: all its clients see a dead network, and each
sends about 20 datagrams per second, handshakes included. One thread with 2,490 members and 1,280 joins
per second stayed at 55,000 datagrams per second for good; six threads settled at about 3,000. Real clients
do not share a core, so the lab sizes threads for handshakes, and paces the initial joins by thread.

## Faults

- **`relay_overload`** uses SIGSTOP and SIGCONT rather than a cgroup, which needs privileges. Another
  process's CPU clock lags by a scheduler tick while it runs, so it is read after each stop and an overrun
  is repaid in later periods.
- **`drop_unsynced_writes`** keeps an undo log per file. A shadow copy of the synced state was the
  alternative; it has to know the dirty ranges across plain restarts, and the undo log does not. Reading the
  old bytes through a second descriptor would have released SQLite's POSIX locks on close.
- **Restarts** use `vfork`. `fork` would copy the page tables of a multi-gigabyte process under a 2 ms limit.

## Mistakes found by use

- Nodes used ports from 21000. One system's ephemeral range included them, and about 1 run in 15 failed to
  bind. They now use 11000.
- Clients kept running while the final directory state was read. In an overloaded run, 4,323 changes were
  reported as lost; the one traced had been acknowledged 7 s after the read began. Clients now stop first.
- Selecting the busiest link on several machines placed all 40,000 calls, and delayed the fault by 0.6 s.

## Several machines

A proxy on another machine cannot send from the sender's address, so one proxy hop would make nodes see
a different source than they send to. Instead every machine binds a loopback alias for every node, and a
remote datagram crosses both machines' proxies, identified by its two ports. It needs no header, which would
cost MTU and break GSO trains.

No machine sees all traffic, and the lab has no control channel, so `busiest` comes from the placement code.
That prediction became the capacity model.
