# The release audit

## The flaky rolling restart

`test_rolling_restart_of_all_nodes` had failed once on a loaded machine. Three copies per two cores reproduced
it: 3 failures in 96 runs, with two causes.

- In one, four packets were reported lost and none was dropped by a failover. A drain moves a client to another
  relay of its site, and only moves between sites lengthened the reorder wait. Packets that arrived late show that
  the old relay still held them when the 25 ms had passed.
- In two, the cluster did not start; the one examined found its port in use. The harness drew ports from 10,000 to 30,000, and that machine's ephemeral
  range began at 16,384, so a client's wildcard socket could hold the port on every address.

Every move off a live relay now allows 100 ms for its queue, and the ports are below 16,384. 300 of 300 such runs
then passed. So did 192 with the port fix and a longer wait for route changes alone, so the count does not prove the
first fix.

## The cluster fuzzer

It made 382 runs in 10 minutes. The guess was the handshakes' public-key operations. The profile showed 42% in
libFuzzer's own entropic schedule, whose cost grows with the 68,000 features of this target, and the rest spread
over 9.5 simulated seconds of up to 15 relays.

| Measured, 15 s on one core | Runs | Edges covered |
|---|---|---|
| Before | 44 | 22,338 |
| `-entropic=0` | 103 | |
| Also 3 relays, 3 clients and 2.8 s | 179 | 22,361 |

The faster target found an overflow after about 1,800 runs: a handshake response that arrived before the first
scheduled request subtracted an unset send time. Only the fuzzer covers that case. Two of seven further
8-minute runs stopped on the simulated client's own assertion that a send succeeds: its roster lacked the publish grant,
which the null cipher lets a mutation alter. That error now fails a simulation, but not the fuzzer.

## systemd

The packages were installed in a minimal Debian 12 virtual machine (QEMU, systemd 252, no network). Seven units
started under their sandbox at the first attempt. A call between two Python clients delivered 200 of 200 messages
across a key rotation stage by `reload` and a restart of every unit. A killed replica came back by itself, a unit
with a wrong name failed once and did not loop, and a saved join survived a reset of the machine.
`systemd-analyze security` rates the relay 1.5. The one fault: a purge left the enabled units' links behind.

## Input files

140 respellings of a cluster, keys, hosts, token and scenario file gave 88 equal results, 52 errors that name the
cause, and no silent misread or crash.

## Operating it

About 60 commands and 25 API requests, most with bad input, found no crash and these faults, all fixed:

- `call history --at 14:05` at 03:10 searched the previous day without saying so, and `--since 2d` was refused.
- `/v1/history` refused the fractional times that the API itself returns.
- `/v1/links` answered an unknown site with an empty list, and `bearer` in lower case was refused.
- Names outside ASCII misaligned the tables.

## The monitor at 600 relays

Each relay could report only its 34 worst home links, an equal share of the fleet's budget, even when one lossy site
was the only source of verdicts. Reading everything until the budget runs out was rejected: if all links become lossy
in the same second, one poll would read 400,000 verdicts. Half the budget now goes to the relays that exceeded their
share in the previous poll. All status polls also fell into the same second of every six, and are now spread.

## The slowest command

`call list` took 2.1 s for 40,000 calls, because each of five replicas lists every call and all rows were kept as JSON
values. Converting them as they arrive took 8,000 calls from 134 to 160 ms down to 109 to 131 ms (four alternating
pairs). Asking only a majority of each shard would save more, but needs a second round whenever a node is down.
