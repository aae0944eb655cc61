# Room state lives in the roster

**Problem.** Mutes, the backend's grants, profiles, call metadata and four hidden members had to be saved changes that receivers enforce, beside clients and replicas of 0.5.0.

## Size

0.5.0 accepts a signed roster of 25,000 bytes and a link record of 32 KiB, and twelve full source filters already took 23,200 bytes of the first and nearly all of the second.

| Option | Result |
|---|---|
| A fixed limit per item | 85 kB in the worst case. Old clients would stop getting rosters, and a browser's resumption record holds the roster. |
| Texts in a second object, by hash | Needs its own delivery and gossip. |
| One budget of 20 KiB for filters, profiles and metadata (chosen) | Any call of 0.5.0 fits. Mutes and grants are bits in the fixed part, so no member can make them fail by filling the roster. |

The replicas' record limit rose to 40 KiB for the four further members and the moderation entries. A test fills the roster to its last byte, and then recovers a replica.

## A mute names a source

A mute by track id or label is escaped by publishing another track. Four sources, of which every track has one, are not. A receiver checks both the announced kind and the packet's, because a gateway
forwards by the first and an SDK reports the second. The cost is that two microphones of one member are muted together.

A refresh or a rejoin with the old token would have undone a demotion, so the call keeps the backend's change per identity, for the tokens that were issued before it. That is the rule of kicks.

## Tracks are not saved

LiveKit's backends find a track's id with `ListParticipants`. Saving tracks would cost a write and a roster for each publication and each mute button: about 3,300 per second if 200,000 members toggle once a minute (estimated).
The first version sent a poll at each change instead. That still cost every call for what few backends read, and changed the outcome of eight seeded client tests.
Now a replica asks the members when the backend does. So there are no track webhooks.

## Release 0.5.0

Its proposer decodes and encodes the roster, which drops unknown fields. An undecodable roster would stop it, but also its clients, which share the decoder. Keeping the state beside the roster would let a mute lapse until a new replica rewrote it.
So a value with room state counts only votes of new replicas, and those ignore an old proposer while they hold it: every majority then has one that refuses. No such state is added while an old replica is reachable.

Its clients refuse a 13th member. Hidden members go into the old list while it has space, so an old sender is recorded in all but the fullest calls, and the signature covers that list only. A removal proof can
therefore omit a hidden member, which accepts a full one only if it is named. Old relays refuse lists of over 11 receivers. Splitting lists would double a sender's upload, so the relays are upgraded first.

Tried with 0.5.0's program, on six calls and three replicas:

| Case | Result |
|---|---|
| One old replica; mute | Refused in all six |
| A replica is downgraded after a mute and a hidden join; another join | Saved in 0.04 s in four calls, and in 2 s in two |
| One of the two new replicas stops too; another join | No outcome within 10 s. It was saved when that replica returned, and all calls still had the mute and the hidden member. |
| An old sender, 4 hidden members, then 11 more visible ones | All stayed joined. The hidden members received it until the call had over 12 in all, and the visible ones always. |

## Kicks and whole seconds

LiveKit's tokens have no `iat`, and their `nbf` is the second of issue. Two tokens of one second are the same bytes, so no rule can revoke the one before a kick and admit the one after it.
Rounding the kick down would spare an unused token. `RemoveParticipant` waits for the next second instead, and so does any other kick of a member whose token had whole seconds.
The requester waits, not the replica, whose HTTP threads also serve the monitor.

## Messages from the backend

`SendData` has no member to send it. A hidden member per message costs two writes and a seat, and a message in the roster goes to everyone with every later change.
So the watched replicas push it, as they ask for tracks, and the requester repeats it until each recipient has confirmed. A replica keeps ids for 3 s and no payload.

## Timings

Medians of 20 requests through `livekit-server-sdk` and a gateway of `listcast up`, for a call of 16, on a machine with a load of three to five times its cores:

| Request | Time |
|---|---|
| `CreateRoom`, `UpdateRoomMetadata` with 4 to 8 kB | 56 ms |
| `ListParticipants`, `UpdateParticipant` | 108 ms |
| `SendData` of 1 byte; of 16 kB | 69 ms; 265 ms |
| `ListRooms` of 6,021 (two requests) | 0.6 s |

64 concurrent requesters created 469 rooms per second, and the last webhook followed within 4 s.
