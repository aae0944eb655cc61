#pragma once

#include "cluster/generate.h"

namespace listcast::discovery {

// Each site has one directory node and two gateways.
inline cluster::GeneratedCluster make_cluster(uint32_t site_count, uint32_t relays_per_site) {
  cluster::ClusterSpec spec;
  for (uint32_t index = 0; index < site_count; ++index)
    spec.sites.push_back({"site-" + std::to_string(index), "europe", relays_per_site, 1, 2});
  SeededRandom random(1);
  uint32_t last_ip = 0x0a000000;
  return cluster::generate_cluster(
      spec,
      [&](auto&&...) { return cluster::NodeAddress{SocketAddress::from_ipv4(++last_ip, 7000)}; },
      random);
}

}  // namespace listcast::discovery
