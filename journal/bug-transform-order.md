# K18: duplicates and disorder in a transform, packets before an answer, and an inexact gap

**Found by** earlier checks of this project. **One of the four parts is fixed.**

**Cause.** A browser without RED got each audio frame twice on a lossy link, and a retransmitted video frame completes after later ones; a transform precedes
the jitter buffer, which hides both. A packet can overtake its answer unless the client confirms it. The number of packets that a dead gateway had sent is known
to nobody.

**Fix.** A room with `configureReceiver` asks for no duplicates. Identical datagrams would be dropped by SRTP, but they hide the loss from transport-wide
feedback, and so from attribution.

Still open:

Video order. The gateway sends in order. Only giving up retransmission would keep that order on a lossy link, and the picture would then freeze at every loss. Withholding each frame's last packet until the previous frame is
confirmed would allow one frame per round trip. Neither was implemented.

A client that omits `confirms_answer`. It sends nothing that shows when it has applied an answer, and a delay would only make the fault rarer. The TypeScript
client always confirms.

The gap of about 2^32. An exact count needs the dead gateway's last sequence number, which only some receivers may have seen. The gap has the reason
*interrupted*. No receiver can count it: a run in which the gateway's last packet was lost looks the same as one in which it was never sent. A receiver could hide
the jump by renumbering, but two receivers would then give one packet different numbers, and the count would be too low instead of too high. A smaller `count` without renumbering would break
the documented rule that packets and gaps cover every sequence number.

**Tests.** `test_each_audio_frame_arrives_once` in `test_browser_transform.py` (Chromium, 10% loss) fails without the fix. Expected to fail:
`test_video_frames_arrive_in_order` there, `PeerConnectionTest.PacketDoesNotOvertakeTheAnswerOfAClientThatConfirmsNone` and
`ResumptionTest.GapOfAResumptionCountsOnlyPacketsThatWereSent`.

**Cost.** Such a room's downlink audio is not repaired, so it conceals what the link loses.
