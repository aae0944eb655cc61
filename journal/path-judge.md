# Telling a failed relay from congestion and stalls

## Problem

In 0.3.0 each session timed out by itself. A queue on the home link, or a stall of the client's host, therefore failed all relays at once,
and the duplicates and replays that followed refilled the queue.

## Decision

`classify_path` calls a relay failed only if it stays silent while another path answers a datagram that was sent later. An answer to an
earlier datagram shows a queue, and extends the timeout. Without any answer the client gives up after 1 s. Every timeout also grows by the time for
which the process has been reading late.

| Question | Chosen | Why |
|---|---|---|
| Duplicate audio on suspicion? | Only if the standby or the primary is over 50 ms away | A near standby answers within the time that the duplicates would save. |
| Should a relay duplicate to a suspect client's backup? | No, only when the attachment is down | The backup shares the home link. Without them, the byte ratio of `link-stall` is within its limit. |
| Timeouts | From the longest recent pause, up to 200 and 300 ms | A false alarm raises them, so a jittery link stops causing alarms. |
| Idle standbys | Checked every 10 s | An idle client sends 157 datagrams in 100 s, instead of about 240. Below 100 is impossible with the 1.1 s keepalive that P2 needs. |
| Retries of a silent member without any relay | Every 1.5 s, which is 334 datagrams per minute | With 10 s for the standbys it is 188, still above the 130 of 0.2.0, and a returning standby is noticed up to 10 s late. |
| Replace `Liveness` and `SlowRelayDetector` by the judge, as designed? | No | Relay links and the directory use the first. The second already compares with the backup. |

## Failures

The first run of 100,000 seeds had 7 gaps above 1 s. Two causes were fixed, and the second run had 3.

- A primary that reported isolation had already started a replay period, so its later failure probed no standby and took the full timeout (seed 17814).
- The judge waited for the whole difference of the round trips, 340 ms, although a near standby had answered (seeds 39957 and 54272). It now
  waits 100 ms at most. Probing again at every new suspicion, which was tried first, raised the datagrams of a site loss from under 2 to 2.3 times.
- Left: a member that unmutes 1.2 s after its relay died, with a 400 ms round trip to the next (59538); two members on different relays just after
  a one-way partition heals (93045); and 62950, which is not traced.

## Cost

[failover-gaps.md](failover-gaps.md) has the causes of these gaps, and changes the first decision above.

- `failure-series` with 8 calls per group passes 1 of 5 seeds, against 4. Three fail at the same late partition, with audio gaps of 431 to 458 ms, which
  that fault alone does not reproduce. The budget was suspected, because it cuts some relay links' replays, but the gaps are the same without it. The
  clients move within 40 ms of their suspicion, so the cause is probably between the relays.
- The worst gap of a site loss on 163 machines is 805 ms in each of three runs (measured). That is the receiver's longest wait for a repair, so some
  packet is neither replayed nor reported lost.
- On the reference workload the gap at the relay failure is 378 to 405 ms, against 239 to 271 ms for 0.2.0 and 373 to 775 ms for 0.3.0 (measured, three
  alternated runs on 32 vCPUs). With 70 calls on 8 vCPUs it is 198 to 278 ms, against 237 to 267 ms; three of those four pairs were invalid by lateness.
