# One overload controller, and limits on one member

## Problem

The shedder of [overload.md](overload.md) chose tracks by hash, so a member that sent ten times as much was no more likely to
be shed. It never shed audio, so 72 senders of 20 Mbit/s "audio" cut an unrelated call to 72% of its audio. Around it stood
five side rules. One told all clients to leave, and they left, returned and left again every 15 s. A kicked member kept
filling the others' downlinks, because only their SDKs dropped its packets.

## Decision

- **The weight travels in the packet**, as the rate label does in core-stateless fair queueing. A table of senders would be
  forwarding state per stream at transit relays. Weights are powers of two with hysteresis, and a hash breaks ties, so a steady
  sender keeps its rank.
- **The cutoff is computed, not integrated.** A period's histogram of work per rank says what each cutoff would cost, and a
  saturated period measures the capacity. In the queue model of the unit test, no track changes state in 30 s at 1.2, 2 or 5 times
  the capacity.
- **Clients leave only by an accepted offer** ([call-placement.md](call-placement.md)), or by their own measurements.
- **Receivers deny senders at their relays.** A kicked client sent 22 Mbit/s for a minute, and a member's downlink stayed at
  1.7 Mbit/s (measured).
- **An attachment ends with its ticket only if the relay has seen a fresh ticket.** Closing it unconditionally would end all
  calls 22 hours into a directory outage. An outage of one shard for that long still closes that shard's attachments.

## What failed

Measured with `listcast-bench trial --duration 5 --calls 170 --surge-calls 100`: 845 participants on one core, beside
compile jobs, with link protocol 1. No run lost audio.

| Variant | Packets lost | Lost from 1 s after the overload | Audio p99, ms |
|---|---|---|---|
| 0.2.0 | 28% | 0 | 25 |
| Readmission by utilization alone | 72% | 28% | 7 |
| Also up to the measured capacity | 62, 58% | 12, 0.4% | 10 |
| And a 20 ms hold in overload (one worker) | 44% | 0 | 31 |

- **Utilization is not proportional to work.** With 845 receivers, one send per audio packet took 85% of the core with no video
  at all, so the controller saw no room. The old standing queue had made batches longer by accident. Now the hold does.
- **The relay delivers fewer packets in overload than 0.2.0 did.** The first cut goes too deep when all senders start with a
  keyframe, and readmission takes 2 s. Drop notices cost work too. Their shares were not measured separately.
- **A queue that stands for 400 ms can be one burst.** 140 ms of keyframes drain in 470 ms at 70% load. A queue that has halved
  is now left alone.
- **Rate limits with a 2 s burst let 192 senders queue 8 million copies**, and the relay grew by 300 MB. I blamed the repair
  buffers of silent receivers, and two changes there gained nothing. A page-fault profile showed that the first rounds did it,
  before any weight had risen. A burst over 16 kB now counts as heavy at once, and waits in the bounded video queue.
- **Duplicates feed an overload.** With every relay overloaded, backlogs made sessions suspect, and 5.5% of the audio was lost
  (simulated). Now busy relays and their clients send no duplicates, and the clients stay. No audio is lost, and the share of video varies by under 2 points.

## Not covered

A neighbor that restarts within the 60 ms before suspicion replaces its session, and the old session's records are not replayed:
8 packets in a unit test. End-to-end repair has to fetch those.
