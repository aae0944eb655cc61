# The deterministic simulator

## Problem

The promises are about rare interleavings: a replica that returns with an old disk while another is
paused, a join that is overtaken by its own rejoin. A run on real processes covers one schedule in 30 s
of eight cores. The target was 100,000 seeds, so one seed had to cost about 0.2 s.

## Decisions

**One checker.** The simulator writes the lab's history in memory and calls the lab's checker. A
second implementation of "expected packet" and its exemptions would have drifted, and this way every
seed also tests the checker. It found two false alarms that would otherwise have failed real runs (below).

**Linearizability without a search.** A Wing-Gong search is exponential in the number of operations
with an unknown outcome, and faults produce many. Every answer carries a roster version, so the versions
propose the order. The check is then that they respect real time, that each names one roster, and that
each difference between rosters has a cause that had begun. It cannot see a wrong version that no one
observed.

**Profiles.** One "anything goes" distribution can check only safety and eventual recovery: no time
limit holds under arbitrary faults. Computing exemptions for arbitrary faults would have exempted almost
everything. So each seed picks a profile that stays inside the conditions of one promise, and checks its
limit exactly. Within a profile a seed enables a random subset of fault kinds, and one composite fault
builds the old-disk counterexample on purpose.

**Real cryptography.** A null cipher would be cheaper, but nonce reuse and session resets are among the
things under test. With 25 audio packets per second and 2 to 8 clients, a seed costs 0.09 s (measured:
2,000 seeds in 175 s of CPU), so nothing was optimized.

**Planted bugs** are two faulty disks and two patched copies of client sources, which take the place of
the library's object at link time. A listener that repeats packets would have been simpler, but it shows
only that the checker can count, not that the faults reach the bug. When first run, the batch
stopped at a P1 failure after 13 seeds (early completion) and 48 seeds (old disk trusted). The missing
leave filter failed 182 of 300 seeds, and the missing duplicate filter about 20 of 100. That one shows as
wrong order more than as duplicates, because each link already drops replays.

## What it found

| Rate | Symptom | Cause and fix |
|---|---|---|
| 2 in 2,000 | A live member was removed as "replaced" | join, leave, join: the first join was applied after the second. A join now carries its start time, and an earlier one never replaces a later one. |
| 1 in 1,600 | A join that had taken effect was finally reported as refused | Its departure record had expired, at once if the wall clock stepped. Departures now age without the wall clock, and such a join stays unknown. |
| 1 in 4,000 | A removed member learned of it after 12 to 15 s | Both replicas that it watched had restarted, and they asked only the remaining members to reconnect. |
| 1 in 50,000 | A removed member learned of it after 14 s | Its NAT had rebound between its join and its first attachment. The first status of a relay now reveals that, and members answer a removed member's control messages too. |
| 1 in 160 relay seeds | Gaps above 1 s, up to the whole fault | Several causes: see [failover-tail.md](failover-tail.md). |

No seed has shown a lost acknowledged change, a duplicate or a delivery after a leave.

## Wrong guesses

- **Eleven of the first twelve failures were the checker's.** A join that is cancelled before its answer
  can be reported with the ID of a later instance of the call. The checker trusted it and saw a lost
  leave. It now identifies a member only if the member saw a roster.
- The retry of a refused join resets the source filter. The checker counted the deliveries after it as
  deliveries after a leave: 1,686 in one real run.
- **A batch of 11,000 relay seeds passed with a worst gap of 138 ms**, below the detection time. The
  default worker count had become 4, the simulator ran only worker 0, and every call had fallen back to
  direct mode. A robust product hides a broken harness. Each client must now end on a relay.
- Duplication was drawn before the partition rule, so 5% of datagrams crossed every partition, late.
  That looked like a slow failure detector. It does show that a link with 95% loss can keep a relay
  looking alive for about 1 s.
- The recovery check demands every packet in one window, 10 s after the last fault. About 1 seed in
  10,000 loses up to six packets there because a route shortens (a detour around a formerly lossy link
  ends), and one had an idle client behind a rebound NAT, whose keepalive takes those 10 s. The check was
  relaxed to 12 s and one clean window of two. The independent audit pointed out that this changes the
  test instead of the system, so it is strict again and those seeds count as failures.
- Two windows of `relay-partial-cuts` ended at the instant of the next fault, and so counted the packets
  then in flight as lost (0.9989). They now end 0.5 s earlier; the audit confirmed the change.

## Fuzzing behind the cipher

Mutated datagrams die at the authentication tag, which leaves the frame parser, the directory's
messages and in-band control unfuzzed. Hand-built sessions per component would duplicate the protocol.
The fuzz program instead links a null cipher and mutates the traffic of a simulated cluster. It reaches
only about one run per second under ASan, but each run mutates hundreds of datagrams in real state.
The first 15 s of the token target found that cpp-jwt reads one byte past a token that ends in a dot.
Ten minutes of each of the 16 targets then found nothing; the cluster target made only 382 runs in them.
