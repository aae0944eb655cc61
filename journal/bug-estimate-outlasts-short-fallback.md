# After a relay's short stall, some senders' video stayed incomplete for 4 s

**Found by** `listcast-bench trial --calls 50 --stall-ms 300 --duration 5`: the last second still lacked 0.8 to 2.9% of the packets (three runs on a busy machine).

**Wrong guess.** The relay's backlog had set a rate limit on some uplinks or downlinks. A trace of every client showed no such limit.

**Cause.** With one relay, 300 ms of silence start a fallback. Its first direct copies and probes run at 1 to 1.5 Mbit/s. If their receivers are 30 ms late for 33 ms, as a
thread that handles 60 fallbacks is, `CapacityBound` takes that for a saturation, and the rate that was sent becomes its estimate. The congestion controller needs 100 ms of its own
queue, and set no limit. When the relay was back, `DirectLimit` stayed for one or two windows, capped by that estimate at 1.48 Mbit/s, below the 1.72 of the one relayed copy. No search runs
without copies, so nothing could refute it. The backlog grew to 600 ms, and frames were dropped. Four of 245 senders were affected in a traced run.

**Fix.** Once the copies have ended, an estimate holds back relayed video only if the controller has a limit too, or drops have shown a policer. That is what the same sender does without a fallback.

| Option | Why not |
|---|---|
| Ignore an estimate below the proven bound | One of three traced estimates was above the bound, and still below the video's rate. |
| Count a saturation only while its delay grows | The delay of a receiver that falls behind grows too. |
| Give the benchmark's clients their read delay, as the SDK has | It hides the fault, which a stall of a receiver's Wi-Fi also causes. |

**Tests.** `LateReceiversOfAShortFallbackCostNoRelayedVideo` failed 10 of 12 seeds, and passes 40 of 40. The other fallback and mixed-call tests have the same results as before on ten seeds. Three
runs of the benchmark delivered every packet from 0.5 s after the stall's start. The first 0.5 s still lose a third, because a fallback withholds most video.
