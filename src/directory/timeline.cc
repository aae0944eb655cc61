#include "directory/timeline.h"

namespace listcast::directory {
namespace {

constexpr int kMaxColdStartCount = 8;
// Restarts can repeat one cold start's rotation many times, and only its first id has commits.
constexpr int kMaxEndedIdCount = 32;

using IdList = google::protobuf::RepeatedField<uint64_t>;

void add_ended_id(IdList& ids, uint64_t id) {
  if (std::ranges::count(ids, id) > 0) return;
  if (ids.size() == kMaxEndedIdCount) ids.erase(ids.begin() + kMaxEndedIdCount / 2);
  ids.Add(id);
}

void merge_cold_start(proto::Timeline& timeline, const proto::ColdStart& other) {
  auto& cold_starts = *timeline.mutable_cold_starts();
  const auto index = std::ranges::count_if(cold_starts, [&](const proto::ColdStart& cold_start) {
    return cold_start.max_counter() < other.max_counter();
  });
  if (index == cold_starts.size() || cold_starts[index].max_counter() != other.max_counter()) {
    cold_starts.Add()->set_max_counter(other.max_counter());
    std::rotate(cold_starts.begin() + index, cold_starts.end() - 1, cold_starts.end());
  }
  for (const uint64_t id : other.previous_ids())
    add_ended_id(*cold_starts[index].mutable_previous_ids(), id);
  if (cold_starts.size() > kMaxColdStartCount) cold_starts.DeleteSubrange(0, 1);
}

bool has_valid_origin(const proto::Timeline& timeline) {
  return timeline.origin_id() != 0 && std::ranges::count(timeline.ids(), timeline.tracked_id()) > 0;
}

void merge_history(proto::Timeline& timeline, const proto::Timeline& other) {
  for (const proto::ColdStart& cold_start : other.cold_starts())
    merge_cold_start(timeline, cold_start);
  for (const uint64_t id : other.ended_ids()) add_ended_id(*timeline.mutable_ended_ids(), id);
  if (has_valid_origin(other) && other.origin_id() > timeline.origin_id()) {
    timeline.set_origin_id(other.origin_id());
    timeline.set_tracked_id(timeline.ids(0));
    timeline.set_is_origin_adopted(other.is_origin_adopted());
  }
  timeline.set_awaits_witnesses(timeline.awaits_witnesses() || other.awaits_witnesses());
}

// Whether members may hold receipts of `timeline`. A new or restored one has not served yet.
bool may_have_witnesses(const proto::Timeline& timeline) {
  return !timeline.is_derived() && (!has_valid_origin(timeline) || timeline.is_origin_adopted() ||
                                    !timeline.cold_starts().empty());
}

bool is_intact(const proto::StoredNode& node, const proto::StoredShard& shard, bool is_replica) {
  if (node.is_blank()) return false;
  // Releases before 0.5.0 did not record whether the disk had ever recovered the shard.
  if (!shard.has_handover()) return is_replica;
  return (is_replica && shard.handover().is_settled()) ||
         std::ranges::count(shard.handover().previous_names(), node.name()) > 0;
}

proto::Timeline list_lineages(const proto::StoredNode& node) {
  proto::Timeline timeline = make_timeline(node.lineage_id());
  for (const proto::StoredNode::Peer& peer : node.peers()) {
    add_timeline_id(timeline, peer.seen_position().lineage_id());
    // Every list begins with 0.
    for (const uint64_t id : peer.seen_position().ended_lineage_ids()) {
      if (id != 0) add_timeline_id(timeline, id);
    }
  }
  return timeline;
}

}  // namespace

void add_timeline_id(proto::Timeline& timeline, uint64_t id) {
  if (std::ranges::count(timeline.ids(), id) == 0) timeline.add_ids(id);
}

bool add_old_disk(proto::Timeline& timeline, const std::string& name) {
  if (std::ranges::count(timeline.old_disk_names(), name) > 0) return false;
  timeline.add_old_disk_names(name);
  return true;
}

void merge_timeline(proto::Timeline& timeline, const proto::Timeline& other) {
  for (const uint64_t id : other.ids()) add_timeline_id(timeline, id);
  for (const std::string& name : other.old_disk_names()) add_old_disk(timeline, name);
  timeline.set_is_derived(timeline.is_derived() || other.is_derived());
  timeline.set_start_time_ms(std::max(timeline.start_time_ms(), other.start_time_ms()));
  merge_history(timeline, other);
}

void merge_ended_timeline(proto::Timeline& timeline, const proto::Timeline& other) {
  merge_history(timeline, other);
  for (const uint64_t id : other.ids()) {
    if (std::ranges::count(timeline.ids(), id) > 0) continue;
    add_ended_id(*timeline.mutable_ended_ids(), id);
    if (may_have_witnesses(other)) timeline.set_awaits_witnesses(true);
  }
}

void clear_history(proto::Timeline& timeline) {
  timeline.clear_cold_starts();
  timeline.clear_ended_ids();
  timeline.clear_origin_id();
}

void update_origin(proto::Timeline& timeline) {
  if (has_valid_origin(timeline)) return;
  // Derived ids outlast a restore.
  const bool can_adopt = timeline.is_intact() && !timeline.is_derived() && !timeline.ids().empty();
  timeline.set_origin_id(can_adopt ? timeline.ids(0) : 0);
  timeline.set_tracked_id(timeline.origin_id());
  timeline.set_is_origin_adopted(can_adopt);
}

void erase_other_ids(proto::Timeline& timeline, uint64_t id) {
  const proto::Timeline previous = timeline;
  timeline.Clear();
  timeline.add_ids(id);
  timeline.set_is_intact(previous.is_intact());
  *timeline.mutable_old_disk_names() = previous.old_disk_names();
  if (previous.is_intact()) merge_ended_timeline(timeline, previous);
  update_origin(timeline);
}

void add_cold_start(proto::Timeline& timeline, uint64_t max_counter) {
  if (timeline.ended_ids().empty()) return;
  proto::ColdStart cold_start;
  cold_start.mutable_previous_ids()->Swap(timeline.mutable_ended_ids());
  cold_start.set_max_counter(max_counter);
  merge_cold_start(timeline, cold_start);
}

uint64_t get_inherited_counter(const proto::Timeline& timeline) {
  return timeline.cold_starts().empty() ? 0 : timeline.cold_starts().rbegin()->max_counter();
}

proto::Timeline make_timeline(uint64_t id) {
  proto::Timeline timeline;
  timeline.add_ids(id);
  timeline.set_origin_id(id);
  timeline.set_tracked_id(id);
  timeline.set_is_intact(true);
  return timeline;
}

proto::Timeline derive_timeline(const proto::StoredNode& node, const proto::StoredShard& shard,
                                bool is_replica) {
  if (!is_intact(node, shard, is_replica)) return {};
  // Release 0.4.0 stored no directory id, and the releases before it no lineage id either.
  proto::Timeline timeline =
      node.directory_id() != 0 ? make_timeline(node.directory_id()) : list_lineages(node);
  timeline.set_is_derived(true);
  timeline.clear_origin_id();
  return timeline;
}

bool is_unrelated_record(const proto::StoredNode& earlier, const proto::StoredNode& later) {
  // Each reboot changes the node's own lineage, so only those of its peers link the two.
  return later.position() < earlier.position() ||
         (earlier.directory_id() != 0 && later.directory_id() != earlier.directory_id()) ||
         (earlier.lineage_id() != 0 && !earlier.peers().empty() &&
          are_timelines_different(list_lineages(earlier).ids(), list_lineages(later).ids()));
}

}  // namespace listcast::directory
