#include "directory/disk_identity.h"

#include <algorithm>

namespace listcast::directory {
namespace {

using proto::DiskClaim;

// A peer sends ten claims per second.
constexpr Duration kClaimLifetime = 1s;

bool is_recovered(const DiskClaim& claim) {
  return claim.state() == DiskClaim::RECOVERED;
}

bool is_blank_or_recovered(const DiskClaim& claim) {
  return claim.state() == DiskClaim::BLANK || is_recovered(claim);
}

// Whether the id has yet to reach one of the two disks. It is drawn only once every disk with data
// stores `is_upgrading`, and no disk clears that before every disk stores the id.
bool is_id_spreading(const DiskClaim& left, const DiskClaim& right) {
  return (left.directory_id() == 0 || right.directory_id() == 0) && left.is_upgrading() &&
         right.is_upgrading();
}

// Whether `claim` indicates that the disk of `own_claim`, which has no recovered shard, is not of
// its directory, or is a backup from before the id was drawn.
bool contradicts_id(const DiskClaim& claim, const DiskClaim& own_claim) {
  return claim.directory_id() != own_claim.directory_id() && !is_id_spreading(claim, own_claim) &&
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
}

void DiskIdentity::store_identity(proto::StoredNode& node) {
  stored_version_ = version_;
  node.set_directory_id(directory_id_);
  node.set_is_blank(is_blank_);
  node.set_is_upgrading(is_upgrading_);
  is_incomplete_ &= !std::ranges::all_of(context_.shards, &Shard::is_recovered);
  node.set_is_incomplete(is_incomplete_);
}

DiskClaim DiskIdentity::make_claim() const {
  const auto is_empty = [](const Shard& shard) { return shard.registers.empty(); };
  DiskClaim claim;
  claim.set_directory_id(directory_id_);
  claim.set_is_upgrading(is_upgrading_);
  claim.set_has_pending_write(is_upgrading_ && durable_version_ != version_);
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
  peers_[node] = {claim, context_.now + kClaimLifetime};
  return update_identity();
}

bool DiskIdentity::update_identity() {
  const uint64_t previous_version = version_;
  while (apply_claims()) ++version_;
  return version_ != previous_version;
}

bool DiskIdentity::apply_claims() {
  const Placement& placement = context_.placement;
  const DiskClaim own_claim = make_claim();
  const bool has_only_copies = context_.options.cluster->directory.replica_count == 1;
  if (directory_id_ == 0 && is_recovered(own_claim) && !std::exchange(is_upgrading_, true))
    return true;
  if (directory_id_ != 0 && own_claim.state() != DiskClaim::UNRECOVERED && !has_only_copies &&
      !is_upgrading_) {
    return false;
  }
  std::vector<DiskClaim> claims;
  for (NodeIndex index = 0; index < peers_.size(); ++index) {
    if (index != placement.own_node && index != placement.removed_node &&
        context_.now < peers_[index].expiry_time) {
      claims.push_back(peers_[index].claim);
    }
  }
  const size_t node_count = peers_.size() - (placement.removed_node ? 1 : 0);
  for (const DiskClaim& witness : claims) {
    // Unless one of them votes, the disks without an id may all be backups of this directory.
    if (witness.directory_id() == 0 && !is_recovered(witness)) continue;
    const size_t witness_count = std::ranges::count_if(claims, [&](const DiskClaim& other) {
      return other.directory_id() == witness.directory_id() && contradicts_id(other, own_claim);
    });
    if (witness_count <= node_count / 2) continue;
    if (!has_only_copies) {
      is_foreign_ |= own_claim.state() == DiskClaim::UNRECOVERED;
    } else if (!is_blank_ && witness.directory_id() != 0) {
      // No peer could replace this disk's data, and none can receive it.
      directory_id_ = witness.directory_id();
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
  const auto is_used = [](const DiskClaim& claim) { return claim.state() != DiskClaim::BLANK; };
  // The directory has no id yet, and this disk may share no shard with a donor.
  if (is_blank_ && claims.size() + 1 >= node_count && std::ranges::any_of(claims, is_used) &&
      std::ranges::none_of(claims, &DiskClaim::directory_id)) {
    is_blank_ = false;
    return is_upgrading_ = true;
  }
  directory_id_ = select_id(claims, node_count);
  if (directory_id_ == 0) return false;
  is_blank_ = false;
  is_upgrading_ |= has_peer_with_flag(true);
  return true;
}

uint64_t DiskIdentity::select_id(const std::vector<DiskClaim>& claims, size_t node_count) const {
  const DiskClaim own_claim = make_claim();
  const bool has_all_claims = claims.size() + 1 >= node_count;
  for (const DiskClaim& claim : claims) {
    const uint64_t id = claim.directory_id();
    if (id == 0 || claim.has_pending_write()) continue;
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
        holder_count + blank_count + count_claims(0, DiskClaim::UNRECOVERED) == claims.size();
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
  if (peers_[node].claim.state() == DiskClaim::BLANK || !std::exchange(is_blank_, false))
    return false;
  // A blank disk matches only a donor without an id.
  is_upgrading_ = true;
  ++version_;
  return true;
}

bool DiskIdentity::matches_claim(const DiskClaim& claim) const {
  return claim.directory_id() == directory_id_ || claim.state() == DiskClaim::UNKNOWN ||
         is_id_spreading(claim, make_claim());
}

}  // namespace listcast::directory
