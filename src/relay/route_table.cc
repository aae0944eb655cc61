#include "relay/route_table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <tuple>

namespace listcast::relay {
namespace {

// Detours whose first links are this close in round-trip time share the load.
constexpr Duration kRttResolution = 20ms;
constexpr topology::SiteIndex kUnknownSite = UINT16_MAX;

}  // namespace

RouteTable::RouteTable(std::shared_ptr<const topology::Topology> topology, RelayId self)
    : topology_(std::move(topology)), self_(self) {
  for (const RelayId neighbor : topology_->list_neighbors(self)) links_.push_back({neighbor});
}

const LinkState* RouteTable::find_link(RelayId neighbor) const {
  const auto link = std::ranges::lower_bound(links_, neighbor, {}, &LinkState::neighbor);
  return link != links_.end() && link->neighbor == neighbor ? &*link : nullptr;
}

LinkState& RouteTable::modify_link(RelayId neighbor) {
  ++generation_;
  return links_[find_link(neighbor) - links_.data()];
}

void RouteTable::add_link(const LinkState& link) {
  ++generation_;
  links_.insert(std::ranges::lower_bound(links_, link.neighbor, {}, &LinkState::neighbor), link);
}

void RouteTable::remove_link(RelayId neighbor) {
  ++generation_;
  std::erase_if(links_, [&](const LinkState& link) { return link.neighbor == neighbor; });
}

topology::SiteIndex RouteTable::get_site(RelayId relay) const {
  return topology_->find_site(relay).value_or(kUnknownSite);
}

// Returns the best responsive neighbor that satisfies `is_candidate`. A clean link beats a lossy or
// slow one, the destination's site beats ours, and ours beats a third.
template <typename Predicate>
RelayId RouteTable::select_detour(RelayId destination, Predicate is_candidate) const {
  RelayId best = kNoRelay;
  std::tuple<bool, bool, bool, int64_t, uint32_t> best_rank;
  for (const LinkState& link : links_) {
    if (!link.is_responsive || link.neighbor == destination || !is_candidate(link)) continue;
    const topology::SiteIndex site = get_site(link.neighbor);
    const uint32_t spread = (to_integer(link.neighbor) * 0x9e3779b1U ^
                             (to_integer(self_) << 16 | to_integer(destination))) *
                            0x85ebca6bU;
    const std::tuple rank{link.is_lossy || link.is_degraded(), site != get_site(destination),
                          site != get_site(self_), link.rtt / kRttResolution, spread};
    if (best == kNoRelay || rank < best_rank) {
      best = link.neighbor;
      best_rank = rank;
    }
  }
  return best;
}

void RouteTable::update_route(RelayId destination) {
  Route route = compute_route(destination);
  // A draining neighbor is a detour only if no other link leaves this site.
  if (route.next_hop == kNoRelay && destination != kNoRelay &&
      std::ranges::none_of(links_, [&](const LinkState& link) {
        return link.is_responsive && !link.is_draining && is_remote(link.neighbor);
      })) {
    route.next_hop = select_detour(destination, std::mem_fn(&LinkState::is_draining));
  }
  route.is_suspect = route.next_hop != kNoRelay && find_link(route.next_hop)->is_degraded();
  cache_.resize(std::max<size_t>(cache_.size(), to_integer(destination) + 1));
  cache_[to_integer(destination)] = {route, generation_};
}

Route RouteTable::compute_route(RelayId destination) const {
  const topology::SiteIndex site = get_site(destination);
  if (destination == kNoRelay) return {};
  const auto advertises_destination = [&](const LinkState& link) {
    return std::ranges::binary_search(link.advertised_relays, destination);
  };
  const auto is_in_site = [&](RelayId relay) { return get_site(relay) == site; };

  const LinkState* direct = find_link(destination);
  const bool has_direct_link = direct != nullptr && direct->is_responsive;
  if (has_direct_link && !direct->is_held_down) {
    const RelayId clean_detour = !direct->is_lossy && !direct->is_slow
                                     ? kNoRelay
                                     : select_detour(destination, [&](const LinkState& link) {
                                         return !link.is_lossy && !link.is_degraded() &&
                                                advertises_destination(link) &&
                                                !link.is_congested_toward(destination);
                                       });
    return {clean_detour != kNoRelay ? clean_detour : destination, true};
  }
  if (const RelayId detour = select_detour(destination, advertises_destination);
      detour != kNoRelay) {
    return {detour, direct == nullptr || !direct->has_just_failed};
  }
  if (has_direct_link) return {destination, false};
  if (site == get_site(self_)) return {};
  if (site == kUnknownSite) {
    // This relay has missed a change of the cluster file. A neighbor that advertises another
    // unknown relay has not.
    const auto has_newer_topology = [&](const LinkState& link) {
      return std::ranges::any_of(link.advertised_relays, is_in_site);
    };
    return {select_detour(destination, has_newer_topology), false};
  }
  // No neighbor has a link to the destination. Its site knows best what to do.
  if (const RelayId entry = select_detour(
          destination, [&](const LinkState& link) { return is_in_site(link.neighbor); });
      entry != kNoRelay) {
    return {entry, false};
  }
  const auto id_range = std::ranges::minmax(topology_->get_site_relays(site));
  const auto advertises_site = [&](const LinkState& link) {
    return std::any_of(std::ranges::lower_bound(link.advertised_relays, id_range.min),
                       std::ranges::upper_bound(link.advertised_relays, id_range.max), is_in_site);
  };
  return {select_detour(destination, advertises_site), false};
}

void RouteTable::sort_for_probing(RelayId failed_neighbor, std::vector<RelayId>& neighbors) const {
  std::ranges::stable_sort(neighbors, {}, [&](RelayId relay) { return find_link(relay)->rtt; });
  absl::flat_hash_map<topology::SiteIndex, size_t> link_counts;
  absl::flat_hash_map<RelayId, size_t> ranks;
  for (const RelayId relay : neighbors) {
    const bool is_detour = is_remote(relay) && get_site(relay) == get_site(failed_neighbor);
    const size_t site_rank = ++link_counts[get_site(relay)];
    ranks[relay] = is_detour || relay == neighbors.front() ? 0 : site_rank;
  }
  std::ranges::stable_sort(neighbors, {}, [&](RelayId relay) { return ranks.at(relay); });
}

bool RouteTable::is_remote(RelayId relay) const {
  return topology_->get_config().sites.size() == 1 || get_site(relay) != get_site(self_);
}

bool RouteTable::is_isolated() const {
  bool has_verified_link = false;
  bool has_remote_link = false;
  absl::flat_hash_set<topology::SiteIndex> failed_sites;
  for (const LinkState& link : links_) {
    const bool is_verified = link.is_responsive && !link.is_unverified;
    has_verified_link |= is_verified;
    if (!is_remote(link.neighbor)) continue;
    if (is_verified) return false;
    has_remote_link |= link.is_responsive;
    if (!link.is_responsive && link.has_just_failed) failed_sites.insert(get_site(link.neighbor));
  }
  // Links to several sites that fail together are evidence enough that this site is cut off.
  return !links_.empty() && (!has_verified_link || !has_remote_link || failed_sites.size() > 1);
}

}  // namespace listcast::relay
