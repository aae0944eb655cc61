# The standby is in a near site

## Problem

At the target's size, a site's loss stopped its 31,811 browsers for 1.9 s at the median and up to 7.5 s ([where-the-time-goes.md](where-the-time-goes.md)). Their standbys died with the site, so all of them
needed TLS and DTLS handshakes at once: 380 core-seconds, on 200 idle cores.

## Options

| Design | Assessment |
|---|---|
| Spare cores in the neighbors | Not built. 380 core-seconds within 0.5 s need 760 idle cores. |
| Two standbys, one in the site and one outside | Not built. Every join and every change of a roster would cost half as much again, and a muted browser 10 more packets per second. |
| One standby, in any other site | Not built. A single gateway's failure takes about three round trips to the standby, so 340 ms would break P5. And a small site cannot carry a large one's machine. |
| **One standby, in a near site with enough gateways** | **Chosen.** |

- **Near** is the same region and a round trip of at most 40 ms. A region is only a name, and absent by default, so the gateway measures: one ping per site every 2 s. The page does not, since the members of a
  call have to agree. The pings also stop a dead site from being named.
- **Enough gateways:** a weighted rendezvous hash gives each near site calls in proportion to its gateways. If they have fewer than the own site, the other calls keep their standby at home. So no gateway
  gets more than one gateway's browsers from a site's loss. In `machine-loss-at-peak.json`, 12 gateways have 2 near ones, and a sixth of the calls use them.
- **Admission** counts standbys by the site of their browser. All of one site become active together, and those of the own site one machine at a time.
- **A drain** opens a new connection in the own site, as it has the time.
- **The return** goes to the call's next gateway in the site if the first stays down. Otherwise a dead machine would move its calls to another site for good, away from their later joiners.
- **New standbys** after a failure in another site are spread over 4 s instead of 1 s. A site's loss still costs two handshakes per browser, but none that media waits for.

## Results

Simulated: five sites, 186 browsers with audio, of which 8 calls have video. Work takes no time there, so this shows only the round trips.

| Gap, ms | Standby in the site | In a near site |
|---|---|---|
| The site dies: audio, median; worst | 794; 934 | 504; 650 |
| The same: worst video | 1,078 | 539 |
| One gateway dies: audio, median; worst | 497; 621 | 513; 650 |
| The same: worst video | 527 | 541 |
| The worst gap of each of 587 `gateway_faults` seeds: median; p99; worst | 533; 803; 880 | 526; 851; 880 |
| `stability/site-loss-webrtc.json`, which also has a distant site in the region | 1,420 | 541 |

The price is about 20 ms more for a single gateway's failure, and the round trip to the other site until the return, 20 to 60 s later.

## Joins during the loss

On 54 machines, with 5,500 of 24,900 browsers lost, the audio gap fell from 1.41 to 1.0 s at the median (measured). But joins that had begun just before the loss took 7.2 s. After the redirect, all four
sockets of their race went to the dead site, and waited for their timeout. The third now goes to another site.

## At peak load

Real processes on a quiet 32-core machine, seeds 1 to 3, valid runs. Every check passes in both scenarios.

| Scenario | Figure | Now | Before, in earlier runs |
|---|---|---|---|
| `machine-loss-at-peak.json` | The longest gap, ms | 898, 936, 869 | 866, 938, 899 |
| `join-burst-webrtc.json` | First media at p99, ms | 610, 591, 666 | 670 and 709, in seeds 1 and 3 |
