# V32: after an interrupted handover, a page never sent again

**Found by** an independent tester: a gateway drained, and the new gateway's WebSocket stalled for 3 s, or the old gateway died before `joined`. The room stayed `connected` and `excellent`, and nobody received it.

**Cause.** The session kept the active connection and its predecessor in separate fields, and moved the tracks in one place: at `joined`, if the predecessor still existed. Its timeout and its failure both removed it earlier.
The simulator passed, because `lab/browser` derives its sender and the page did not.

**Fix.** `MoveStateMachine` owns both connections in five states. Every transition passes one function, which closes the connections that the new state lacks and gives the tracks to the member's connection. The room takes its receivers from that connection too.
Calling `setSending` in the two missing places would have fixed the first case, and left these twins:

- A reverted handover had dropped all that the old gateway sent meanwhile, such as a roster. Its messages now reach the room until `joined`. Its records do not, because their attempts would start again at 1.
- An `answer` of the new gateway before `joined` moved the elements to a connection that a reversion then closed.
- A track that was published or unmuted while the WebSocket stalled was not sent for up to 15 s, in the state `connected`. The signaling timeout is now 4 s while such a track waits.
- `unpublishTrack` did not stop an application's track while an offer was pending, or on the predecessor.

**Tests.** `web/test/move.test.ts` has 100 combinations of a step, a fault of the old gateway and one of the new one, in virtual time. Eight of them and its four other tests fail without the fix.
`test_browser_moves.py` has eight in Chromium and Firefox, and checks presented frames and the samples that reach a PulseAudio sink.

**Cost.** On a lossy link, a page moves if TCP stalls for 4 s just when it publishes or unmutes. `lab/browser` lacks that rule. The browser test takes about 50 s, and needs the package `pulseaudio`.
