# An offer's payload type could overflow the gateway's stack (V39)

**Found by** a review of the code (its bugs 1 and 7), and shown under ASan on the class alone.

**Cause.** A marked RTP packet of payload type 64 to 95 has the second byte of RTCP. `SrtpTransport` reserved RTP's trailer of 16 bytes, and the cipher decided again and wrote RTCP's 20. Every frame lost its last packet, and at the end of a full batch four bytes left the buffer.

**Fix.** Such a type is never selected, for a codec, RTX or RED. A section that has nothing else gets an error that names it. The transport also refuses a packet whose bytes contradict its form, before the cipher writes.
Passing the form to the cipher would have sent packets that the peer takes for RTCP.

**Tests.** `PayloadTypesThatCollideWithRtcpAreNeverSelected` and `RtpThatResemblesRtcpNeverReachesTheCipher` fail without the fix. The fuzz target `offered_formats` runs from the offer to the cipher.

## Entries without a guard

| Entry | Now |
|---|---|
| Video that the overloaded scheduler delivers | An exception ends that browser's session, as for other packets. No input is known to throw there, so it has no test. |
| Messages for a busy media thread had no bound. | 4 MiB per WebSocket, and then it closes: `BoundsTheMessagesThatWaitForABusyThread` |
| The construction of a session | Unchanged. It reads no input, so only a failed allocation throws. |
| An exception of a call's shared port closes all its local members. | Unchanged. The port's state is theirs together, and they resume elsewhere. |

**Cost.** One comparison per sent packet; not measured alone.
