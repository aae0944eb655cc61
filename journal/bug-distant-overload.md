# The only relay of a distant site sheds a video for over 1 s

**Found by** `scenario.independent.degraded-relays` at `67c7a71d`, which only shifted its timing: a gap of 1,338 ms. Six other runs at `9affd803` had at most 338 ms there.
`scenario.relays.full-site` had a gap of 1,007 ms after the same commit, also of a video that an overloaded relay shed. Both passed again after later commits, by timing.

**Cause.** The relay had been capped for 9 s, so its overload was no evacuation. When it fell behind, it shed one video whole, until the call had moved:

| Step | Time |
|---|---|
| Waiting in the queue, before the offer | 0.15 s |
| The offer to the next site, and its acceptance | 0.30 s |
| The client's probe of that relay | 0.33 s |
| The new locators reach the sender, and its video returns | 0.57 s |

**Fix.** The relay waits for no distant answer, moves enough calls in one wave, and serves its backlog in order meanwhile ([nearly-full-site.md](nearly-full-site.md)).

**Test.** `scenario.relays.distant-overload` overloads such a relay from the start, in ten seeds.
