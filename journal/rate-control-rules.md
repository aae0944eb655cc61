# The rules of rate control and the fallback

The manual states what an application sees. These are the conditions behind it, as of release 0.6.0, with their reasons. The code is authoritative.

## Estimation

Each direction has one controller (`src/congestion`), which reads the send and arrival time of every datagram.
Both run in the client. All paths share it, so a fallback has one estimate. A link is neither paced nor
budgeted until it shows a limit, or until a receiver needs a [direct copy](#without-relays).

| Observation | Effect |
|---|---|
| Datagrams queue for 30 ms and leave back to back | The capacity is their delivery rate. |
| Any queue on a limited link | NADA (RFC 8698) moves the rate below the capacity, which drains the queue and shares the link with other calls. |
| Another flow's queue overflows, or stays for 2 s although the rate has fallen | The rate ignores delay and follows loss like a TCP flow, until that queue is gone. |
| Loss that grows with the rate, as from a policer | The capacity is the delivered rate. If the loss stays at that rate, the old rate returns. A flow under 500 kbps with few losses has to show this twice. |
| A keyframe overflows a shallow queue | The link is limited to what it has carried, and a search follows. |
| An isolated frame, such as a slide, overflows a queue or a bucket | The link is limited so that such a frame takes 400 ms to send or 150 ms to receive. Each further overflow halves the limit. |
| Loss of over 25% that a lower rate did not reduce has ended | A search starts at once, at the rate that the link carried before. |
| Random loss | None, except that its repairs are subtracted from the budget. |
| Jitter, a stall, an outage, a new address, a relay that is behind | No capacity is read from it. |

A limited link is searched for more capacity every 2 to 5 s while its video needs more, up to twice the demand. Audio alone causes no search. A search sends
ever faster probes of about 100 ms, filled with padding, until one is queued or policed. Only those datagrams
give the result, so a token bucket cannot inflate it. A probe delays audio by 20 to 80 ms. The limit ends at 15 Mbps
and three times the load, or after 30 s in which nothing needed it.

## Uplink

The link layer's pacer keeps everything, repairs included, at 95% of the rate by delaying video. A frame that would wait
behind 600 ms of video is dropped with all frames up to the next keyframe, and the SDK requests one. Video that
is still queued then is discarded too, unless it may hold the previous keyframe. The target bit rate is lower while a queue or
a backlog drains. 90% of the capacity is allocated, in this order:

1. Audio to everyone.
2. One copy of each video source for the relay: the best layer that fits, and at least the lowest.
3. Lower layers, for receivers that decline that one.
4. Video forwarded for members without a relay.
5. Direct copies: the lowest layer to as many receivers as fit, then higher layers.

So one member's bad link takes no video away from the others. While video also goes to a relay, the queue or loss that only a direct path has does not count as the uplink's.
A receiver whose direct session has been down for a second comes last.
A source that has sent nothing for 2 s gives up its share, and keeps its receivers and their layers.
A receiver that lacks its last frame requests a keyframe three times, and then every 4 s, or less often if the keyframes are slow to arrive.

## Downlink

Senders announce each track's measured rate, which for a static video without layers is that of its slides, without requested keyframes. A limited receiver fits all audio, and then video by priority,
into 90% of its estimate: first the lowest layer from as many senders as possible, then higher layers. It
declines the rest in-band, and its relay paces what remains with audio first. Each layer has its own receiver
list. A receiver keeps its old layer until the new one starts with a keyframe. The video of a sender that has been silent for 2 s takes no share.

Video waits at the relay for 400 ms, or for twice as long as the tracks' largest waiting frames need, up to 3 s. A longer backlog is dropped.
A frame that takes over 800 ms to arrive starts a search.

A receiver also tells each sender without layers its equal share of the downlink, and that sender's target bit rate
falls to the smallest share. A source that has been seen to follow its target counts as that share, so it is not declined when the share falls.
Any other has 2 s to follow, if it exceeds the share by less than 30%.
One receiver cannot push it below 512 kbps if another could take more. A downlink gets
fewer videos of that rate rather than more of a lower one.

## Without relays

A client whose three relays have all timed out sends one copy per receiver, within its uplink allocation. Each
sender prefers different receivers, so scarce video spreads evenly. The client retries the relays every
500 ms and returns when one answers. Ordering, gap reports, joins, leaves and roster gossip work unchanged.

Direct copies stay, over any 2 s, within a **lower bound** of the uplink's rate: the least rate at which a token bucket of 64 KiB could
have passed what was delivered, or the rate that was delivered while datagrams were queued or policed. A search with padding raises the
bound. It starts at once, takes about a second, during which direct video waits, and delays audio by up to 100 ms. A client that sends direct copies, with or
without a relay of its own, also sends at most `max_direct_bit_rate` (4.7 Mbps), because a policer gives no signal until it is exceeded. Only the
video for its relay may go beyond that, and it leaves the copies their room as far as a keyframe has passed that no policer of that rate would pass, unless a direct path has had loss in the last 30 s. After a policer's drops the bound allows for a bucket of one second, until the link carries more than that policer
could, or runs for 2 s without a drop or a limit.

After the capacity has fallen below a rate that the link has provably carried, the search goes on to twice that rate, and then restores the earlier limit. Searches repeat every 4 to 30 s.
A link that falls again within 2 s, to a rate above 4 Mbps, counts as a policer with a bucket of 1 s.
While a probe waits for room, the target bit rate is a quarter of the bound, and a source that overloads the link stays dropped.
A rejoin keeps the bytes of the last 2 s, and a bound below the maximum if the link was saturated in the last 30 s.

A queue or heavy loss on one path is its receiver's if another path carries more without it. That path then gets no padding and only the video that fits its own
rate, and its feedback does not count for the uplink. The sender tries more after 5 s, and then every 10 s. If no other path has enough load to
compare, the uplink's rate falls, and a search on the other paths follows. For 30 s such a receiver is the last choice for copies and for forwarding.

A receiver without a relay cannot probe its downlink, and may take a sender's uplink for it. While its limit admits no video, declines some and is half unused, or declines none and is half used, it doubles the limit: after 5 s, and
then at growing intervals.

### Mixed calls

Members that still have a relay use it for each other, and send a direct copy to a member without one. They
also offer that member their spare uplink. If its own uplink cannot carry every copy, it sends its video once
to a member whose offer suffices, which forwards it through the overlay. Audio always goes directly.

Direct copies yield to the relayed video. A backlog drops their frames first, and a keyframe is requested for them only when the limit has room for both its copies, and for a periodic one that is due within 2 s.
While the uplink is below a rate that it has provably carried, and for 30 s after that, a request for any receiver waits, for about 4 s at most, until the maximum has room for the keyframe.
Once the bound needs no search, relayed video waits for neither the bound nor the maximum, and the copies get the remainder. Until then the target bit rate fits the
uplink's estimated rate.

### A split overlay

When a member's media stops for a second, each receiver sends it a control message. If a message gets no answer through a relay for 1.5 s, as when the
overlay has split into two parts, the pair opens a direct session and uses it like a mixed call, until a record arrives through a relay again.
Audio resumes after about 4 s. Until then, and without a direct path, the tracks are reported as withheld with `kUnreachable`.

### A new address

After a NAT rebinding or a change of network, the relay validates the new address on the client's next
datagram. The client then refreshes its standbys, its pinholes and the directory, without a rejoin. An idle
member sends that datagram as rarely as P2 allows at its measured round trips: every 1.1 to 1.8 s. Without a relay, the directory validates the address
and publishes it in the roster. The client also asks for that when a peer has been unreachable for 2 s. In a cluster with both IP versions, it does so only if a joiner has the other version, or if it reaches no peer and none of release 0.4.0 needs its version. A peer whose NAT does not filter sees the new
address by itself, and tells the others.
