# What a call's history names

## Problem

In 0.2.0, 8 of 9 relay crashes left no row in the affected call, a dead link showed as the failover of a
healthy relay, and a stalled relay made five healthy links "unreachable". A link that lost 5% for 75 s read
"31.25%, 5 of 16" with half of its calls, a 5 s loss lasted "18 s", and a mistyped name had a clean history.

## Who knows a dead relay's calls

| Source | Verdict |
|---|---|
| Neighbors' rewritten list entries, as before | Misses every call that used only that relay. |
| Clients, at their next relay | Not built: a wire change, a client could lie, and a direct fallback has no next relay. |
| The relay itself, in each poll | Chosen. Its probes already name the calls, and the cost is 19 bytes per call and second. |

The list is attached only when something besides a timeout confirms the failure: a closed port, a new process
start time, or a neighbor that lost the relay at the same time. Otherwise a broken management network would
put an outage into every call. The same lists let the monitor keep the names of calls without events, so an
ended call stays known after the directory has purged it.

A wrong guess: that a roster version above 0 marks an ended call. A read of an unknown name returns one too.
Only a join sets the call id.

## Relay or link

A neighbor cannot tell. The old monitor decided at once, with a 1 s allowance for the links of a relay that
had returned, but sessions retry for up to 10 s. Reports now wait until the relay has answered twice or failed
twice. A stall too short for a poll is reported by the relay itself, from the lateness of its sampling round.

For a one-way cut, the end that still hears its peer stays silent. The first version took any datagram as
hearing, and a link with 95% loss then had no verdict in 1 of 4 simulated seeds. Now most must arrive.

An outage's drops would be recorded again as loss when the link returns. Discarding them after any outage hid
a 1 s burst of 194 drops from the attribution check, so only outages of 2 s or more do so.

On an overloaded machine, 187 downlinks became "unreachable" while all six relays were slow. A slow relay
therefore does not judge the silence of its clients.

## Period and ratio

A verdict showed its last or worst 12 s window. It now has the counts between the start and the maximum of a
cumulative sum of the loss above 0.1%. Taking the window's first and last drop instead would let sporadic
drops stretch it. That is not enough for a link that routes avoid: keepalives carry no evidence, so the relay
sends 50 feedback frames per second on it. `e2e.call_history` injects 5% for 25 s and accepts 3.5 to 6.5% and
22 to 28 s; 0.2.0 reported 7.9%.

## Repair

Datagram counters still count raw loss, but stream counters no longer show it, and `hidden-loss` (0.08% of the
link, 1.5% of its video) depends on them. It passed at first, which we took for success. Once a stream's
residual loss was capped by the link's own count of unrepaired records, the verdict was gone, so it had rested
on a counting error. A record that completes after a later one now counts as its stream's raw loss, capped by
the link's lost datagrams. That costs one branch per record. A lower threshold for whole links would name every
backbone link that loses 0.01%.

The lab's checker had the same blindness: no flow lost packets, so the check was `not_exercised`. It now
requires a verdict for such a fault.

## The misses of the 15 s check

Simulated, with the emulator's drops per second beside the verdicts.

| Run | Time | Trace |
|---|---|---|
| `site-flapping`, seed 1 | 16.4 s | The uplink lost 2 datagrams in its first 14 s. The verdict came about 2 s after its first real burst. |
| `many-faults`, seed 1 | 17.6 s | 1 datagram in 15 s, then the same. |
| `degraded-relays`, seed 2, an earlier build | 14.8 s | 12 of 18,000 datagrams in 13 s, then a burst and the verdict within 2 s. |
| `degraded-relays`, seeds 2 and 3 | None | The two faults of the new outage logic above. Seeds 1 to 3 now take at most 4.8 s. |

The checker's clock starts with the fault, or with a relay link's first drop, whereas P6 starts when the loss
exceeds 1%. At 2% in bursts of 4, an audio link has a burst every 4 s on average, and none for 14 s about once
in 30 times. No counter can shorten that wait. The check is unchanged, so these runs still fail.
