# L3 (open): `full-scale.json` saturates its machine

One run each, beside a soak that used about 2 of 32 cores. Both were invalid.

| | 0.4.0 | df13454 |
|---|---|---|
| The generator's lateness at p99 | 8.5 ms | 100 ms or more |
| Client and node datagrams per second | 583,000; 182,000 | 861,000; 359,000 |
| Relay cores; the monitor's memory | 8.5; 182 MiB | 10.8; 484 MiB |
| Delivery; worst gap | 99.99%; 0.8 s | 85%; 8.1 s |
| Failed checks | P7 | P2, P5, P7, C2, C4's join time |

P1, P3 and P4 held. The same file, simulated with 1,000 silent calls, a fortieth of the churn and two relays per site, in client and node datagrams per second over the run:

| | 0.4.0 | df13454 |
|---|---|---|
| No fault | 10,486; 4,141 | 12,179; 4,172 |
| The site's loss and restart | 10,633; 3,797 | 14,637; 4,519 |

So the pinholes of B8 add about 16%, and the site's loss adds another 20%, where it added 1%. 035b6ae has the same figures with the fault.

## The cause of the second part

It is the cost of K30's fix. 0.4.0 replaced an idle client's dead relays after 35 to 65 s, so the scenario's outage of 25 s caused no replacement at all. Now about a fifth of all clients replace one or two
within 10 s. Each new relay costs a handshake of 5 datagrams, and the new locators up to 5 per peer. In the simulated traces of two clients nothing was repeated, apart from the probes of the dead relays.

| Simulated datagrams per second, 10 to 15 s after the loss | 0.4.0 | 6603554 |
|---|---|---|
| Clients to relays; relays to clients | 5,360; 2,007 | 7,264; 5,858 |
| Between relays | 1,628 | 3,528 |
| Clients to the directory (C4) | 937 | 978 |

Without a fault the whole simulation needs 7% more CPU. On real processes, alternated on an otherwise idle machine with 32 vCPUs:

| | 0.4.0 | 6603554 |
|---|---|---|
| Valid and passing | 3 of 3 | 0 of 3. In one, the host withheld half of the CPU time, and the joins did not finish. |
| Delivery; worst gap | 100%; 0.8 s | 90 and 94%; 5.7 and 3.8 s |
| The monitor's memory | 170 MiB | 439 and 515 MiB |

A fourteenth of the load on one generator thread, beside other work, kept that thread 92% busy at its peak with 0.4.0, and saturated it for 14 s with 0.5.0. It then recovered, and no check failed.
Its monitor used 43 MiB against 37, so the large figures presumably come from the overload's verdicts. The thread's profile is flat: no function of the product has over 1.5%.

## A third cause, which the first trace missed

