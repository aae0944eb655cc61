# Open: 37 of the 40,000 seeds from 6,000,000 fail

**Found by** the simulator at `354e4d3`; [testing.md](../docs/testing.md#simulator) has the counts. None was traced, and no fix was tried.

- Seed 6011706 (a video gap of 2.9 s after a site's fault) passes since the fix of T33-3, and so do all 2,533 `site_faults` seeds of that range. That may be only a shift of timing.
- Of the 2,846 fallbacks in the first 33,000 seeds, 7 exceed their uplink. At `6603554` 3 did, among them 6018690.
