# WebRTC participants in the lab

Nearly all real participants join through a gateway, and release 0.5.0's lab had none. Its overload bugs were found
with throwaway scripts, without link delay and without the checker.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The participant | The benchmark's connection, with a port of `web/client`'s session, in `lab/browser`. It reads no clock and opens no socket, so a simulator can run it. | Real browsers: 400 of them do not fit a machine. Running the TypeScript in Node: its WebRTC stack would be a third implementation, in another process. The cost is that the rules exist twice. |
| Its receiver | A jitter buffer of its own | The gateway's `ReceiveStream`, which the benchmark used: it renumbers packets, so it would hide the gaps that the lab must judge, and a bug in it would cancel out. |
| A packet's identity | A label of 14 bytes in the encoded data, which also keys the pseudorandom rest | RTP numbers: each gateway rewrites them. |
| A gateway's links | A cluster file per gateway with alias addresses, and a NAT in the proxy | Its client sockets bind the wildcard address, so on loopback all gateways look alike. A preloaded `bind` would tell them apart, but still needs local aliases on several machines. Network namespaces need privileges. **If nodes come to follow one signed configuration, this needs another way.** |
| Signaling | A real WebSocket, with its events delayed in the participant's thread | A TCP proxy would add a thread and nothing that the format asks for. The gateway therefore measures a TCP round trip of 0, and asks a browser that is over 100 ms away for one `confirm_join` that a real one would not get. |
| The call's instance | `joined` now has `call_id` and `roster_version` | Inferring instances from the rosters is ambiguous when a whole call rejoins. Opening the sealed record would couple the lab to its format. |
| A browser's relay | The candidates by placement: the next one only once all before it have had a fault | It is not visible from outside. All relays of the site would make `exclude_faulted_flows` exclude the whole site. The relays' own API is no ground truth. A move for load alone is missed. |
| Load steps of the benchmark | The last call's surplus members only receive | A smaller last call has a smaller fan-out, so its members are not equal steps. Whole calls of six are steps of 20% at 30 participants. |

## Wrong guesses

- **All connections used the SSRCs 10 and 20**, as in the benchmark. After a move, a receiver's gateway took the new
  sequence numbers for old ones: audio stopped for 5.0 s, and 13 downlinks were blamed. It looked like a product bug. Browsers
  draw SSRCs at random; with that, the same run had a worst gap of 0.94 s and no blame.
- **A browser's packet was planned at 1.3 times an SDK client's** for the generator. It costs about 9 µs, or 2.5 times, with a flat
  profile. One thread with 300 audio-only browsers was 63% busy.

## What the first runs found

A track that resumed after a skipped range continued with a delta frame, and the gateway closed the gap in the sequence
numbers. A browser then decoded against the wrong references and asked for nothing. `unreported_gap_count` was 366 for video and 305 for
audio after SDK senders were cut off for 2 s, and is 0 since the gateway waits for a keyframe and shows skipped audio as loss.
