# A confirmed mute, and `setEnabled(false)`, left audio audible (V46)

**Found by** an independent tester, without any fault.

| How it showed | Cause | Fix |
|---|---|---|
| `MutePublishedTrack` of audio with the source `screen_share` answered `muted: true`, and muted the screen's video. | The kind was guessed from the label in the sid. | A track that is not of its label's kind has another sid, so the sid always shows the kind. |
| The same for an SDK's audio and video with one label (found by reading). | Both had one sid, and the first was muted. | They have two sids, or, with a label that names no source, the mute covers both. |
| `setEnabled(false)` did nothing to audio, nor to one of a member's two videos. | Only the member's video preference read the setting. | The `SendStream` of a disabled track drops its media. Audio continues without a sequence gap, and video at a keyframe. |

Asking the member for the track's kind was the other option. A silent member would delay each mute by 1 s, and still leave only the guess.

**Tests.** `test_mute_stops_audio_that_has_the_label_of_a_video`, `LiveKitSettingsTest.DisabledAudioStopsAndContinuesWithoutASequenceGap`.

**Cost.** One branch per sent packet. Disabled audio still reaches the gateway. The sid of a track of the other kind differs from that of release 0.6.0.
