#include "directory/disk_identity.h"

#include <algorithm>

#include "directory/disk_origin.h"

namespace listcast::directory {
namespace {

using proto::DiskClaim;

// A peer sends ten claims per second.
constexpr Duration kClaimLifetime = 1s;

bool is_unsettled(const Shard& shard) {
  return !shard.handover.is_settled();
}

bool is_recovered(const DiskClaim& claim) {
  return claim.state() == DiskClaim::RECOVERED;
}

bool is_blank_or_recovered(const DiskClaim& claim) {
  return claim.state() == DiskClaim::BLANK || is_recovered(claim);
}

bool has_same_origin(const DiskClaim& left, const DiskClaim& right) {
  return compare_origins(left.origin(), right.origin()) == OriginRelation::kSame;
}

// Whether the data of the two disks may be of two directories.
bool has_origin_conflict(const DiskClaim& left, const DiskClaim& right) {
  return left.state() != DiskClaim::BLANK && right.state() != DiskClaim::BLANK &&
         (left.directory_id() == 0 || left.directory_id() != right.directory_id()) &&
         compare_origins(left.origin(), right.origin()) >= OriginRelation::kDisjoint;
}

bool has_origin_conflict(const std::vector<DiskClaim>& claims, const DiskClaim& claim) {
  return std::ranges::any_of(claims,
                             [&](const auto& other) { return has_origin_conflict(other, claim); });
}

// Whether the id has yet to reach one of the two disks. It is drawn only once every disk with data
// stores `is_upgrading`, and no disk clears that before every disk stores the id.
bool is_id_spreading(const DiskClaim& left, const DiskClaim& right) {
  return (left.directory_id() == 0 || right.directory_id() == 0) &&
         (has_same_origin(left, right) ||
          (left.is_upgrading() && right.is_upgrading() && !has_origin_conflict(left, right)));
}

bool is_same_directory(const DiskClaim& left, const DiskClaim& right) {
  return left.directory_id() == right.directory_id() ? !has_origin_conflict(left, right)
                                                     : is_id_spreading(left, right);
}

// Whether `claim` indicates that the disk of `own_claim`, which has no recovered shard, is not of
// its directory, or is a backup from before the id was drawn.
bool contradicts_id(const DiskClaim& claim, const DiskClaim& own_claim) {
  return !is_same_directory(claim, own_claim) &&
         (claim.directory_id() != 0 || is_recovered(claim) ||
          claim.state() == DiskClaim::UNRECOVERED);
}

NodeIndex find_first_replica(const Placement& placement) {
  NodeIndex first_node = placement.node_names.size();
  for (const std::vector<NodeIndex>& nodes : placement.shard_nodes)
    first_node = std::min(first_node, std::ranges::min(nodes));
  return first_node;
}

}  // namespace

void DiskIdentity::load_identity(const proto::StoredNode& node) {
  directory_id_ = node.directory_id();
  is_blank_ = node.is_blank();
  is_upgrading_ = node.is_upgrading();
  is_incomplete_ = node.is_incomplete();
  if (!is_blank_) origin_ = load_origin(node);
}

void DiskIdentity::store_identity(proto::StoredNode& node, bool has_recovered_shard) {
  if (has_recovered_shard) record_lineages(node);
  *node.mutable_origin() = origin_;
  stored_version_ = version_;
  node.set_directory_id(directory_id_);
  node.set_is_blank(is_blank_);
  node.set_is_upgrading(is_upgrading_);
  is_incomplete_ &= !std::ranges::all_of(context_.shards, &Shard::is_recovered);
  node.set_is_incomplete(is_incomplete_ && std::ranges::any_of(context_.shards, is_unsettled));
}

void DiskIdentity::record_lineages(const proto::StoredNode& node) {
  record_lineage(origin_, node.lineage_id(), peers_.size());
  for (const proto::StoredNode::Peer& peer : node.peers()) {
    const std::optional<NodeIndex> index = context_.placement.find_node_index(peer.name());
    if (index && context_.now < peers_[*index].expiry_time && !is_peer_blank(*index) &&
        matches_peer(*index)) {
      record_lineage(origin_, peer.seen_position().lineage_id(), peers_.size());
    }
  }
}

DiskClaim DiskIdentity::make_claim(NodeIndex destination) const {
  DiskClaim claim = make_full_claim();
  if (directory_id_ != 0 && peers_[destination].claim.directory_id() == directory_id_)
    claim.clear_origin();
  return claim;
}

DiskClaim DiskIdentity::make_full_claim() const {
  const auto is_empty = [](const Shard& shard) { return shard.registers.empty(); };
  DiskClaim claim;
  claim.set_directory_id(directory_id_);
  claim.set_is_upgrading(is_upgrading_);
  claim.set_has_pending_write(is_upgrading_ && durable_version_ != version_);
  *claim.mutable_origin() = origin_;
  claim.set_has_unsettled_shard(std::ranges::any_of(context_.shards, is_unsettled));
  claim.set_is_incomplete(is_incomplete_);
  if (is_blank_ ||
      (context_.shards.empty() && std::ranges::all_of(context_.other_shards, is_empty))) {
    claim.set_state(DiskClaim::BLANK);
  } else {
    claim.set_state(std::ranges::any_of(context_.shards, &Shard::is_recovered)
                        ? DiskClaim::RECOVERED
                        : DiskClaim::UNRECOVERED);
  }
  return claim;
}

bool DiskIdentity::observe_claim(NodeIndex node, const DiskClaim& claim) {
  // Without an origin, the claim was meant for this node's previous disk.
  const bool is_complete = claim.has_origin() || claim.directory_id() == directory_id_ ||
                           claim.state() == DiskClaim::UNKNOWN;
  peers_[node] = {claim, is_complete ? context_.now + kClaimLifetime : TimePoint::min()};
  if ((directory_id_ == 0 || claim.directory_id() == 0) &&
      compare_origins(origin_, claim.origin()) == OriginRelation::kSame) {
    merge_origin(origin_, claim.origin());
  }
  const auto is_shared = [&](const Shard& shard) {
    return std::ranges::count(shard.nodes, node) > 0;
  };
  // At a first start, a complete disk is recovered, and none of its shards has a blank replica.
  if (has_claim(node) && !claim.is_incomplete() &&
      (claim.state() == DiskClaim::UNRECOVERED ||
       (is_blank_ && std::ranges::any_of(context_.shards, is_shared)))) {
    is_incomplete_ = false;
  }
  return update_identity();
}

bool DiskIdentity::update_identity() {
  const uint64_t previous_version = version_;
  while (apply_claims()) ++version_;
  return version_ != previous_version;
}

bool DiskIdentity::apply_claims() {
  const Placement& placement = context_.placement;
  const DiskClaim own_claim = make_full_claim();
  const bool has_only_copies = context_.options.cluster->directory.replica_count == 1;
  if (directory_id_ == 0 && is_recovered(own_claim) && !std::exchange(is_upgrading_, true))
    return true;
  if (directory_id_ != 0 && own_claim.state() != DiskClaim::UNRECOVERED && !has_only_copies &&
      !is_upgrading_) {
    return false;
  }
  std::vector<NodeIndex> heard_nodes;
  std::vector<DiskClaim> claims;
  for (NodeIndex index = 0; index < peers_.size(); ++index) {
    if (index != placement.own_node && index != placement.removed_node &&
        context_.now < peers_[index].expiry_time) {
      heard_nodes.push_back(index);
      claims.push_back(peers_[index].claim);
    }
  }
  const size_t node_count = peers_.size() - (placement.removed_node ? 1 : 0);
  const bool awaits_id = directory_id_ == 0 && std::ranges::any_of(claims, [&](const auto& claim) {
                           return claim.directory_id() != 0 && has_same_origin(claim, own_claim);
                         });
  for (const DiskClaim& witness : claims) {
    if (awaits_id || !contradicts_id(witness, own_claim)) continue;
    // Unless one of them votes, the disks without an id may all be backups of this directory.
    if (witness.directory_id() == 0 && !is_recovered(witness) &&
        compare_origins(witness.origin(), origin_) != OriginRelation::kDifferent) {
      continue;
    }
    std::vector<NodeIndex> witnesses = heard_nodes;
    std::erase_if(witnesses, [&](NodeIndex node) {
      const DiskClaim& other = peers_[node].claim;
      // Without an id, an empty disk follows any donor.
      return other.directory_id() != witness.directory_id() || !contradicts_id(other, own_claim) ||
             has_origin_conflict(other, witness) ||
             (other.directory_id() == 0 && other.has_unsettled_shard());
    });
    if (witnesses.size() <= node_count / 2) continue;
    if (!has_only_copies) {
      is_foreign_ |= own_claim.state() == DiskClaim::UNRECOVERED && is_replaceable(witnesses);
    } else if (!is_blank_ && witness.directory_id() != 0) {
      // No peer could replace this disk's data, and none can receive it.
      directory_id_ = witness.directory_id();
      merge_origin(origin_, witness.origin());
      return true;
    }
  }
  if (is_foreign_) return false;
  const auto has_stored_id = [&](const DiskClaim& claim) {
    return claim.directory_id() == directory_id_ && !claim.has_pending_write();
  };
  const auto has_peer_with_flag = [&](bool is_upgrading) {
    return std::ranges::any_of(claims, [&](const DiskClaim& claim) {
      return has_stored_id(claim) && claim.is_upgrading() == is_upgrading;
    });
  };
  if (directory_id_ != 0) {
    const bool is_upgrade_complete =
        has_peer_with_flag(false) ||
        (claims.size() + 1 >= node_count && std::ranges::all_of(claims, has_stored_id));
    return is_upgrade_complete && has_stored_id(own_claim) && std::exchange(is_upgrading_, false);
  }
  const auto used_claim = std::ranges::find_if(
      claims, [](const DiskClaim& claim) { return claim.state() != DiskClaim::BLANK; });
  // The directory has no id yet, and this disk may share no shard with a donor.
  if (is_blank_ && claims.size() + 1 >= node_count && used_claim != claims.end() &&
      std::ranges::none_of(claims, &DiskClaim::directory_id) &&
      !has_origin_conflict(claims, *used_claim)) {
    join_upgrade(*used_claim);
    return true;
  }
  directory_id_ = select_id(claims, node_count);
  if (directory_id_ == 0) return false;
  is_blank_ = false;
  is_upgrading_ |= has_peer_with_flag(true);
  for (const DiskClaim& claim : claims) {
    if (claim.directory_id() == directory_id_) merge_origin(origin_, claim.origin());
  }
  return true;
}

bool DiskIdentity::is_replaceable(const std::vector<NodeIndex>& witnesses) const {
  const auto is_other_directory = [&](NodeIndex node) {
    const DiskClaim& claim = peers_[node].claim;
    // Each upgrade of the same backups draws another id.
    if (directory_id_ != 0 && claim.directory_id() != 0)
      return !origin_.is_upgraded() || !claim.origin().is_upgraded();
    return claim.directory_id() != 0 && !claim.origin().is_upgraded() &&
           !origin_.upgrade_lineage_ids().empty();
  };
  const auto has_other_copy = [&](const Shard* shard) {
    return shard->registers.empty() || std::ranges::any_of(witnesses, [&](NodeIndex node) {
             return std::ranges::count(shard->nodes, node) > 0 &&
                    !peers_[node].claim.has_unsettled_shard();
           });
  };
  return std::ranges::all_of(witnesses, is_other_directory) ||
         std::ranges::all_of(context_.shard_table, has_other_copy);
}

void DiskIdentity::join_upgrade(const DiskClaim& claim) {
  is_blank_ = false;
  is_upgrading_ = true;
  origin_.set_is_upgraded(true);
  merge_origin(origin_, claim.origin());
}

uint64_t DiskIdentity::select_id(const std::vector<DiskClaim>& claims, size_t node_count) const {
  const DiskClaim own_claim = make_full_claim();
  const bool has_all_claims = claims.size() + 1 >= node_count;
  for (const DiskClaim& claim : claims) {
    const uint64_t id = claim.directory_id();
    if (id == 0 || claim.has_pending_write() || has_origin_conflict(claim, own_claim)) continue;
    if (is_id_spreading(claim, own_claim)) return id;
    const auto count_claims = [&](uint64_t directory_id, DiskClaim::State state) -> size_t {
      return std::ranges::count_if(claims, [&](const DiskClaim& other) {
        return other.directory_id() == directory_id && other.state() == state;
      });
    };
    const size_t holder_count = std::ranges::count(claims, id, &DiskClaim::directory_id);
    const size_t blank_count = count_claims(0, DiskClaim::BLANK);
    if (is_blank_or_recovered(own_claim) && (is_recovered(claim) || holder_count > node_count / 2))
      return id;
    // No disk is known to be current, as when power fails while the id spreads.
    const bool is_undisputed =
        holder_count + blank_count + count_claims(0, DiskClaim::UNRECOVERED) == claims.size() &&
        !has_origin_conflict(claims, claim);
    const bool could_be_foreign = holder_count + blank_count > node_count / 2;
    if (has_all_claims && is_undisputed && !is_recovered(own_claim) &&
        (own_claim.state() == DiskClaim::BLANK || !could_be_foreign)) {
      return id;
    }
  }
  const bool is_first_node = context_.placement.own_node == find_first_replica(context_.placement);
  // A blank node first recovers from the peers that have data.
  const auto can_start_directory = [&](const DiskClaim& claim) {
    return claim.directory_id() == 0 && (claim.state() == DiskClaim::BLANK ||
                                         (is_recovered(own_claim) && is_recovered(claim) &&
                                          claim.is_upgrading() && !claim.has_pending_write()));
  };
  if (!is_first_node || !has_all_claims || !can_start_directory(own_claim) ||
      !std::ranges::all_of(claims, can_start_directory)) {
    return 0;
  }
  return context_.random() | 1;
}

bool DiskIdentity::observe_donor(NodeIndex node) {
  if (peers_[node].claim.state() == DiskClaim::BLANK || !is_blank_) return false;
  // A blank disk matches only a donor without an id.
  join_upgrade(peers_[node].claim);
  ++version_;
  return true;
}

bool DiskIdentity::matches_claim(const DiskClaim& claim) const {
  if (claim.state() == DiskClaim::UNKNOWN) return true;
  if (!claim.has_origin()) return claim.directory_id() == directory_id_;
  return is_same_directory(claim, make_full_claim());
}

}  // namespace listcast::directory
