# K9 (open): tickets expire in a long outage

**Found by** the developers, as a documented limit. After 22 h without a majority no client can attach to another relay. Running attachments continue.

**Cause.** Only a majority renews tickets.

**Claim.** No protocol lets members attach throughout an outage of any length, and also ends a removed member's ability to attach within some time T.

An earlier argument used a kick that no survivor knows of. That proves nothing, because P8 keeps such a member. The proof needs a removal that all members know of.

**Assumptions.** Relays keep no state of a call beyond its attachments (C1). A removed client may ignore its removal.

**Proof.** Members a and b hold everything that the directory has issued to them until t. Then they lose the directory and their relays.

| | History 1 | History 2 |
|---|---|---|
| After t | Nothing | The backend ends the call. The directory saves that, and tells a and b, who ignore it. |
| Soon afterwards | All directory nodes stop. | The same |
| After t + T | a and b attach to a relay that has just started. | The same |

No relay has state of the call, and no directory node answers. In history 2, a and b can send exactly what they send in history 1. So the relay admits them in both or in neither.
Listcast refuses them, with a T of 24 h. A minority of replicas that keeps running changes nothing, because it may have missed the call's end.

| Option | Admits |
|---|---|
| A relay accepts expired tickets while it has seen no fresh one | Every former member, at any restarted or idle relay |
| A replica without a majority renews tickets | Members whose removal it has missed |
| Peers vouch for a member | Two removed members that vouch for each other |
| A relay renews the tickets of its running attachments | A removed member that stays attached, at every other relay too |
| Relays share the newest ticket's issue time, and judge expiry by it | Everyone who was removed in the day before the outage, until it ends |
| A longer lifetime | Removed members for as long; it only moves the limit |

**Test.** `AttachmentPolicyTest.MemberAttachesAgainAfterADayWithoutDirectory`, expected to fail.
