# A republished track moved to another bridge port

**Found by** a test of 0.5.0 as a user: turning a browser's camera off and on moved its video from port 6000 to 6004, and a running ffmpeg went on recording without it.

**Cause.** A port belonged to a track of a member id. Both are shorter-lived than what a user records.

**Fix.** A port and its RTP stream belong to an identity, a label and a codec. Keeping the port was not enough:

- ffmpeg exits at an RTCP BYE for all of its streams, so the BYE waits for `--rejoin-timeout`. Its default of 10 s is ffmpeg's own timeout, so a script that waits for ffmpeg
  to end waits no longer than it would without any BYE.
- The new encoder's SSRC and numbers are rewritten, as for a restart.
- With consecutive numbers a decoder would apply the new track's delta frames to the old picture. Video resumes at a whole keyframe, which the bridge requests.

**Rejected.** Listing ended sources in the SDP file: a player that starts later would wait for a screen share that has ended. Keeping every port for ever: bridges on one machine share
1,000 pairs, so 16 sources per identity and 16 departed identities keep theirs.

**Tests**, with real ffmpeg, which fail without the fix: `test_ffmpeg_decodes_every_frame_across_a_rejoin`, `test_recording_continues_across_a_camera_restart_and_a_gateway_change`.
