#pragma once

#include <memory>

#include "cluster/cluster_keys.h"
#include "topology/topology.h"

namespace listcast::relay {

// What a relay reads from the cluster and keys files. A reload replaces it.
struct RelayConfig {
  std::shared_ptr<const topology::Topology> topology;
  // `ticket` and `relay_link` are not empty.
  cluster::ClusterKeys keys;
};

}  // namespace listcast::relay
