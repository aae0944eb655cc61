#pragma once

#include "cluster/generate.h"
#include "lab/layout/cluster_layout.h"

namespace listcast::lab {

// Returns the cluster file and keys for `layout`, with one monitor. The keys come from `random`.
cluster::GeneratedCluster generate_lab_cluster(const Scenario& scenario,
                                               const ClusterLayout& layout,
                                               const cluster::RelayConfig& relay_config,
                                               Random& random);

// Returns the cluster file of `gateway`, in which it reaches the other nodes through the proxy.
cluster::ClusterConfig create_gateway_view(cluster::ClusterConfig config,
                                           const ClusterLayout& layout, EndpointIndex gateway);

}  // namespace listcast::lab
