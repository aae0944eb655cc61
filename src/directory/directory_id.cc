#include "directory/directory_id.h"

#include <algorithm>

namespace listcast::directory {
namespace {

using proto::DiskClaim;

std::optional<uint64_t> get_claimed_id(const DiskClaim& claim) {
  if (claim.state() == DiskClaim::BLANK && claim.directory_id() == 0) return std::nullopt;
  return claim.directory_id();
}

bool is_blank(const DiskClaim& claim) {
  return !get_claimed_id(claim);
}

// Returns nothing unless each claim has a nonce, and none has another id than their sum.
std::optional<uint64_t> sum_nonces(const std::vector<DiskClaim>& claims) {
  uint64_t sum = 0;
  for (const DiskClaim& claim : claims) sum += claim.initialization_nonce();
  const bool is_valid = std::ranges::all_of(claims, [&](const DiskClaim& claim) {
    return claim.initialization_nonce() != 0 && get_claimed_id(claim).value_or(sum) == sum;
  });
  return is_valid ? std::optional(sum) : std::nullopt;
}

// Returns the id of a voting node, of most nodes, or of all nodes that have one.
std::optional<uint64_t> select_id(const std::vector<DiskClaim>& claims, size_t node_count) {
  const size_t blank_count = std::ranges::count_if(claims, is_blank);
  for (const DiskClaim& claim : claims) {
    const std::optional<uint64_t> id = get_claimed_id(claim);
    const size_t holder_count = std::ranges::count(claims, id, get_claimed_id);
    if (id && (claim.state() == DiskClaim::RECOVERED || holder_count > node_count / 2 ||
               holder_count + blank_count == node_count)) {
      return id;
    }
  }
  return std::nullopt;
}

}  // namespace

void DirectoryId::load_id(const proto::StoredNode& node) {
  if (!node.is_blank()) id_ = node.directory_id();
  published_nonce_ = nonce_ = node.initialization_nonce();
}

void DirectoryId::store_id(proto::StoredNode& node) const {
  node.set_directory_id(id_.value_or(0));
  node.set_is_blank(!id_);
  node.set_initialization_nonce(nonce_);
}

void DirectoryId::start_initialization() {
  if (nonce_ == 0) nonce_ = context_.random() | 1;
}

bool DirectoryId::are_all_disks_blank() const {
  return std::cmp_equal(std::ranges::count_if(list_claims(), is_blank), get_node_count());
}

DiskClaim DirectoryId::make_claim() const {
  DiskClaim claim;
  claim.set_directory_id(id_.value_or(0));
  claim.set_state(!id_ ? DiskClaim::BLANK
                  : std::ranges::any_of(context_.shards, &Shard::is_recovered)
                      ? DiskClaim::RECOVERED
                      : DiskClaim::UNRECOVERED);
  claim.set_origin("");
  claim.set_has_timelines(true);
  claim.set_initialization_nonce(published_nonce_);
  return claim;
}

void DirectoryId::observe_claim(NodeIndex node, const DiskClaim& claim) {
  peers_[node] = {claim, context_.now + kChallengeLifetime};
}

DirectoryId::Change DirectoryId::update_id() {
  if (id_ || nonce_ != published_nonce_) return Change::kNone;
  const std::vector<DiskClaim> claims = list_claims();
  if (nonce_ != 0) {
    if (claims.size() < get_node_count()) return Change::kNone;
    id_ = sum_nonces(claims);
    if (id_) return Change::kCreated;
    // That claim may predate its nonce. If its disk was lost instead, it takes the id first.
    const auto lacks_nonce = [](const DiskClaim& claim) {
      return is_blank(claim) && claim.initialization_nonce() == 0;
    };
    if (std::ranges::any_of(claims, lacks_nonce)) return Change::kNone;
  }
  id_ = select_id(claims, get_node_count());
  return id_ ? Change::kAdopted : Change::kNone;
}

bool DirectoryId::matches_claim(const DiskClaim& claim) const {
  return get_claimed_id(claim) == id_;
}

std::vector<DiskClaim> DirectoryId::list_claims() const {
  const Placement& placement = context_.placement;
  std::vector<DiskClaim> claims;
  for (NodeIndex node = 0; node < peers_.size(); ++node) {
    if (node == placement.removed_node) continue;
    if (node == placement.own_node) claims.push_back(make_claim());
    if (context_.now < peers_[node].expiry_time) claims.push_back(peers_[node].claim);
  }
  return claims;
}

size_t DirectoryId::get_node_count() const {
  return peers_.size() - (context_.placement.removed_node ? 1 : 0);
}

}  // namespace listcast::directory
