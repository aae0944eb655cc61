# T30-6: an idle gateway discarded frames of a low-rate screen

**Found by** an independent tester: up to 10 gaps in 50 s at one frame per second or less, without audio.

**Cause.** The gateway left a frame in the queue until its next timer. A sender report follows at once and begins another frame, and at the source's mean rate one queued packet is a backlog of over 600 ms.

**Fix.** The gateway flushes at the end of a frame, as the SDK does. A floor for the rate was the other option, but it would change every sender's rate control. The tester's script then had 0 gaps in Firefox.

**Test.** `SenderReportBehindAFrameOfASlowSourceDiscardsNothing`: 10 of 30 packets without the fix.

**Cost.** Frames of one browser that the gateway reads together no longer share a send. Not measured.
