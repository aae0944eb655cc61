# Open: a step in a downlink's delay stops videos

**Found by** the independent checker in `attribution/no-blame`: 11 of 2,356 flows stop for over 1 s, up to 5.4 s. The longest gaps begin with the 120 ms that the scenario adds to downlinks, before any relay fails.
Its gap of 1.5 s in `independent/loss-without-directory` was not traced, and is gone since [the loss test](bug-thin-flow-loss-test.md) and [the slides](bug-slides-on-slow-links.md) were fixed.

**Cause.** The step looks like a standing queue. With jitter, `is_own_queue` can pass, so the delivered rate becomes the capacity. The delay controller then lowers the rate by about 10% per second, and the receiver declines videos.

**Not built.** A queue cannot grow by more than one datagram's serialization time between two arrivals, so a larger jump that stays flat could reset the base delay. Another flow's burst also jumps, and a reset would hide its queue.

`scenario.attribution.no-blame` is expected to fail.
