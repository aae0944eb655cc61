# V33: in Firefox, every handover froze the video elements

**Found by** an independent tester, with screenshots. The receiver decoded on, and the existing test checked only which track the element's stream had.

**Cause.** A handover added the new track to the element's stream, and then removed the old one. Firefox selects an added video track only while none is selected, so the element ended up with none.

**Options,** each measured once with a canvas at 30 frames/s over a local connection: the frames presented in 1.2 s, and whether the element lost its picture (`emptied`).

| Swap | Chromium | Firefox |
|---|---|---|
| Add, then remove | 37 | 6, frozen |
| Remove, then add | 28, with a gap of 234 ms | 35, `emptied` |
| A new `srcObject` | 33, `emptied` | 36, `emptied` |
| Add a clone, remove the old track, add the new one, remove the clone | 35 | 36 |

**Fix.** The last, in every browser. Audio elements play all of a stream's tracks, and keep the simple swap.

**Test.** `test_browser_moves.py` counts `requestVideoFrameCallback` after the old connection has closed, and fails without the fix. It also hears both browsers' audio elements.

**Cost.** One clone of a track per element and handover.
