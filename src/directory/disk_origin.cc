#include "directory/disk_origin.h"

#include <algorithm>

#include "topology/topology.h"

namespace listcast::directory {
namespace {

using Ids = google::protobuf::RepeatedField<uint64_t>;

// The ids are part of a challenge.
constexpr int kMaxIdCount = 512;
constexpr size_t kRecentLineagesPerNode = 4;

void add_id(Ids& ids, uint64_t id) {
  if (id != 0 && ids.size() < kMaxIdCount && std::ranges::count(ids, id) == 0) ids.Add(id);
}

Ids list_lineages(const proto::StoredNode& node) {
  Ids ids;
  add_id(ids, node.lineage_id());
  for (const proto::StoredNode::Peer& peer : node.peers())
    add_id(ids, peer.seen_position().lineage_id());
  for (const proto::StoredNode::Peer& peer : node.peers()) {
    for (const uint64_t id : peer.seen_position().ended_lineage_ids()) add_id(ids, id);
  }
  return ids;
}

Ids list_lineages(const proto::DiskOrigin& origin) {
  Ids ids = origin.upgrade_lineage_ids();
  ids.MergeFrom(origin.recent_lineage_ids());
  return ids;
}

bool has_common_id(const Ids& left, const Ids& right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

}  // namespace

proto::DiskOrigin load_origin(const proto::StoredNode& node) {
  if (node.has_origin() || node.directory_id() != 0) return node.origin();
  proto::DiskOrigin origin;
  origin.set_is_upgraded(true);
  *origin.mutable_upgrade_lineage_ids() = list_lineages(node);
  Ids& name_hashes = *origin.mutable_node_name_hashes();
  for (const proto::StoredNode::Peer& peer : node.peers()) {
    if (peer.seen_position().lineage_id() != 0)
      add_id(name_hashes, topology::hash_call_name(peer.name()));
  }
  if (!name_hashes.empty() && node.lineage_id() != 0)
    add_id(name_hashes, topology::hash_call_name(node.name()));
  return origin;
}

void record_lineage(proto::DiskOrigin& origin, uint64_t lineage_id, size_t node_count) {
  Ids& ids = *origin.mutable_recent_lineage_ids();
  ids.erase(std::remove(ids.begin(), ids.end(), lineage_id), ids.end());
  add_id(ids, lineage_id);
  if (ids.size() >= std::min<int>(kRecentLineagesPerNode * node_count, kMaxIdCount))
    ids.erase(ids.begin());
}

void merge_origin(proto::DiskOrigin& origin, const proto::DiskOrigin& other) {
  origin.set_is_upgraded(origin.is_upgraded() || other.is_upgraded());
  for (const uint64_t hash : other.node_name_hashes())
    add_id(*origin.mutable_node_name_hashes(), hash);
  for (const uint64_t id : other.upgrade_lineage_ids())
    add_id(*origin.mutable_upgrade_lineage_ids(), id);
}

OriginRelation compare_origins(const proto::DiskOrigin& left, const proto::DiskOrigin& right) {
  const Ids left_ids = list_lineages(left);
  const Ids right_ids = list_lineages(right);
  if (left_ids.empty() || right_ids.empty()) return OriginRelation::kUnknown;
  if (has_common_id(left_ids, right_ids)) return OriginRelation::kSame;
  if (left.is_upgraded() != right.is_upgraded()) return OriginRelation::kDifferent;
  return has_common_id(left.node_name_hashes(), right.node_name_hashes())
             ? OriginRelation::kDisjoint
             : OriginRelation::kUnknown;
}

}  // namespace listcast::directory
