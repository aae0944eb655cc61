# A static canvas never reached a late receiver from Chromium

**Found by** an independent tester, as a lead: 6 of the 9 cases of `static_screen_matrix.py` had no picture. Firefox passes.

**Cause.** Chromium makes a requested keyframe from the source's next frame, and a canvas that nobody draws on has none.

**Fix.** If a sender's statistics show a request without a keyframe, or no frame at all, for three samples, the room attaches the track to a video element for 500 ms. The source then
repeats its frame. All 9 cases pass.

**Tried.** `replaceTrack(null)` and back failed 3 and 5 cases in two runs, probably because the frame precedes the encoder's attachment. Reacting only to requests failed after the
sender's move, because the new gateway has no stream to ask.

**Test.** `test_static_canvas_reaches_a_late_receiver` fails without the fix. **Cost:** none for a source that supplies frames.
