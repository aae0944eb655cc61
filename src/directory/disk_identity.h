#pragma once

#include <optional>
#include <vector>

#include "directory/node_context.h"

namespace listcast::directory {

// Which directory a disk belongs to. Nodes exchange data only within one directory.
//
// The first replica by name draws the directory's id once it hears every node and none has one, so
// empty nodes start no directory beside nodes that have another placement. Disks of releases before
// 0.5.0 get their id that way too, once every node is upgraded and has stored that it awaits one.
// A disk without an id that appears later takes the id of a disk with the same origin.
class DiskIdentity {
 public:
  explicit DiskIdentity(const NodeContext& context)
      : context_(context), peers_(context.placement.node_names.size()) {}

  void load_identity(const proto::StoredNode& node);
  // `node` is part of the next batch, and has its positions.
  void store_identity(proto::StoredNode& node, bool has_recovered_shard);
  void complete_batch() { durable_version_ = stored_version_; }
  proto::DiskClaim make_claim(NodeIndex destination) const;

  // Handles the claim of a peer with this placement. Returns whether the identity changed.
  bool observe_claim(NodeIndex node, const proto::DiskClaim& claim);
  // Takes an id, or finds the disk foreign, if the claims allow. Returns whether the identity
  // changed.
  bool update_identity();
  // This node copies from `node`. Returns whether the identity changed.
  bool observe_donor(NodeIndex node);
  bool has_directory_id() const { return directory_id_ != 0; }
  // Whether no directory has used the disk.
  bool is_blank() const { return is_blank_; }
  // Whether the disk was blank, has yet to recover some of its shards, and may be part of the
  // directory's first start.
  bool is_incomplete() const { return is_incomplete_; }
  // False for a peer that has not been heard, or runs a release before 0.5.0.
  bool has_claim(NodeIndex node) const {
    return peers_[node].claim.state() != proto::DiskClaim::UNKNOWN;
  }
  // Whether the latest claim of `node` shows that no directory has used its disk.
  bool is_peer_blank(NodeIndex node) const {
    const proto::DiskClaim& claim = peers_[node].claim;
    return has_claim(node) && claim.directory_id() == 0 && !claim.origin().is_upgraded();
  }
  // Whether the latest claim of `node` shows the same directory.
  bool matches_peer(NodeIndex node) const { return matches_claim(peers_[node].claim); }
  bool matches_claim(const proto::DiskClaim& claim) const;
  // Whether a majority of the nodes contradicts the disk, and can do without it.
  bool is_foreign() const { return is_foreign_; }

 private:
  struct Peer {
    proto::DiskClaim claim;
    TimePoint expiry_time = TimePoint::min();
  };

  proto::DiskClaim make_full_claim() const;
  // Records the lineages of `node` and of its peers that are of its directory.
  void record_lineages(const proto::StoredNode& node);
  bool apply_claims();
  // Whether `witnesses`, a majority that contradicts the disk, do not need its data.
  bool is_replaceable(const std::vector<NodeIndex>& witnesses) const;
  // A blank disk becomes one of the directory of `claim`, which has no id yet.
  void join_upgrade(const proto::DiskClaim& claim);
  // Returns the id that a disk without one takes, or 0.
  uint64_t select_id(const std::vector<proto::DiskClaim>& claims, size_t node_count) const;

  const NodeContext& context_;
  uint64_t directory_id_ = 0;
  proto::DiskOrigin origin_;
  bool is_blank_ = true;
  bool is_incomplete_ = true;
  bool is_foreign_ = false;
  // See DiskClaim.
  bool is_upgrading_ = false;
  // Counts the identity's changes. The latest batch and the latest completed one have the other
  // two.
  uint64_t version_ = 0;
  uint64_t stored_version_ = 0;
  uint64_t durable_version_ = 0;
  // Indexed by NodeIndex.
  std::vector<Peer> peers_;
};

}  // namespace listcast::directory
