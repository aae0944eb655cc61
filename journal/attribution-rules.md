# The detailed rules of verdicts and of the history

**Problem.** The monitoring manual had grown to 5,700 words, because each fix added its condition. An operator needs the thresholds and the limits, which stay in `docs/monitoring.md`.
The conditions are here as they stood before release 0.6.0, as a map for whoever changes `src/telemetry` or `src/monitor`. The `bug-*` entries give the case behind each.

## Who judges a hop

| Hop | Its own counters | Judged by |
|---|---|---|
| `uplink` | Gaps in the client's datagram counter | The client's relay |
| `relay` | Its drops by reason. Drops of its sockets, and of the interfaces on its routes, count as far as its sessions miss datagrams. | Itself |
| `relay_link` | Gaps in the sending relay's datagram counter | The receiving relay |
| `all_relay_links` | The round trips of one relay's links | That relay |
| `client_queue` | The video that a relay or gateway drops in its queue to one client | That node |
| `downlink` | Gaps that the client reports | The client's relay |
| A browser's `uplink` and `downlink` | Gaps in transport-wide sequence numbers | Its gateway |
| `gateway` | Video that it sheds, and drops of its sockets and interfaces | Itself |
| `gateway_link` | Those of the `uplink`, `client_queue` or `downlink` between a gateway and a relay, in the worst call's session | The relay |

