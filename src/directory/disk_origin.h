// Evidence that two disks are of one directory, if one of them has no directory id. Since release
// 0.4.0 a disk stores the random lineage ids of its peers (durable_positions.h).
#pragma once

#include "directory/replication.pb.h"

namespace listcast::directory {

enum class OriginRelation : uint8_t {
  // The disks know a common lineage.
  kSame,
  // One of them knows too few lineages.
  kUnknown,
  // They know only different lineages of a node. So do two backups that are many reboots apart.
  kDisjoint,
  // Only one of them is of a directory that has run without an id.
  kDifferent,
};

// Returns the origin of a disk that is not blank.
proto::DiskOrigin load_origin(const proto::StoredNode& node);
// Makes `lineage_id`, which is of this disk's directory, the newest of the recent ones.
void record_lineage(proto::DiskOrigin& origin, uint64_t lineage_id, size_t node_count);
// `other` is of the same directory.
void merge_origin(proto::DiskOrigin& origin, const proto::DiskOrigin& other);
OriginRelation compare_origins(const proto::DiskOrigin& left, const proto::DiskOrigin& right);

}  // namespace listcast::directory
