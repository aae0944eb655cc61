# A recording lacked a whole video, and the recorder exited with 0 (V29)

**Found by** an independent tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A static screen share was missing from 16 of 16 files. | A track's first packets can overtake its announcement, and the recorder dropped them. The SDK had delivered the keyframe, so it requested no other. | The recorder holds such packets (8 MiB per member), and records them at the announcement. |
| H.264 with a marker after every NAL unit gave an empty file. | The marker ended a frame, so the first "keyframe" was a lone parameter set. | The next timestamp ends a frame. The marker only permits the flush of the last one, after the hold of 1 s. |

**Twins, fixed too.** Packets that precede the roster that lists their sender, packets that follow the end of their track, a stream without any marker, and parameter sets with a timestamp of their own.

**The kind of fault.** Nothing noticed that delivered media had no frame. `MemberRecording::list_omissions` now counts it by cause: another codec, too many streams, payloads that are not RTP or not Opus, a track that was
never announced, and a video that had no complete keyframe for over 1 s. The muxer reports a video whose keyframes FFmpeg's parser refuses. Each gives a warning and exit code 1. Video between a loss and the next keyframe is not counted: it cannot be decoded.

**Rejected.** Requesting a keyframe at the announcement, as the bridge does, loses the first audio, and the picture of a sender that answers no request. Merging frames of equal timestamps after assembly needs a second state for a half-damaged frame.

**Tests.** `PacketsBeforeTheirTrackEventAreRecorded`, `PacketsAfterTheEndOfTheirTrackAreRecorded`, `TimestampsDelimitFramesWhereverTheMarkersAre` and `test_recorder_fails_if_a_video_has_no_keyframe` fail without the fix.
`DeliveredMediaWithoutFramesIsReported` needs the new interface. The assembler's test of lost fragments now runs through `MemberRecording`, with one more slice. Both first cases pass.

**Cost.** A recorder exits with 1 in a call with a track of another codec, where it only warned.
