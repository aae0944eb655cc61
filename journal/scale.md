# Running 600 relays and 200,000 clients

Current figures are in [docs/scale.md](../docs/scale.md). The figures of SDK clients on separate machines, from releases 0.2.0 to 0.4.0, are in that page as of release 0.5.0. This is what broke on the way. Everything is
measured on virtual machines, one run each. Every failure had the same form: lateness causes control
traffic, and control traffic causes lateness.

## 1. 5,000 idle members could not join

100 relays and 20,000 members without media filled 8 cores and never recovered. 100 relays alone used 0.86.

| Finding | Evidence | Change |
|---|---|---|
| An isolated relay sent its status to every attachment four times a second | Relays had 50% of the profile, sending; clients were in `handle_status` | Only active attachments get it |
| Each link change went to 80 neighbors, up to 50 times a second | Read from the code | A token bucket |
| A control record or a probe made a session active: 1.5 s of feedback at 22 Hz each way, and an MTU search | One member's trace: 122 feedback frames on each of three attachments after joining | Control is not media, and a probe repeats only until answered |
| Control went to all three locators after 300 ms, less than a long round trip | The same trace | Timed by the peer's round trip |
| The load generator starved its timers | [lab-emulation.md](lab-emulation.md) | Fixed in the lab |

The run still collapsed after the first four changes, so their separate gains are unknown. After all five, a join
costs about 110 datagrams, where the trace had suggested over 1,000, and 5,000 members joined in 8.4 s.

## 2. One machine is too small

A keepalive wakes a sleeping relay, and a wakeup costs tens of microseconds in these machines. A quarter of the
target (160 relays, 50,000 clients, 375 joins per second) overloaded 8 cores before the site was killed. Letting
idle relays read on a 20 ms tick would save most wakeups, but only helps a test, since real relays are not idle. It
was not built at first, and the full size moved to 100 machines. [one-machine.md](one-machine.md) has how it came to fit.

## 3. Site loss

| Run | Result |
|---|---|
| One generator thread per 7,900 clients | Generators collapsed 5 s after the kill; directory traffic rose from 60,000 to 500,000 datagrams per second |
| Three threads | Every check passed until the site came back |

Members without media notice a dead relay at their next keepalive, so their reaction is spread over 10 s.

## 4. Site return, first attempts

| Version | Directory datagrams/s 15 s after the return | Delivery in unaffected canary flows | Worst gap |
|---|---|---|---|
| Failed relays retried every 2 s | 394,000 | (two machines missed the collection) | |
| Calls without tracks retry every 10 s and open no direct sessions in advance | 247,000 | 82.5% | 16 s |
| Their probes also use idle timeouts | 56,000 | 97.4% | 10 s |

The first change was expected to spread the return over 10 s like the loss. It did not: a generator thread went
from 4,500 to 30,000 datagrams per second within one second. The likely cause was the probe's 50 ms margin: once
the generator is that late, a probe of a healthy primary fails, and the member probes every relay and publishes new
locators. The second change removed the clients' collapse, which supports that.

What remains is between relays. One machine's proxy went from 5,000 to 30,000 datagrams per second in 6 s:
feedback frames, advertisements, and forwarded control records. Real loss followed, and with it verdicts on
thousands of links. Not tried: limiting the probes that one advertisement can cause, and advertising changes of
idle links on a slow timer only.

Both changes affect only calls without tracks. In production each client has its own processor, so the relays'
share is the part that matters.

## 5. Directory overload persists

At 10,000 changes per second, median join time rose from 0.5 to 5 s within 6 s. The load ended at 20 s and the
directory still got 700,000 datagrams per second 20 s later, with its nodes under half a core on average and the
proxies beside them 10 ms late. An earlier run with 26 of the 30 participant machines recovered within 3 s.

A client without a majority retries every 750 ms so that it meets the 2 s bound after a partition. It cannot tell
overload from a partition. Polling one replica per interval would cut the rate fivefold but break that bound, so
nothing was changed.

## 6. Wrong guesses about the network

Two throughput runs each had a 1.5 s video gap at second 7 of a minute, which looked like a periodic job. A run timed
to avoid that second had its gap at 11 s. They were random 250 ms stalls, which the SDK's rate control read as
congestion; [rate-control.md](rate-control.md) has that controller.

## 7. Site return, solved

[relay-control-traffic.md](relay-control-traffic.md) has the redesign. With it the return settled on 100 machines, but
flows lost about 1% during ten seconds, and delivery over the run was 99.88%. The guess was flapping links. The histories showed
otherwise: every client examined had gone back to the restarted site after 2 to 4 s, while its three machines were
saturated by 110,000 handshakes of idle clients.

13 machines with the same load per relay reproduced it (99.53%). After an outage of over 10 s, clients with media now
return after 5 to 10 s instead of 1 to 2 s. Delivery was then 100%, on 13 machines and in two runs on 100. Slowing the
relays' handshakes instead was not built: it would also slow the clients with media after a quick restart.

Sections 2 and 5 were overturned too: [one-machine.md](one-machine.md), [directory-load.md](directory-load.md).

## 8. What bounds the load balance

The 1.55 of the first runs counted primaries in a site with 70 clients per relay, and was 1.67 before the loss. It is the
variance of hashing a few calls of uneven size, not an effect of failover. An idle client costs each of its three relays
the same, so the runs now count attachments: at most 1.36 in the outage and 1.46 before it. **Placement did not change.** With full
media the model gives 1.70 for one such site, where the busiest relay needs 0.4 cores. With relays in proportion to participants it
gives 1.06 to 1.48.

Moving calls off a busy relay was designed and not built. Siblings' loads would be up to 5 s old, so after a site loss
every relay would believe itself above the mean. A call of twelve is also a third of such a relay's load, so it
could move on from relay to relay.

## 9. What bounds validity and throughput on separate machines

- **Lateness follows steal time.** In one 10-machine run, machines that lost under 0.12 cores were 0.4 to 1.1 ms late at p99, and those
  that lost 0.2 to 0.7 were 1.5 to 4.5 ms late. One late machine in a hundred makes a run invalid.
- **Idle-priority spinners**, meant to keep the virtual CPUs scheduled, made it worse: the median generator was 13 to 14 ms late in three
  runs, against 0.9 to 4.0 ms in four simultaneous runs without them.
- **Eight cores per participant machine** went with a fall of the median generator's lateness from 3.6 to 1.7 ms. The lab changed as well.
- **The tunnels drop.** During a run at the higher load, plain UDP echoes between the same machines took up to 180 ms and lost up to
  9 of 1,000, only between pairs that carried media. The SDK takes that for congestion, which it is.
