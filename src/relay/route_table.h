#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "topology/topology.h"

namespace listcast::relay {

struct Route {
  // kNoRelay if there is no way at all.
  RelayId next_hop = kNoRelay;
  // False if the destination may be dead, in which case its backup is the better choice.
  bool is_confirmed = false;
  // The next hop is late or slow, and a backup that is neither is the better choice for now.
  bool is_suspect = false;

  bool is_better_than(const Route& other) const {
    return (is_confirmed && !other.is_confirmed) ||
           (next_hop != kNoRelay && other.next_hop == kNoRelay);
  }
};

// What a relay knows about one of its direct links.
struct LinkState {
  RelayId neighbor = kNoRelay;
  bool is_responsive = false;
  bool is_lossy = false;
  // A few of the neighbor's packet intervals are missing.
  bool is_suspect = false;
  // The round-trip time stands far above its minimum.
  bool is_slow = false;
  // The link has recently had a queue or heavy loss, so it has no room for another link's traffic.
  bool is_congested = false;
  // The link failed so recently that other relays may still advertise a dead neighbor.
  bool has_just_failed = false;
  // The link failed so recently that it would overtake the first packets on the detour.
  bool is_held_down = false;
  // The link was idle when another one failed, and has not answered since.
  bool is_unverified = false;
  // The topology no longer has the link. It stays until its media ends.
  bool is_obsolete = false;
  // The neighbor advertises no link, but still forwards.
  bool is_draining = false;
  Duration rtt{};
  // The neighbor's own usable links, ascending.
  std::vector<RelayId> advertised_relays;
  // Those of them that are congested, ascending.
  std::vector<RelayId> congested_relays;

  bool is_degraded() const { return is_suspect || is_slow; }
  bool is_congested_toward(RelayId destination) const {
    return is_congested || std::ranges::binary_search(congested_relays, destination);
  }
};

// Next hops per destination relay, from this relay's links and its neighbors' direct links. Its
// size depends on the number of relays only.
class RouteTable {
 public:
  RouteTable(std::shared_ptr<const topology::Topology> topology, RelayId self);

  // One entry per neighbor in the topology and per obsolete link, ascending.
  const std::vector<LinkState>& get_links() const { return links_; }
  // Returns the state of the link to `neighbor`, which exists, and invalidates the routes.
  LinkState& modify_link(RelayId neighbor);
  const LinkState* find_link(RelayId neighbor) const;
  // Changes with any link.
  uint64_t get_generation() const { return generation_; }
  void add_link(const LinkState& link);
  void remove_link(RelayId neighbor);

  // `destination` need not be in this relay's topology, which may be older than the sender's.
  Route find_route(RelayId destination) {
    const size_t index = to_integer(destination);
    if (index > kMaxRelayId) return {};
    if (index >= cache_.size() || cache_[index].generation != generation_)
      update_route(destination);
    return cache_[index].route;
  }
  // Whether this relay has no verified link, or no responsive link to another site.
  bool is_isolated() const;
  // Puts those of `neighbors` first that show most about the failure of the link to
  // `failed_neighbor`: the nearest link, the other links to its site, and one link to each site.
  void sort_for_probing(RelayId failed_neighbor, std::vector<RelayId>& neighbors) const;
  // In another site. In a cluster of one site, every relay counts.
  bool is_remote(RelayId relay) const;

 private:
  struct CachedRoute {
    Route route;
    uint64_t generation = 0;
  };

  void update_route(RelayId destination);
  Route compute_route(RelayId destination) const;
  template <typename Predicate>
  RelayId select_detour(RelayId destination, Predicate is_candidate) const;
  topology::SiteIndex get_site(RelayId relay) const;

  std::shared_ptr<const topology::Topology> topology_;
  RelayId self_;
  std::vector<LinkState> links_;
  std::vector<CachedRoute> cache_;  // Indexed by RelayId
  uint64_t generation_ = 1;
};

}  // namespace listcast::relay
