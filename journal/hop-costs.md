# What a call that spans gateways costs

All figures are measured unless marked otherwise, on six CPUs of a busy EPYC (family 26). Single changes were measured in [alternating slices](frame-hold.md).

## Where the time goes

Release 0.6.0, in percent of the media threads' time, from `perf` with callers.

| Work | One browser per call, calls of six, 16 per gateway | `reference-webrtc.json` with 24 calls |
|---|---|---|
| Sends to browsers, with SRTP | 30 | 40 |
| Reading and handling browsers' packets, with local delivery | 14 | 27 |
| Sends to the relay | 12 | 4 |
| epoll and reads of the calls' sockets | 10 | 2 |
| Handling relayed packets, with their decryption | 14 | 3 |
| Sessions' timers | 9 | 13 |
| The prefetch | 5 | 4 |
| Sleeping, and the rest | 6 | 7 |

In the second workload the relays were 11% of the servers' time, and the threads that carry no media about 5%.

| Counted per second | |
|---|---|
| A lone browser in a call of six | 214 turns, 195 sends to the relay, 174 batches from it, and 270 sends to the browser |
| A relay with spanning calls at the reference workload's density | 1,600 rounds, 1,850 batches in and 1,800 out. In a trace, 14% of its wakeups were timers, and 1.3% of its batches had under 110 bytes. |
| A browser's WebSockets | About 4 writes, half of them heartbeats |

**Wrong guess:** that feedback and keepalives of their own were a large part. They already share datagrams with media, so there was nothing to remove.

## Each change by itself

| Change | CPU time | Kept |
|---|---|---|
| [Holding a frame at its sender](frame-hold.md) | Gateways: 0.93 to 1.02, by traffic | Yes |
| A call's prefetch has its link's state and keys, once instead of per member, and no rate controller | 0.982 | Yes |
| It omits the direction that a turn does not use | 0.988, 0.996 and 0.986 | Yes |
| These two together, as a prototype | 0.955 | |
| No prefetch for a lone browser's turn | 1.008 | No |
| A second timer per session, which sends media without polling the client | 0.995 and 0.987 | No: each handler of the connection would have to wake the first one |
| A light relay reads only the socket that woke it | Relays: 0.986 and 0.979 | No: 0.3% of the servers' time |
| It also waits with epoll instead of `ppoll` | 0.961 | No: a busy relay needs `ppoll` |
| A light relay has rounds of 0.5, 1 or 2 ms | 1.15, 0.86, 0.74 | No: a multi-member gateway has spent the hold, and 1 ms at each relay would save about 2% of the servers' time |
| One socket per thread for all calls | About 6% of a busy gateway with lone browsers, and 1.5% in the reference workload (estimated from the profiles) | Not built. A call's direct sessions, directory pushes and drop counts depend on its own port. |

## Against release 0.6.0

Both versions ran at once on the same CPUs. This version includes the longer rounds of light threads and shared ticks. With 4 to 24 browsers per gateway, the rounds' own cost is a larger share than at capacity.

| One browser per call | Gateways' CPU time | Relay's | p99, ms: 0.6.0 / this version |
|---|---|---|---|
| Calls of six | 0.973, 0.982, 0.955, 0.975 | 1.08, 0.98, 1.13, 1.13 | 8.4 / 8.3, 21.9 / 17.8, 8.9 / 8.7, 8.2 / 8.6 |
| Calls of three | 0.930, 0.926, 0.936 | 0.94, 0.95, 0.97 | 14.8 / 16.6, 14.5 / 15.2, 14.3 / 15.7 |
| Calls of 12 | 0.960, 0.970, 0.971 | 0.99, 1.33, 0.98 | 20.3 / 21.6, 17.6 / 18.0, 17.6 / 19.3 |
| Calls of six, packets 2.5 ms apart | 0.984, 0.991, 0.976 | 1.11, 1.10, 0.83 | 10.8 / 9.6, 12.0 / 13.3, 8.8 / 8.1 |

In calls of three and 12, p99 is about 1 ms higher. Presumably the relay had long rounds on its shared CPU, and the frame's hold adds to those. A packet's median delay was mostly 0.5 to 1 ms higher,
and the memory per browser up to 2.5%, which was not traced. Sixteen spanning calls of the reference traffic had 1.03, 1.06 and 1.05 times the participants per server core.

`reference-webrtc.json` with 20 calls on six gateways and `reference.json` with 36 calls, both with their faults, were valid and passed every check, in one run each.

## The relay has not become slower

Unpaired runs of `reference.json` had suggested that the fixes for overload cost 5%. Ten pairs at once, with 36 calls on three relays, gave a median of 0.995 times the participants per core (0.939 to 1.011),
and the same datagrams. A profile of four pairs had 23,983 samples in the relay's own code for 0.6.0 and 23,958 for this version, and 108,036 against 107,028 in all. One relay with 70 participants, four pairs: 1.01.

## What stands in the way of 85 browsers per core

It needs 30% less CPU time than 60 do, and these changes give 3 to 7% in calls of six and three. No capacity was measured: a trial with 60 per gateway needs 12 quiet CPUs, and all six
attempts were invalid, because the generator was at least 12 ms late.

- **A batch per hold.** Five senders make a batch due every 5 to 6 ms. Each costs a read, a prefetch and 1.4 sends to the browser, about 45% of the profile together, and only a longer hold makes them rarer.
- **The holds add up.** What the sender's gateway saves with a longer one, the receiver's spends.
- **The rest is flat.** No function of `client` or `link` has 1%.