The trace above ended 15 s after the loss. A count of all control messages in a simulation of 400 silent calls, from the loss to the end of the run, gave 25,176, and 13,088 with `DirectoryUnreachable` ignored (the churn's included).
The lost site has one of each shard's five replicas, and 60% of the clients watch it. They replace it slowly, to spare the directory (C4). So 25 s after its last answer, each of them sends its state to every peer:
1,198 reports by about 2,000 clients. 0.4.0 reported only if no replica answered, and expired live members for it (`fea536a5`). These reports start 6 s after the loss, and overlap the new locators.

The guess that 70% of the calls and of the churn would fit was wrong. On real processes at 9affd80, with 139,440 clients, alternated on an otherwise idle machine:

| | 0.4.0 | 9affd80 |
|---|---|---|
| Valid | 3 of 3 | 0 of 3: the generator was 8.8, 8.9 and 100 ms late at p99 |
| Delivery | 100% | 100, 99.98 and 90% |
| Worst gap | 347 to 364 ms | 385, 801 and 4,004 ms |
| False blame, all of relays and not traced | 0 | 4, 2 and 33 |
| Directory requests per second, peak after against before | 1.09 to 1.10 | 1.12 to 1.20 |
| Cores of the generator; of the relays | 9.1 to 9.3; 6.9 | 11.1 to 13.0; 8.3 to 10.6 |

## Options

| Not built | Why |
|---|---|
| Replace or announce later | That is K30 again. `idle-clients.md` shows that even 10 to 20 s saturated the machine. |
| Refresh pinholes only on request | That is B8 again, without the directory. |
| No report while the answering replicas call the silent one unavailable | A replica that is cut off from those two and from the member could then expire it with the other two. |
| Reports without acknowledgement | It saves about half of their datagrams (estimated), but one loss could expire a live member. |
| Replace the silent replica within 25 s | 120,000 handshakes at the directory, which C4 forbids |
| Give the generator more CPUs | 0.4.0 peaks at 26 of 32 cores, and the generator and the relays now need about 6 more (estimated). |
| Leave out the acknowledgements of control messages | They are 2 of the 5 datagrams, and also show an idle client that its relay works. |

All three fixes stay. The excess is about one datagram per client and second for 15 s. It matters where one machine hosts all 200,000 clients and 620 nodes.

## The reductions

1. A member reports to its peers only if no replica with a majority answers. That replica's majority intersects the one of any expiry, and the common replica forwards the
   presence query, which removes the objection in the table above. `ExpiryTest` cuts the two replicas in each direction.
2. Without tracks, a client restores two relays at once and the third after 30 to 60 s, or when a track starts. It announces the loss and the replacement of the third together.
3. An answer of any relay rules out a NAT rebinding, so each relay's check takes the turn of one keepalive (`KeepaliveScheduler`). `IdleClientSendsLessThanOneDatagramPerSecond` now passes, with five members.
   Each further member still adds 0.04 datagrams per second. Keepalives and pinholes of such a client no longer run the whole state update.

Simulated with 4,975 clients, 4 relays per site, a fortieth of the churn and the site's loss and restart, one seed. The changes were not measured separately, and 0.5.0 differs in other ways too.

| Datagrams per second over the run | 0.5.0 | With 1 to 3 |
|---|---|---|
| Load generator | 17,330 | 15,323 |
| Node proxy | 7,189 | 6,688 |

| Tried and removed | Result |
|---|---|
| Prefetching an idle client's state before each event, and a compact timer heap | Measured side by side with about 10,000 clients on a busy machine, once: 0.40 against 0.41 cores. That is no gain for a new method in `ClientCore`. |
| No rate estimation for the relay sessions of a client without tracks | Not measured by itself. It changes the estimates with which a later track starts. |

Two tests failed on the way:

- `PausedMemberWithANewAddressLearnsWithinTwoSecondsOfRegainingTheDirectory`. After a long pause a standby could reconnect first, and only the primary's handshake made the client compare its
  address. Several phases of a sweep took 11 to 12 s. A standby that had seen the same address now counts too, and 54 phases took at most 1.4 s.
- `ThreeMegabitUplinkCarriesFullVideoToElevenReceivers` had an audio delay of 123 ms at p99, against a limit of 100, although the scheduler only ran between the join and the first track, and sent nothing.
  The test is marginal: 2 of 40 seeds failed before, and 3 with the scheduler. The scheduler now starts 5 s after the join, which leaves such calls as they were. **The marginal delay is not fixed.**

A third failed afterwards: `test_members_that_hear_each_other_are_not_isolated_in_an_outage`, in 6 of 6 runs. A client without tracks had stopped probing all its relays when its primary was overdue,
so a gateway's members fell back too late after the loss of all relays, and were told that they were isolated. Probing them all again fixed that, but exceeded two tests' limits on idle traffic (55 datagrams against 54, and 131 against 130).
Now only a client that probes its peers does so, as those of a gateway.

## Retries in an outage of the directory

`OutageOfTheDirectoryCausesNoRetryStorm` counted 595 datagrams against a limit of 580, twice the usual rate. A client retries five failed replicas where it polls three healthy ones, which is a factor of 1.67.
But its retry interval was the minimum of two random times, about 13 s instead of the polls' 15 (computed). After the backoff it is now drawn like a poll's.

## At full size

Measured on a 32-vCPU virtual machine whose host withheld 79 to 752 vCPU-seconds per run, three runs each, in turn. All six were invalid.

| `full-scale.json` | 0.5.0 | `0955dd8c` |
|---|---|---|
| Delivery | 81.7, 84.4, 85.3% | 94.0, 85.3, 92.5% |
| Worst gap | 12.3, 4.6, 12.6 s | 10.8, 19.4, 17.4 s |
| False blame | 15, 16, 22 | 12, 1, 0 |
| Unrequested removals | 0, 0, 0 | 0, **71**, 0 |
| Peak cores | 32.4, 32.5, 32.5 | 31.8, 32.2, 31.8 |

**Reduction 1 is reverted.** It is the change that lessens a live member's protection against expiry, and 71 members were removed in the run with the most withheld time.
That it caused them is not confirmed, and the run was not repeated without it.

The checker counts a starved relay's discards as real only in the second column, so its false blame is not comparable.
In an earlier series, 16 generator threads instead of 14 lowered delivery from 96% (one run) to 83 and 84%, because the nodes lost CPUs. The overload outlasts the joins; that loop is not traced.
X25519 takes 19% of all CPU time in the burst, the kernel 25%, and the relays' HTTP server and the monitor 5.5%.

## The 71 removals, traced without a reproduction

The run's history was not kept. By reading, three things remove a running member in this scenario:

| Candidate | Result |
|---|---|
| A join that is older than the call's record of departures is reported as saved and removed | Ruled out: before the first purge, after 10 minutes, that record is complete. |
| A late copy of an earlier join replaces the member | The clock comparison refuses it, and the lab's members share one clock. |
| Expiry | It needs 75 s without news at the proposer, and 60 s at a majority. |

**Reduction 1 was probably not the cause.** 16 simulated scenarios with 60 silent calls and the site's loss, each with and without it, removed nobody. They gave 30% of the members
delays of 3 or 15 s, 70 to 100% loss on the downlink, 50% on the uplink, pauses of 10 to 33 s with 20 to 50 ms between them, and combinations. It stays reverted, since it was never measured by itself.

**The generator can silence its own participants for that long.** Those without media get 400 µs of each tick, and nothing reported how late their timers were. On real processes, with 28,000 clients on two threads:

| One thread's CPU | Its timers' worst lateness | Removals |
|---|---|---|
| Its own, on a busy machine | 0.9 s | 0 |
| Half taken, from 27 s after the start for 100 s | Grows by 0.87 s per second, to 62 s | 0 |
| 60% taken for 140 s | 83 s | 0 |
| The same, with a slice that grows with the lateness | 71 s, and the calls with media lost 71% of their packets | 0 |

That also explains an overload that outlasts the joins: the backlog gets under a tenth of the thread. The larger slice only moves the harm, and was dropped.
The run with the removals was the one from which the host withheld the most time, so a generator that was over 75 s late is the likeliest cause, and such an expiry is correct.
But 83 s removed nobody here. A guess is that these replicas dropped datagrams throughout, which suspends expiry. The lab now prints the lateness, so that the next such run decides it.

## At `0a5b33e9`

One run on a 32-vCPU virtual machine whose host withheld 282 vCPU-seconds. No other version ran beside it. It is the worst so far, and invalid.

| Measure | Result |
|---|---|
| Delivery; worst gap; slowest change | 69.5%; 60 s; 5.4 s |
| P1, P3 and P4, removals included | No violation |
| Peak cores | 30.4, with all 14 generator threads saturated from the warmup on |
| Client datagrams per second before any fault or churn | About 900,000; release 0.4.0 had 430,000 |
| The generator's timers | Up to 9.5 s late |
| Verdicts | The lab recorded no answered poll of the monitor, so blame was not checked. |

So the overload now begins before the site's loss. Whether the excess datagrams are its cause or its effect is not traced, and neither are the unanswered polls.
A profile of a fifteenth of the load was flat: the generator had 40% of the CPU time, and none of its functions over 1%. Nothing was changed.

The steady traffic itself has not grown. With a 200th of the calls, 60 relays and no fault or churn, simulated clients exchange 2,422 datagrams per second, against 2,542 in release 0.5.0.
That is about 480,000 at full size (extrapolated), so the excess is more likely an effect of the overload.

The overload is traced in [full-scale-costs.md](full-scale-costs.md).
