# Placing calls on gateways

## Problem

A browser used the gateway that its page had named, and any other one as its standby. Three things followed.

- A call's members were scattered, so every track crossed a relay, and no gateway could share work between members.
- A standby could be on the active gateway's machine, and a client's backup relay on its primary's.
- Every join downloaded all gateways: 438 kB at the target's size.

## Options

| Option | Result |
|---|---|
| The directory assigns a gateway to each call | Not built. Joins would need one more write, and failovers the directory. |
| Gateways gossip their load, and any of them picks | Not built. It adds a protocol between gateways, and stale loads split calls. |
| The first gateway passes the signaling on to the call's gateway | Not built. The call would depend on two gateways. It remains the only way to give affinity to clients that ignore a redirect. |
| Rendezvous hash of the call and the gateway's name; a gateway redirects to the first of its site | **Chosen.** It has no state. A full or dead gateway costs one step down the call's list. |

The list takes the machines by turns, so its second entry, the standby, is on another machine. It differs for each call, so the
standbys of one gateway spread over the others, and so does its load when it fails. Relays are ranked in the same way.

There is no soft load limit: a gateway takes its calls until admission refuses them. The hash balances well only with many calls per
gateway. LiveKit's clients and 0.5.0's stay where they first connect.

## Leaving a gateway that still answers

A media thread pings a relay while it has browsers, and measures how late its own ticks and reads are. It reports bad health after
0.4 s without any relay, or while it is slow. The browser moves only if its standby is healthier, so a fault that both share
moves nobody. The pings have id 0, which relays answer without counting a client. Silence is counted in ticks, so a pause of the
gateway is no silence of the relays.

A join opens its sockets 0.4 s apart and takes the first that answers. Before, a silently dead first gateway cost over 5 s.

With the simulator's `gateway_faults` profile, a gap over 1 s occurred in about one seed of four before, and in 1 of 82 after. That one
(seed 102) cuts only the direction from the browsers to the gateway, and stops video for 1.14 s. The median of the longest gaps is about 0.6 s.

## Returning

The first version returned every browser to the call's first gateway once that was healthy again. A planned move loses 2 to 9 packets of
each flow, and 10 of 140 seeds then failed the check of delivery after recovery. A browser now returns only from another site, or from a
full gateway, and waits up to 10 s for a pause in speech. No seed of 82 failed that check. Since [moves lose nothing](lossless-gateway-moves.md), every browser returns again.

## Results

| Scenario | Run | Result |
|---|---|---|
| `join-burst-webrtc.json` | Simulated time, full size, seed 2 | Every check passes. First media takes 619 ms at p99. |
| `machine-loss-at-peak.json` with 25 of its 80 calls | Simulated time, seed 1 | Every check passes. The longest gap is 867 ms. |
| The same | Real processes at nice -5 on a busy machine; invalid, as the lab was 5 ms late | Every check passes. The longest gap is 922 ms. |
| The same | At normal priority; the lab was 7 ms late | Seven checks fail, mostly in one large call, with gaps of up to 2.8 s. |
| The same at full size | Real processes on a saturated machine; the lab was over 100 ms late | No information about the product's timing |
| `machine-loss-at-peak.json`, unchanged | Real processes on a quiet 32-core machine, valid; before [the later changes](move-storms.md) | The longest gaps are 1,000.45 ms, which fails, 989 and 957 ms. |
| The same | After them, seeds 1 to 3 | Every check passes. The longest gaps are 866, 938 and 899 ms. |
| `join-burst-webrtc.json`, unchanged | The same machine, seeds 1 and 3 | Every check passes. First media takes 670 and 709 ms at p99. |
| The same | Seed 2 | The lab aborted at its start: its socket list had moved while it read from it, which is fixed. An earlier build passed this seed without pinning. |

Behind a round-robin balancer, Chromium's audio stops for 0.14 to 0.28 s in a drain, and for 0.40 to 0.54 s
at a paused gateway (four runs). A page of release 0.5.0 joins, and leaves a draining or paused gateway.

## Mistakes

- `timeout_ms` became fractional once it was computed from a deadline, and the gateway refused the join. Only a real Chromium showed it,
  because the tests' clock has whole milliseconds.
- Changing the first port tried by a client's path selection, to reach another machine, made the choice flap. Reordering the ranked relays does not.
- The client always sent `?gateway=NAME` to a shared URL. A balancer that maps every name to one gateway then left it without a standby. It now alternates with plain requests.
