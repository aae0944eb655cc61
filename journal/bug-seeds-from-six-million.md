# Open: 37 of the 40,000 seeds from 6,000,000 fail

**Found by** the simulator at `354e4d3`; [testing.md](../docs/testing.md#simulator) has the counts.

- Seed 6011706 (a video gap of 2.9 s after a site's fault) has since been [traced and fixed](bug-assumed-demand.md).
- Seed 6013214 (Q5): a receiver's stall makes the call mixed, and the first search of its sender sends 234 kB in padded batches, of 554 kB in 2 s. The direct copies wait for that search, so it stays.
- Seed 6008352 (Q5): a bottleneck behind one site makes its links fail in turn. Each suspect makes the other relays probe theirs: outside the call's three sites, 7,800 datagrams of 1.3 MB in 2 s
  on 1,400 directed links, mostly a few each, against 0.3 MB before. The check's allowance grows only with the clients. Fewer probes would delay detours, so no fix was tried.
- Of the 2,846 fallbacks in the first 33,000 seeds, 7 exceed their uplink. At `6603554` 3 did, among them 6018690.
