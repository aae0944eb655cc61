# One transport per call and gateway, and a lighter link

**Problem.** Each browser had a whole SDK client: a socket, three relay sessions, two congestion controllers and a log of every datagram. A relay sent a packet once per browser, also to
six browsers of one gateway, and held it for up to 7 ms before the gateway held it again.

## What is shared

`CallTransport` has the endpoint, the attachments and rate control. `MediaSession` keeps the rest. `docs/protocol.md` has the wire format.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is sharing agreed? | A handshake parameter | A flag in the status record: for one round trip the gateway would not know the record format, and the handshake would take the member from its new gateway. |
| How are members added? | One latest-value list with every ticket | Attach and detach records: records are unordered, so they need their own sequence numbers and acknowledgements. |
| Is the gateway credential required? | No. The tickets are the proof. | A wrong gateway key would stop media, and not only the naming of verdicts. |
| A relay of release 0.5.0 | One session per member beside the transport's, which is the first member's | One transport per member: the choice is made before any relay has answered, and a later failover to an old relay would have to split a running transport. |
| A member on two gateways | The higher epoch stays, and the status tells the other gateway | "The latest claim wins", as before: every change of the old gateway's list would take the member back. |
| Direct sessions and the directory | On the call's socket | A socket per member: relays and the directory would report different addresses for one member. |
| Telemetry | One meter, which all members' hops refer to | Sampling each member's hop: queue drops and link totals would count once per member. |
| A limited downlink | Equal shares | The whole rate for each member fits only if all select the same layers. The shares waste up to all but one of them: 3 members used 1.05 of 3 Mbit/s (simulated). Separate sessions shared the link in the same way. |

Transports are kept per call id, not per name. A browser can resume an ended call while its successor runs on the same gateway.

**A bug of the first version.** Two members that resumed in one round each queued a list. The second replaced the first in the queue, and so followed the first member's records, which the relay dropped
(6 records in `RelayKnowsEachMemberBeforeItsFirstRecord`). The queue's priority records now leave before a list is replaced.

## The lighter link

A shared session has no datagram log, arrival times or controller updates. Feedback, repair and liveness are unchanged: feedback already shares the datagrams of audio, and is 0.5% of a gateway's
profile, so fewer acknowledgements would only slow down failover.

A throttled link needs a rate, for the encoders and for the choice of layers. The relay links' `CapacityEstimator` forgets its limit after 1.5 s, which suits a queue that sheds by rank, but would switch layers
again and again. So the home link's controllers stay, and start when two feedback frames in a row show a queue of 30 ms, or loss exceeds 2%. Simulated with 4.5 Mbit/s on a link that falls to 3 Mbit/s,
behind a queue or a policer, 12 seeds: from 5 s later over 99.5% of audio and over 90% of video arrive, and the rate returns within 20 s of the link. Without samples the bound of the uplink is 0, which would
throttle all relayed video when one peer needs direct copies. A clean shared link is therefore assumed to carry the maximum for direct copies.

A gateway flushed its uplink at the end of each frame, only so that the frame did not count as a backlog. It now sends once per round, and an unlimited link with an open window has no backlog.

## Measured

On a shared Xeon virtual machine under other load, so compare only within a table. `listcast-bench trial --forwarder gateway-per-member --participants 48 --max-hold-time-ms 0`,
with the six gateways on two cores; three alternated runs. With 8 browsers per gateway, fixed costs per round weigh much more than at capacity.

| One browser per call and gateway | Gateways' µs per delivered packet |
|---|---|
| Commit `edefee46` | 22.5, 21.8, 21.8 |
| All changes to the gateway up to `7fc4ecfc`, with the relay of `edefee46`, which makes the gateway measure each packet | 16.8, 15.8, 15.0 |
| The same with the lighter link | **14.8, 14.5, 14.9** |

Sharing, with 5 calls of six in two sites on `listcast-lab`, against the relay of `edefee46`, which gets a session per member: 62.3, 55.0 and 62.5 participants per server core against 56.4, 53.8 and 61.8. Three of
the six runs were invalid, because the emulator was late. The relays' own cost did not fall at this load: they send less, but hold nothing. In simulation, four members receive a video for under 1.2 times its bytes.

Afterwards the link and the client are about 16% of a gateway's profile, and the estimators 0.6%. The kernel has 39%, of which sends are 25 and receives 7. The rest is flat.

## Tried: polling the call's socket

With one browser per call and gateway, the hold at the sender's input batches each sender alone. Reading the call's socket only every 4 ms batches all senders, and takes it out of `epoll`.
`experiments/polled_cluster_port` has the patch for `7fc4ecfc`; `HOLD` and `POLL` in the environment set the two durations in ms. One gateway with 8 browsers on its own core, 2 s, two runs:

| Input hold, polling | CPU ms | `recvmmsg` | `sendmsg` | p50 ms | Relay cores |
|---|---|---|---|---|---|
| **4 ms, none** | 354, 340 | 7,200 | 9,000 | 4.0, 4.2 | 0.18 |
| 4 ms, 4 ms | 320, 321 | 5,400 | 8,500 | 4.8, 4.9 | 0.19, 0.20 |
| None, 4 ms | 364, 337 | 5,500 | 10,200 | 3.2, 3.2 | 0.23, 0.27 |

I expected it to halve the sends. It saves 6%, because a pass still needs several sends for packets of different sizes. Two holds save 7% of the CPU time, but can take 8 of the 10 ms that limit the
capacity. So the hold stays in one place.

**A wrong measurement.** The first comparison showed no difference at all. A relay on a busy host reads only every 7 ms, which had already batched everything.

**Not tried.** One socket per thread for all calls would save a part of the receives. It needs a map from session ids to calls, also for the directory's sessions.
