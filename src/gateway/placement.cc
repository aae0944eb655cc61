#include "gateway/placement.h"

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/mix_bits.h"

namespace listcast::gateway {
namespace {

using Gateways = std::vector<const cluster::GatewayNode*>;

// A join passes over full ones, and a standby has to outlast the loss of a machine.
constexpr size_t kOwnSiteCount = 6;
constexpr size_t kMaxGatewayCount = 24;
constexpr size_t kMaxStandbySiteCount = 3;
// Leaves room for the other fields of `joined`.
constexpr size_t kMaxListSize = 3200;

size_t get_entry_size(const cluster::GatewayNode& node) {
  constexpr std::string_view kEmptyEntry =
      R"({"machine":4294967295,"name":"","site":"","url":""},)";
  return kEmptyEntry.size() + node.name.size() + node.site.size() + node.get_url().size();
}

topology::SiteIndex get_own_site(const GatewayConfig& config) {
  return config.topology->find_site(config.node.site).value_or(0);
}

// Returns a number in (0, 1) that is specific to the call and the site.
double hash_to_fraction(uint64_t call_hash, std::string_view site_name) {
  const uint64_t hash = mix_bits(call_hash ^ mix_bits(topology::hash_call_name(site_name)));
  return std::ldexp(static_cast<double>(hash >> 32) + 0.5, -32);
}

}  // namespace

Gateways rank_own_site(const GatewayConfig& config, std::string_view call_name) {
  return config.topology->rank_gateways(get_own_site(config), topology::hash_call_name(call_name));
}

const cluster::GatewayNode& find_preferred_gateway(const GatewayConfig& config,
                                                   std::string_view call_name) {
  return *rank_own_site(config, call_name).at(0);
}

std::vector<topology::SiteIndex> rank_standby_sites(
    const GatewayConfig& config, std::string_view call_name,
    std::span<const topology::SiteIndex> near_sites) {
  const topology::Topology& topology = *config.topology;
  const uint64_t call_hash = topology::hash_call_name(call_name);
  // A weighted rendezvous hash, so the loss of one site changes no other site's calls.
  std::multimap<double, topology::SiteIndex> ranking;
  size_t near_gateway_count = 0;
  for (const topology::SiteIndex site : near_sites) {
    const size_t gateway_count = topology.rank_gateways(site, call_hash).size();
    if (gateway_count == 0) continue;
    near_gateway_count += gateway_count;
    const double fraction = hash_to_fraction(call_hash, topology.get_config().sites[site].name);
    ranking.emplace(-std::log(fraction) / gateway_count, site);
  }
  std::vector<topology::SiteIndex> sites;
  // The loss of this site then gives no gateway more browsers than one of this site has.
  if (hash_to_fraction(call_hash, config.node.site) * rank_own_site(config, call_name).size() >
      near_gateway_count)
    return sites;
  for (const auto& [score, site] : ranking) {
    if (sites.size() < kMaxStandbySiteCount) sites.push_back(site);
  }
  return sites;
}

Gateways list_gateways(const GatewayConfig& config, std::string_view call_name,
                       std::span<const topology::SiteIndex> standby_sites) {
  const topology::Topology& topology = *config.topology;
  const uint64_t call_hash = topology::hash_call_name(call_name);
  std::vector<Gateways> rankings{topology.rank_gateways(get_own_site(config), call_hash)};
  for (const topology::SiteIndex site : standby_sites)
    rankings.push_back(topology.rank_gateways(site, call_hash));
  for (const topology::SiteIndex site :
       topology.rank_other_sites(get_own_site(config), call_hash)) {
    if (std::ranges::count(standby_sites, site) == 0)
      rankings.push_back(topology.rank_gateways(site, call_hash));
  }

  Gateways gateways;
  size_t size = get_entry_size(config.node);
  bool has_own_node = false;
  const auto add_gateway = [&](const Gateways& ranking, size_t rank) {
    if (rank >= ranking.size()) return;
    const bool is_own_node = ranking[rank]->name == config.node.name;
    const size_t next_size = size + get_entry_size(*ranking[rank]);
    if (!is_own_node &&
        (next_size > kMaxListSize || gateways.size() + !has_own_node >= kMaxGatewayCount))
      return;
    gateways.push_back(ranking[rank]);
    has_own_node |= is_own_node;
    if (!is_own_node) size = next_size;
  };
  for (size_t rank = 0; rank < kOwnSiteCount; ++rank) add_gateway(rankings[0], rank);
  for (size_t rank = 0; rank < kMaxGatewayCount; ++rank) {
    for (size_t index = 1; index < rankings.size(); ++index) add_gateway(rankings[index], rank);
    add_gateway(rankings[0], kOwnSiteCount + rank);
  }
  if (!has_own_node) gateways.push_back(&config.node);
  return gateways;
}

nlohmann::json describe_gateways(std::span<const cluster::GatewayNode* const> nodes) {
  auto gateways = nlohmann::json::array();
  for (const cluster::GatewayNode* node : nodes) {
    gateways.push_back({{"name", node->name},
                        {"site", node->site},
                        {"url", node->get_url()},
                        {"machine", topology::hash_machine_name(node->get_machine())}});
  }
  return gateways;
}

size_t count_standby_peers(const GatewayConfig& config) {
  const Gateways gateways = config.topology->rank_gateways(get_own_site(config), 0);
  std::set<std::string> machines;
  for (const cluster::GatewayNode* node : gateways) machines.insert(node->get_machine());
  if (machines.size() > 1) return machines.size() - 1;
  return (gateways.size() > 1 ? gateways.size() : config.topology->get_config().gateways.size()) -
         1;
}

}  // namespace listcast::gateway
