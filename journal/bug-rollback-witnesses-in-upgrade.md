# A power loss during an upgrade from 0.6.0 stopped shards for good

**Found by** an independent tester, in [the fix of V14](bug-rollback-witnesses.md). Two of three nodes were upgraded, two machines lost power, and the last node was upgraded. No disk had changed, and 14 shards stopped until a restore.

**Cause.** A receipt of an unknown timeline with the shard's own origin counted as one of a *later* timeline, which proves a rollback. That holds only if no ended timeline is forgotten. A replica of 0.6.0 stores no `ended_ids`, and records no cold start
beside a running replica. A replica that copied from it took a true receipt for a later one, and compared it with an earlier cold start. Both origins were 0, which counted as equal.

The same mistake had two more forms: a restore by 0.6.0 keeps the origin 0, and a node that returns to 0.6.0 for a while keeps its origin as an unknown field while it forgets ids.

**Fix.** The origin now names the timeline since which no ended id is missing. A replica that loads or copies a timeline without a valid origin adopts the current id as the origin (`update_origin`). Earlier receipts have another origin, so only 0.6.0's rule
applies to them: their timeline must be listed in a cold start. `tracked_id` voids an origin once 0.6.0 has rotated the ids.

| Other option | Finding |
|---|---|
| Origin 0 never matches, and nothing else | Every directory that 0.6.0 initialized would lack the rule until its next restore. |
| Draw an origin at the next rotation | Copies from before that rotation would have none, and it is the one that follows a shutdown for copies. |

**The second find.** Replicas of 0.6.0 could not verify the new receipts, and a member keeps only one. So some rolled-back shards of a half-upgraded directory kept serving. `tag` is again that of 0.6.0, and `origin_tag` authenticates the added fields.

**Tests.** `MixedReleaseSnapshotTest`: three cases of a needless stop and the case of the tag failed before the fix. The fifth shows that an upgraded directory keeps the rule. They edit stored timelines, and run no program of 0.6.0.

**Cost.** A receipt has 9 more bytes and a second tag to compute, and a stored timeline up to 11 more bytes.

**Open.** While replicas of 0.6.0 remain, they miss the witnesses that 0.6.0 missed. A receipt of an unknown timeline also proves nothing if the origin has changed since the copies, which takes a recovery or a cold start beside replicas of 0.6.0.
