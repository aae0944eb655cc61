#include "topology/topology.h"

#include <sodium.h>

#include <algorithm>
#include <map>

namespace listcast::topology {
namespace {

constexpr uint64_t kIntervalSize = uint64_t{1} << 32;

// SipHash-2-4 with a public, all-zero key.
uint64_t hash_bytes(ByteView bytes) {
  const std::array<uint8_t, crypto_shorthash_KEYBYTES> key{};
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&hash), bytes.data(), bytes.size(), key.data());
  return hash;
}

uint64_t hash_pair(uint64_t first, uint64_t second) {
  const std::array values{first, second};
  return hash_bytes({reinterpret_cast<const uint8_t*>(values.data()), sizeof(values)});
}

template <typename Node>
struct RankedNode {
  uint64_t score = 0;
  Node node{};
  MachineId machine = 0;
  // The nodes of its machine that have a lower score.
  size_t sibling_count = 0;
};

// Returns each machine's node with the lowest score, then each machine's second, and so on.
template <typename Node>
std::vector<Node> interleave_machines(std::vector<RankedNode<Node>> nodes) {
  std::ranges::stable_sort(nodes, {}, &RankedNode<Node>::score);
  std::map<MachineId, size_t> node_counts;
  for (RankedNode<Node>& node : nodes) node.sibling_count = node_counts[node.machine]++;
  std::ranges::stable_sort(nodes, {}, &RankedNode<Node>::sibling_count);
  std::vector<Node> ranking(nodes.size());
  std::ranges::transform(nodes, ranking.begin(), &RankedNode<Node>::node);
  return ranking;
}

}  // namespace

MachineId hash_machine_name(std::string_view machine_name) {
  return static_cast<MachineId>(hash_bytes(as_bytes(machine_name)));
}

uint64_t hash_call_name(std::string_view call_name) {
  return hash_bytes(as_bytes(call_name));
}

Topology::Topology(cluster::ClusterConfig config)
    : config_(std::move(config)),
      site_relays_(config_.sites.size()),
      site_gateways_(config_.sites.size()) {
  for (size_t index = 0; index < config_.gateways.size(); ++index) {
    const cluster::GatewayNode& gateway = config_.gateways[index];
    site_gateways_[find_site(gateway.site).value()].push_back(
        {index, hash_bytes(as_bytes(gateway.name)), hash_machine_name(gateway.get_machine())});
  }
  for (size_t index = 0; index < config_.relays.size(); ++index) {
    const cluster::RelayNode& relay = config_.relays[index];
    const SiteIndex site = find_site(relay.site).value();
    placements_.resize(std::max<size_t>(placements_.size(), to_integer(relay.id) + 1));
    placements_[to_integer(relay.id)] = {
        .config_index = index, .site = site, .machine = hash_machine_name(relay.get_machine())};
    site_relays_[site].push_back(relay.id);
  }
  for (std::vector<RelayId>& relays : site_relays_) {
    std::ranges::sort(relays);
    double total_weight = 0;
    for (const RelayId relay : relays) total_weight += find_relay(relay)->weight;
    double weight_sum = 0;
    for (const RelayId relay : relays) {
      Placement& placement = *placements_[to_integer(relay)];
      placement.range_begin = static_cast<uint64_t>(weight_sum / total_weight * kIntervalSize);
      weight_sum += find_relay(relay)->weight;
      placement.range_end = static_cast<uint64_t>(weight_sum / total_weight * kIntervalSize);
    }
  }
}

const Topology::Placement* Topology::find_placement(RelayId relay) const {
  const size_t index = to_integer(relay);
  return index < placements_.size() && placements_[index] ? &*placements_[index] : nullptr;
}

const cluster::RelayNode* Topology::find_relay(RelayId relay) const {
  const Placement* placement = find_placement(relay);
  return placement != nullptr ? &config_.relays[placement->config_index] : nullptr;
}

std::optional<SiteIndex> Topology::find_site(std::string_view name) const {
  const auto site = std::ranges::find(config_.sites, name, &cluster::Site::name);
  if (site == config_.sites.end()) return std::nullopt;
  return site - config_.sites.begin();
}

