#include "client/paths/relay_ranking.h"

#include <algorithm>

namespace listcast::client {
namespace {

constexpr size_t kHomeRelayCount = 4;
constexpr size_t kRelayCountPerOtherSite = 2;
constexpr size_t kOtherSiteCount = 4;

void append_site_relays(const topology::Topology& topology, topology::SiteIndex site,
                        uint64_t call_hash, size_t count, std::vector<RelayId>& relays) {
  if (topology.get_site_relays(site).empty()) return;
  const std::vector<RelayId> ranking = topology.rank_relays(site, call_hash);
  relays.insert(relays.end(), ranking.begin(), ranking.begin() + std::min(count, ranking.size()));
}

}  // namespace

std::vector<RelayId> rank_candidate_relays(const topology::Topology& topology,
                                           topology::SiteIndex home_site, uint64_t call_hash) {
  std::vector<topology::SiteIndex> other_sites = topology.rank_other_sites(home_site, call_hash);
  other_sites.resize(std::min(other_sites.size(), kOtherSiteCount));

  std::vector<RelayId> relays;
  append_site_relays(topology, home_site, call_hash, kHomeRelayCount, relays);
  for (const topology::SiteIndex site : other_sites) {
    // With fewer sites, each contributes more.
    const size_t count = kRelayCountPerOtherSite * kOtherSiteCount / other_sites.size();
    append_site_relays(topology, site, call_hash, count, relays);
  }
  // The home site makes up for what a small cluster's other sites lack.
  for (const RelayId relay : topology.rank_relays(home_site, call_hash)) {
    if (relays.size() >= kHomeRelayCount + kRelayCountPerOtherSite * kOtherSiteCount) break;
    if (std::ranges::count(relays, relay) == 0) relays.push_back(relay);
  }
  return relays;
}

std::vector<RelayId> list_measurement_relays(const topology::Topology& topology,
                                             uint64_t call_hash) {
  std::vector<RelayId> relays;
  for (size_t site = 0; site < topology.get_config().sites.size(); ++site) {
    append_site_relays(topology, site, call_hash, kRelayCountPerOtherSite, relays);
  }
  return relays;
}

}  // namespace listcast::client
