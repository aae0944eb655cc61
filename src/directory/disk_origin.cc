#include "directory/disk_origin.h"

#include <algorithm>
#include <vector>

namespace listcast::directory {
namespace {

using LineageIds = google::protobuf::RepeatedField<uint64_t>;

// The ids are part of a challenge.
constexpr int kMaxLineageCount = 512;
constexpr size_t kRecentLineagesPerNode = 4;

void add_lineage(LineageIds& ids, uint64_t id) {
  if (id != 0 && ids.size() < kMaxLineageCount && std::ranges::count(ids, id) == 0) ids.Add(id);
}

LineageIds list_lineages(const proto::StoredNode& node) {
  LineageIds ids;
  add_lineage(ids, node.lineage_id());
  for (const proto::StoredNode::Peer& peer : node.peers())
    add_lineage(ids, peer.seen_position().lineage_id());
  for (const proto::StoredNode::Peer& peer : node.peers()) {
    for (const uint64_t id : peer.seen_position().ended_lineage_ids()) add_lineage(ids, id);
  }
  return ids;
}

std::vector<uint64_t> list_lineages(const proto::DiskOrigin& origin) {
  std::vector<uint64_t> ids(origin.upgrade_lineage_ids().begin(),
                            origin.upgrade_lineage_ids().end());
  ids.insert(ids.end(), origin.recent_lineage_ids().begin(), origin.recent_lineage_ids().end());
  return ids;
}

}  // namespace

proto::DiskOrigin load_origin(const proto::StoredNode& node, size_t node_count) {
  if (node.has_origin() || node.directory_id() != 0) return node.origin();
  proto::DiskOrigin origin;
  origin.set_is_upgraded(true);
  *origin.mutable_upgrade_lineage_ids() = list_lineages(node);
  const size_t peer_count = std::ranges::count_if(
      node.peers(), [](const auto& peer) { return peer.seen_position().lineage_id() != 0; });
  origin.set_covers_majority(node.lineage_id() != 0 && peer_count + 1 > node_count / 2);
  return origin;
}

void record_lineage(proto::DiskOrigin& origin, uint64_t lineage_id, size_t node_count) {
  LineageIds& ids = *origin.mutable_recent_lineage_ids();
  ids.erase(std::remove(ids.begin(), ids.end(), lineage_id), ids.end());
  add_lineage(ids, lineage_id);
  if (ids.size() >= std::min<int>(kRecentLineagesPerNode * node_count, kMaxLineageCount))
    ids.erase(ids.begin());
}

void merge_origin(proto::DiskOrigin& origin, const proto::DiskOrigin& other) {
  origin.set_is_upgraded(origin.is_upgraded() || other.is_upgraded());
  origin.set_covers_majority(origin.covers_majority() || other.covers_majority());
  for (const uint64_t id : other.upgrade_lineage_ids())
    add_lineage(*origin.mutable_upgrade_lineage_ids(), id);
}

OriginRelation compare_origins(const proto::DiskOrigin& left, const proto::DiskOrigin& right) {
  const std::vector<uint64_t> left_ids = list_lineages(left);
  const std::vector<uint64_t> right_ids = list_lineages(right);
  if (left_ids.empty() || right_ids.empty()) return OriginRelation::kUnknown;
  if (std::ranges::find_first_of(left_ids, right_ids) != left_ids.end())
    return OriginRelation::kSame;
  if (left.is_upgraded() != right.is_upgraded()) return OriginRelation::kDifferent;
  return left.covers_majority() && right.covers_majority() ? OriginRelation::kDisjoint
                                                           : OriginRelation::kUnknown;
}

}  // namespace listcast::directory
