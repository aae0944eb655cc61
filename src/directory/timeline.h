// A timeline is one history of a shard. Ballots order values only within it, because a restore sets
// the ballot counter back. Each disk stores a set of ids per shard, and two disks are on one
// timeline if their sets intersect. timeline_rotation.h replaces the ids.
#pragma once

#include <algorithm>

#include "directory/shard.h"

namespace listcast::directory {

// After a cold start, a member presents its receipt within this time if the disks list it, because
// ChangeNotifier asks it to reconnect, or if the outage has outlasted its backoff.
inline constexpr Duration kWitnessPeriod = 2s;

// A disk without ids has never held the shard, and differs from none.
bool are_timelines_different(const auto& left_ids, const auto& right_ids) {
  return !left_ids.empty() && !right_ids.empty() &&
         std::ranges::find_first_of(left_ids, right_ids) == left_ids.end();
}

void add_timeline_id(proto::Timeline& timeline, uint64_t id);
// Returns whether `name` is new.
bool add_old_disk(proto::Timeline& timeline, const std::string& name);
// Adds the ids and the history of `other`.
void merge_timeline(proto::Timeline& timeline, const proto::Timeline& other);
// Adds the history of `other`, whose ids a rotation to `timeline` has erased.
void merge_ended_timeline(proto::Timeline& timeline, const proto::Timeline& other);
void clear_history(proto::Timeline& timeline);
// Gives an intact timeline a new origin_id if an earlier release may have forgotten an ended id.
// No receipt from before that then counts as one of a later timeline.
void update_origin(proto::Timeline& timeline);
// The second phase of a rotation: erases every id but `id`.
void erase_other_ids(proto::Timeline& timeline, uint64_t id);
// A cold start has found the commits of the ended timelines, none of them above `max_counter`.
void add_cold_start(proto::Timeline& timeline, uint64_t max_counter);
// Returns the max_counter of the latest cold start, or 0.
uint64_t get_inherited_counter(const proto::Timeline& timeline);
// Returns the timeline of an intact disk that has only `id`, and no history.
proto::Timeline make_timeline(uint64_t id);

// Returns the timeline of a copy that a release up to 0.5.0 wrote, which stored none. `node` and
// `shard` are that disk's records, and `is_replica` refers to its placement.
proto::Timeline derive_timeline(const proto::StoredNode& node, const proto::StoredShard& shard,
                                bool is_replica);

// Whether a node's record shows that it is no later state of the disk that held `earlier`.
bool is_unrelated_record(const proto::StoredNode& earlier, const proto::StoredNode& later);

}  // namespace listcast::directory
