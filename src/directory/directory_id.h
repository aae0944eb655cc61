#pragma once

#include <optional>
#include <vector>

#include "directory/node_context.h"

namespace listcast::directory {

// Which directory a disk belongs to. Nodes exchange data only within one directory.
//
// Only an operator creates an id. For an initialization each disk stores a random nonce, and the id
// is the sum of all nonces. Any other disk without an id takes that of its peers.
class DirectoryId {
 public:
  enum class Change : uint8_t {
    kNone,
    // The disk has taken the id of a directory whose votes it may have lost.
    kAdopted,
    // The disk is one of those that have created the directory.
    kCreated,
  };

  explicit DirectoryId(const NodeContext& context)
      : context_(context), peers_(context.placement.node_names.size()) {}

  void load_id(const proto::StoredNode& node);
  void store_id(proto::StoredNode& node) const;
  // Empty while the disk is blank.
  const std::optional<uint64_t>& get_id() const { return id_; }
  void set_id(uint64_t id) { id_ = id; }

  // Draws the nonce unless the disk has one.
  void start_initialization();
  // The nonce is durable, so that the peers may use it.
  void publish_nonce() { published_nonce_ = nonce_; }
  bool is_initializing() const { return !id_ && nonce_ != 0; }
  // Whether every node is heard, and none has an id.
  bool are_all_disks_blank() const;

  proto::DiskClaim make_claim() const;
  // Records the claim of a peer with this placement.
  void observe_claim(NodeIndex node, const proto::DiskClaim& claim);
  // Gives a blank disk an id, if the claims allow.
  Change update_id();
  // Whether the latest claim of `node` has this disk's id, or both have none.
  bool matches_peer(NodeIndex node) const { return matches_claim(peers_[node].claim); }
  bool matches_claim(const proto::DiskClaim& claim) const;
  // False for a peer that has not been heard, or runs a release up to 0.5.0.
  bool has_timelines(NodeIndex node) const { return peers_[node].claim.has_timelines(); }

 private:
  struct Peer {
    proto::DiskClaim claim;
    TimePoint expiry_time = TimePoint::min();
  };

  // Returns the recent claims of the cluster file's nodes, with this node's own.
  std::vector<proto::DiskClaim> list_claims() const;
  size_t get_node_count() const;

  const NodeContext& context_;
  std::optional<uint64_t> id_;
  // Both are 0 unless the disk has accepted an initialization.
  uint64_t nonce_ = 0;
  uint64_t published_nonce_ = 0;
  // Indexed by NodeIndex.
  std::vector<Peer> peers_;
};

}  // namespace listcast::directory
