# An overloaded gateway

[gateway-admission.md](gateway-admission.md) replaces this controller.

Past its capacity a gateway read its sockets ever later. Audio was seconds late, the kernel dropped packets uncounted, and `status` said `ready`.

## Options

| Option | Why not alone |
|---|---|
| Drop late video before SRTP | It saves only the sending. The packet is still received, decrypted and ordered. |
| Refuse browsers by load | Running calls also grow. |
| Limit each browser's bit rate through the client core | Senders stop the video, which saves all of its cost, but only after a round trip and the backlog. |

The gateway does the first and the last. The signal is the mean read delay: batching keeps the thread 80% busy at half of its capacity, so CPU time alone is none. A delay
without a busy thread, or in a single interval, is the host's stall and limits nothing.

## What failed

- One limit for all made every browser lose a video at once. With one video each, a fluid model kept 68% utilization with limits spread from 1 to 2, and over 70% from 1 to 3.
- Fixed steps of 0.8 took 10 s to reach the floor, with audio 2.6 s late. A step is now the square root of 60 ms over the delay.
- Those steps then cut to the floor while the backlog drained, because the effect of a cut waits behind the backlog. The next cut now waits that long.

## Results

Measured with the viewers of `bench/gateway/measure_cpu.py` (11 videos and 5 audio tracks each) and a send time in each packet. Both builds ran at once, on a host whose
load gave each 45 to 95% of a core. All traffic starts at once. The figures are for seconds 5 to 19, at a sample of 3 or 4 viewers.
"Missing" is the shortfall of arrivals in that time, which a draining backlog can hide.

| Viewers | Audio delay at p99, 0.3.0 | Now | Audio missing, 0.3.0 | Now | Packets sent in all 20 s, 0.3.0 | Now |
|---|---|---|---|---|---|---|
| 66 | 4.1 s | 152 ms | 0.5% | 0.0% | 54% | 49% |
| 88 | 5.7 s | 31 ms | 35% | 0.0% | 45% | 15% |
| 88 | 2.7 s | 42 ms | 0% | 0.1% | 65% | 46% |

Left:

- A step from idle to two or three times the capacity delays audio by 0.4 to 1.5 s during its first 2 to 5 s, because audio and video share each browser's socket.
- A deep cut is undone slowly: the second row was still rising after 15 s.
- With 132 viewers, audio alone (33,000 packets per second at about 20 us) nearly saturated the thread.

One session for all of a gateway's browsers, with the relay's scheduler, would remove the first and the last.

## A test that assumed drops

`test_overloaded_gateway_serves_audio_and_reports_it` failed in 4 of 20 runs on a busy machine, because no video was counted as dropped. Our first guess, that
the next increase of the limit would cause drops, was wrong: 3 of 18 runs had none in 30 s. Traces of the counters show the limit stopping the video at once, with
no drop, which is correct. The test now repeats the overload until one has drops, and checks the audio and the recovery in each.

To remove that repetition, we charged the cost to reads instead of sends, and began at eight times the capacity. Its first run still had no drop, so it was not
kept. `EveryVideoPacketThatAnOverloadDiscardsIsCounted` compares the counter with the packets that a browser misses, which the repetition alone would not notice.
