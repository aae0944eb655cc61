# What release 0.6.0 promises

An independent tester listed these from the brief and the user documents, without reading the product. The last column names the part of
[the independent check](../docs/independent-check.md) that tests each: **L** lab histories, **B** browsers, **M** mixed clients, **S** the soak. A dash means that only the authors' tests do.

## The brief

They hold while nodes crash, pause, restart (also with an empty or old disk) or are partitioned, and for muted members and browsers.

| ID | Promise | Check |
|---|---|---|
| C1 | Packets list their receivers, and relays keep no per-call state that outlives its attachments. | S, as memory; L, as any relay taking over |
| C2 | Losing one node or site leaves other calls and joins working. | L B M |
| C3 | Operators learn which relay or link drops packets. | L M |
| C4 | A site's death sends the directory no burst. | L |
| C5 | Without relays the sender fans out, within its uplink's rate over any 2 s. | L |
| C6 | Measuring loss causes none. | L, as delivery with telemetry on |
| P1 | An acknowledged change has a majority, survives a minority's failure and a power loss, and is linearizable. | L M S |
| P2 | Every sender applies it within 2 s, and rosters never revert. | L B M |
| P3 | Nothing arrives from a sender 2 s after a leave; in the SDK, nothing once the call returns. | L B M S |
| P4 | No duplicates, order per track, and exact gaps. | L B M S |
| P5 | Delivery resumes within 1 s after one relay, gateway or machine fails. LiveKit's clients have it for relays only. | L B M |
| P6 | Sustained loss above 1% is attributed to a hop within 15 s. | L |
| P7 | No hop is blamed without drops in its own counters. | L M |
| P8 | Without a majority, joins are refused and never apply later, and calls flow. | L B M |

## The documents

| ID | Promise | Source | Check |
|---|---|---|---|
| G1 | Browsers of a dead, paused or cut-off gateway move within 1 s, without the directory, and keep their member ids. | gateway.md | L B M |
| G2 | After their site's loss they connect to another; the goal is 3 s. | gateway.md | L M |
| G3 | A returned gateway gets its browsers back without loss. | gateway.md | L |
| G4 | A full gateway refuses with `gateway_full` within 0.4 s, and running calls keep their audio. | gateway.md | – |
| D1 | A drain of a relay or gateway loses and repeats no packet, and needs no directory. LiveKit's clients reconnect instead. | operations.md | L |
| D2 | A drained node exits with 0. | operations.md | M |
| K1 | LiveKit's SDKs share calls with Listcast's clients, with media and data in both directions. | livekit.md | M |
| K2 | They reconnect at any gateway, also without the directory, and nobody is seen to leave. | livekit.md | M |
| K3 | Their leave and their kick take effect, and a kick revokes earlier tokens. | livekit.md | M |
| K4 | `RoomService`, tokens and webhooks of the server SDKs work. | livekit-backend.md | – |
| X1 | One sender's reliable messages arrive once and in order, across relay failures and moves, also without the directory. | data.md | M |
| X2 | Each has an outcome that lists every recipient that may lack it. A LiveKit sender gets a failure report. | data.md, livekit.md | M |
| X3 | A lossy message arrives whole or not at all, and at most once. | data.md | M |
| X4 | Only the listed recipients get a message; without a list, all members do, hidden ones too. | data.md | M |
| X5 | The backend's messages arrive in order, or are reported. A browser whose gateway fails can miss or repeat one. | rooms.md | M |
| R1 | A mute and metadata are saved changes that every member has within 2 s. | rooms.md | M |
| R2 | Receivers enforce a mute until the backend lifts it, and media then returns. | rooms.md | M |
| R3 | A kicked member is not heard and does not hear 2 s later, and its token stays refused. | guarantees.md | B M |
| R4 | Grants hold across a rejoin and a refresh. | rooms.md | – |
| H1 | A hidden member receives all media and can send data. Nobody lists it or receives its tracks. | rooms.md | M |
| V1 | A recording has one playable file per identity, whose time goes on through mutes and failovers. | recording.md | M |
| W1 | Each saved join, leave and kick has one webhook event, delivered at least once in identical copies. A refused join has none. | backend.md | M |
| B1 | A backup works beside a dead minority, and has every earlier change. | directory-operations.md | M |
| B2 | After `restore --keep-members` calls go on, with their mutes, metadata and revocations. | directory-operations.md | M |
| B3 | A default restore ends calls and refuses earlier tokens. A damaged or foreign file changes nothing. | directory-operations.md | – |
| F1 | After `cluster apply` every node loads the change, also one that was down. Calls go on. | operations.md | M |
| F2 | A relay or gateway registers itself, and removes itself after a drain. | operations.md | – |
| F3 | A rolling upgrade from 0.5.0 loses nothing. | testing.md | – |
| O1 | The monitor answers during a site's loss, and lists its nodes as unreachable. | monitoring.md | M |
| O2 | No node crashes, and none grows under churn. | testing.md | M S |