std::optional<SiteIndex> Topology::find_site(RelayId relay) const {
  const Placement* placement = find_placement(relay);
  return placement != nullptr ? std::optional(placement->site) : std::nullopt;
}

std::optional<MachineId> Topology::find_machine(RelayId relay) const {
  const Placement* placement = find_placement(relay);
  return placement != nullptr ? std::optional(placement->machine) : std::nullopt;
}

size_t Topology::find_covering_index(SiteIndex site, uint64_t point) const {
  const std::vector<RelayId>& relays = site_relays_[site];
  return std::ranges::partition_point(
             relays, [&](RelayId relay) { return find_placement(relay)->range_end <= point; }) -
         relays.begin();
}

bool Topology::selects_neighbor(const Placement& relay, RelayId candidate) const {
  const Placement& other = *find_placement(candidate);
  if (other.site == relay.site) return true;
  if (other.range_begin < relay.range_end && relay.range_begin < other.range_end) return true;
  // The successor of the first overlapping relay guarantees a second link into the site.
  const std::vector<RelayId>& relays = site_relays_[other.site];
  const size_t first_index = find_covering_index(other.site, relay.range_begin);
  return candidate == relays[(first_index + 1) % relays.size()];
}

std::vector<RelayId> Topology::list_neighbors(RelayId relay) const {
  std::vector<RelayId> neighbors;
  const Placement* placement = find_placement(relay);
  if (placement == nullptr) return neighbors;
  for (const cluster::RelayNode& other : config_.relays) {
    if (other.id != relay && (selects_neighbor(*placement, other.id) ||
                              selects_neighbor(*find_placement(other.id), relay))) {
      neighbors.push_back(other.id);
    }
  }
  std::ranges::sort(neighbors);
  return neighbors;
}

std::vector<RelayId> Topology::rank_relays(SiteIndex site, uint64_t call_hash) const {
  const std::vector<RelayId>& relays = site_relays_[site];
  if (relays.empty()) return {};
  const RelayId covering = relays[find_covering_index(site, call_hash >> 32)];
  std::vector<RankedNode<RelayId>> nodes;
  nodes.reserve(relays.size());
  for (const RelayId relay : relays) {
    nodes.push_back({relay == covering ? 0 : hash_pair(call_hash, to_integer(relay)), relay,
                     find_placement(relay)->machine});
  }
  return interleave_machines(std::move(nodes));
}

std::vector<const cluster::GatewayNode*> Topology::rank_gateways(SiteIndex site,
                                                                 uint64_t call_hash) const {
  std::vector<RankedNode<const cluster::GatewayNode*>> nodes;
  nodes.reserve(site_gateways_[site].size());
  for (const GatewayPlacement& gateway : site_gateways_[site]) {
    nodes.push_back({hash_pair(call_hash, gateway.name_hash),
                     &config_.gateways[gateway.config_index], gateway.machine});
  }
  return interleave_machines(std::move(nodes));
}

std::vector<SiteIndex> Topology::rank_other_sites(SiteIndex home_site, uint64_t call_hash) const {
  const std::vector<cluster::Site>& sites = config_.sites;
  std::vector<SiteIndex> other_sites;
  for (size_t site = 0; site < sites.size(); ++site) {
    if (site != home_site && !site_relays_[site].empty()) other_sites.push_back(site);
  }
  const auto distant_sites = std::stable_partition(
      other_sites.begin(), other_sites.end(),
      [&](auto site) { return sites[site].region == sites[home_site].region; });
  // The modulus is prime so that the rotation is independent of the shard choice.
  const auto rotate_by_call = [&](auto begin, auto end) {
    if (begin != end) std::rotate(begin, begin + call_hash % 65521 % (end - begin), end);
  };
  rotate_by_call(other_sites.begin(), distant_sites);
  rotate_by_call(distant_sites, other_sites.end());
  return other_sites;
}

std::optional<SocketAddress> Topology::find_client_address(RelayId relay) const {
  const cluster::RelayNode* node = find_relay(relay);
  return node != nullptr ? std::optional(node->client_address.advertised) : std::nullopt;
}

}  // namespace listcast::topology