| Kind | Meaning |
|---|---|
| `loss` | The hop dropped packets, whether or not they were repaired. Only this kind is blame. |
| `congestion` | A node drops video that exceeds the capacity of a relay link, which the sending relay judges, or that expires in its queue to a client. Either direction of a home link can cause the latter, so a relay adds the delay of each as evidence. A monitor leaves out a link whose relay was slow or down. |
| `slow` | On a `relay`: its input waited or its process stalled for 100 ms or more. On `all_relay_links`: the round trips of all its links rose by that much, in its host or on a path that they share. A gateway is also slow while it [limits video](../docs/gateway.md#overload). |
| `unreachable` | One direction of a link was silent for 1 s and datagrams were missing afterwards, or it is silent for longer than a queue or an idle peer explains (see below). Or a relay failed two of the monitor's polls, or was restarted. The links of a failed relay are not listed. A client that vanishes without a leave looks like a dead uplink. |

A `loss` verdict needs two lost packets in 12 s, and 0.2% of the hop's traffic or 0.5% of one stream's.
If up to five hops together lose over 1% of a path, one of them meets that threshold. It stays listed
until the ratio falls below 0.1%, about 13 s after the last drop. Its times and counts run from its
first drop to its last, to within a second; for the keepalives that a quiet member has lost, they span its whole pause. For a link it also gives the *residual* loss: the records
that repair did not bring in time.

- A datagram that a later one overtakes by 500 ms or more can count as lost although it arrives, and from 1 s it always does. For the next 30 s, the receiver
  waits a quarter longer than that delay, up to 3 s. Further late datagrams are then not lost, and real loss is listed up to 2.5 s later.
- Counters restart with each handshake.
- Each missing datagram is charged once: to the sending relay, the receiving relay or the link, in this order.
- A relay knows the session of each send that fails, or that a tail-drop queue on its route refuses (`pfifo`, `pfifo_fast`, `bfifo`,
  `fq`, `tbf`, `htb`, `prio`, `mq`, `mqprio`). It tells the peer in its feedback. Other processes' drops in such a queue do not count.
- While drops recur within 3 s in any other queue, or in one behind a bridge, bond or VLAN, a relay has the kernel confirm each send (`SO_TIMESTAMPING`),
  and only as many drops count as sends stay unconfirmed. Behind such a device it sends without batches meanwhile, which costs CPU.
- A datagram above the MTU of the relay's interface is a failed send. For 60 s after that MTU is lowered, the frames that the interface refuses are the relay's drops too.
- The kernel does not tell whose datagrams a receive buffer, the input backlog, a device, or a queue without such confirmations has dropped.
  Each such drop explains up to 64 gaps per link that open within about 1 s of it, and so does a loss of carrier for any number. Loss at other times is the link's.
  A socket's drops are not the relay's while its buffer has room and the host counts wrong checksums.
  Outbound gaps that stay within a lossy link's own rate, before or after the drops, do not blame the relay. To compare them, the verdict on
  drops that last under 2 s waits for 5 s, and so does a monitor before it lists the loss of a `gateway_link`.
- A client does not report what its own socket overflow or its own delay has discarded.
- While a relay is slow or sheds, the video that expires in its queues to clients is its own loss. For 5 s it starts no `unreachable` verdict on a home link.
- Video that a link begins to drop during a stall of either end, or in the next 12 s, is no `congestion` until those 12 s have passed. Later stalls do not prolong that.
- A client's counters are evidence for its own home link only. Drops that a client or a dead
  neighbor can provoke (`rate_limited`, `no_attachment`, `no_route`, `denied_sender`, `malformed`,
  `unsupported_version` and so on) are
  counted, but never blame the relay.
- A home link is measured from any media until 12 s after it. The drops of a blackout under 2 s count as loss. Those of a
  link that is dead for over 3.5 s count only as its outage.

A gateway follows the same rules as a relay. A relay has one `gateway_link` verdict per call, under its first member there; its home-link metrics and its own traces count that link as the members'.
A monitor merges these verdicts, and leaves them out if the gateway was slow, dropping or down;
`loss` only if it was down, stalled for 0.5 s, or dropped packets in its sockets or interfaces. Browsers
do not report their repair, so their home links have no residual loss, and a browser's `degraded` row counts what its gateway missed.

Routes leave a relay link that loses 0.5% for 8 s, or 5% for 3 s, if a clean detour exists, and the link
is marked `avoided`. That includes a link that drops only large datagrams, but not a congested one, whose loss ends when its relay sheds.
A relay keeps measuring its avoided links with 50 datagrams per second in all, half of them of full size.
Routes return 30 s after the loss has ended, and each relapse doubles that time, up to 16 min.

## The history

Run any number of monitors: they are independent. `loss list` uses the one that polls the most relays and gateways, and among equals one that runs on the command's cluster file. `call history` merges the rows of all, without the outages of nodes that answered another monitor throughout. Each
keeps 7 days or 1 GiB in `history.sqlite` and its log (`--retention-days`, `--retention-mib`). The history holds
call names, identities and client addresses. Other programs can open the file only while its monitor is stopped. A reload or a restart changes no stored row. With `relay.telemetry = false`, the three commands
say that nothing is measured.

Verdicts need no disk. While a monitor cannot write its history, `listcast status` shows it as `not-ready`, and it queues up to 100,000 events in memory
until the disk works again. It replaces a damaged file with the rows that it can still read, and keeps the original as `history.sqlite.damaged-TIME`.
`call history` exits with 3 if every monitor that answers has lost rows of the period in one of these ways, has a row whose call it could not look up in the directory, or cannot poll a relay that its neighbors hear or a gateway that may run.
It names each monitor that does not answer. If it finds no row, one such monitor, or one that has lost rows, suffices for that status.

The history lists each *gap*, in which a monitor was stopped, killed or paused. `call history` lists the gaps that all answering monitors share, and exits with 3 if the
period has a gap and no row; narrow it with `--since`. Rows of a gap still appear if a relay has kept them.

A relay's neighbors see only a silent link. A relay has failed if its process was replaced without a drain, if it reports a stall, or if the monitor
and all the neighbors that it can poll have lost it. Only then does its row list calls, and only then are other relays' failovers stored. Otherwise the monitor stores the dead links.
A drain is known from the relay's own answer, or from any neighbor.
A site that is cut off from all others looks failed until it returns; its rows then lose their calls and failovers, and its dead links are stored.
A relay that fails while the monitor is cut off from it gets a second row, marked `nested`, with the period and the calls that its neighbors saw.

A name is known if the monitor saw the call's media within its retention time, or the directory still has
its record. Any other name is an error, unless the period has a row or a gap: status 404, or 503 without a directory majority.

- A call is known on a hop from its first probe and the next poll: within 3.5 s. A muted call is on no hop.
- A row lists at most 8,192 calls.
- A crash while the monitor is down or paused is found afterwards, but lists only the calls with a `failover`. A relay's verdicts end with its process, so
  a row is lost if no monitor runs between the fault and that relay's next restart.
- A relay that is cut off from its neighbors and clients, but not from the monitor, shows as its dead links. One that only its clients cannot reach shows as their dead home links, and as a `failover` if it still misses a sender 2 s after that sender has moved.
- A directory node remembers the identities and call names of its last 16,384 former members until it restarts. A member that no monitor has looked up by then keeps its number, and so does a call whose record is gone.

## Reports and traces

No report causes a verdict. A `degraded` row names the worst hop of the flow's path if the path's counters show half of the receiver's ratio. Otherwise it names
a concurrent verdict's hop, if one alone explains the loss, or else `unknown`.

In a trace, a link's loss counts the datagrams of all its streams, before repair. The residual loss of a home link counts all its records. That of a relay link counts the
stream's packets, with those that were shed for it, and without those that were resent on another path. A relay counts the stream's packets. The delay is
half the hop's round-trip time. A silent link shows `no answer` in place of counts.

A trace asks the relays in the call's roster first. If a receiver has no current flow there, it may have moved, so `listcast trace` asks all other relays, and a monitor those that carry the call.
