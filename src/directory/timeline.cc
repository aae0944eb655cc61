#include "directory/timeline.h"

namespace listcast::directory {
namespace {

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
}

proto::Timeline make_timeline(uint64_t id) {
  proto::Timeline timeline;
  timeline.add_ids(id);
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
  return timeline;
}

bool is_unrelated_record(const proto::StoredNode& earlier, const proto::StoredNode& later) {
  // Each reboot changes the node's own lineage, so only those of its peers link the two.
  return later.position() < earlier.position() ||
         (earlier.lineage_id() != 0 && !earlier.peers().empty() &&
          are_timelines_different(list_lineages(earlier).ids(), list_lineages(later).ids()));
}

}  // namespace listcast::directory
