#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/cluster_config.h"

namespace listcast::topology {

// Index into ClusterConfig::sites.
using SiteIndex = uint16_t;

// The hash of a machine's name. It does not depend on the other nodes.
using MachineId = uint32_t;

MachineId hash_machine_name(std::string_view machine_name);

// Returns the hash of a call name that selects relays and shard. Stable across versions.
uint64_t hash_call_name(std::string_view call_name);

// Returns the slot of the call's sessions, by which a relay assigns the call to a thread. Call ids
// are random, so the slot is independent of the hash that selects the relay.
constexpr uint8_t get_call_slot(CallId call) {
  return static_cast<uint8_t>(to_integer(call));
}

// The overlay that a cluster file implies. Every site divides the call-hash interval among its
// relays by weight. Immutable, so threads and clients share one instance.
class Topology {
 public:
  // `config` has passed validation.
  explicit Topology(cluster::ClusterConfig config);

  const cluster::ClusterConfig& get_config() const { return config_; }
  // Returns null for an id that is not in the cluster file.
  const cluster::RelayNode* find_relay(RelayId relay) const;
  std::optional<SiteIndex> find_site(std::string_view name) const;
  std::optional<SiteIndex> find_site(RelayId relay) const;
  std::optional<MachineId> find_machine(RelayId relay) const;
  std::span<const RelayId> get_site_relays(SiteIndex site) const { return site_relays_[site]; }

  // Returns the relays that `relay` keeps links to, in ascending order: its whole site, and in
  // each other site those whose ranges overlap its own, at least two. The relation is symmetric.
  std::vector<RelayId> list_neighbors(RelayId relay) const;

  // Returns the relays of `site` in a call's order of preference. The first covers the call's
  // hash. The rest follow in an order specific to the call, which spreads backups over the site.
  // Each machine has one relay in the order before any has two.
  std::vector<RelayId> rank_relays(SiteIndex site, uint64_t call_hash) const;
  // The same for gateways, by rendezvous hash, so a change of one gateway moves only its calls.
  std::vector<const cluster::GatewayNode*> rank_gateways(SiteIndex site, uint64_t call_hash) const;
  // Returns the other sites that have a relay: those of the region first, each group in an order
  // specific to the call, so that a failed site's clients spread over several sites.
  std::vector<SiteIndex> rank_other_sites(SiteIndex home_site, uint64_t call_hash) const;

  // Returns nothing for an unknown relay.
  std::optional<SocketAddress> find_client_address(RelayId relay) const;

 private:
  struct Placement {
    size_t config_index = 0;
    SiteIndex site = 0;
    MachineId machine = 0;
    // The relay covers [range_begin, range_end) of [0, 2^32).
    uint64_t range_begin = 0;
    uint64_t range_end = 0;
  };

  struct GatewayPlacement {
    size_t config_index = 0;
    uint64_t name_hash = 0;
    MachineId machine = 0;
  };

  const Placement* find_placement(RelayId relay) const;
  bool selects_neighbor(const Placement& relay, RelayId candidate) const;
  size_t find_covering_index(SiteIndex site, uint64_t point) const;

  cluster::ClusterConfig config_;
  std::vector<std::optional<Placement>> placements_;  // Indexed by RelayId
  std::vector<std::vector<RelayId>> site_relays_;     // In range order
  std::vector<std::vector<GatewayPlacement>> site_gateways_;
};

}  // namespace listcast::topology
