#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/random.h"
#include "cluster/cluster_keys.h"
#include "node/node_options.h"
#include "topology/topology.h"

namespace listcast::gateway {

struct GatewayOptions;

// What a gateway has loaded from its files. Immutable, so threads share it.
struct GatewayConfig {
  std::shared_ptr<const topology::Topology> topology;
  // The gateway keys, and the token keys if it issues tokens.
  cluster::ClusterKeys keys;
  cluster::GatewayNode node;
  std::vector<std::string> turn_urls;
};

// Throws cluster::ConfigError.
std::shared_ptr<const GatewayConfig> load_gateway_config(const GatewayOptions& gateway_options);

// Whether a relay or a directory node has an IPv6 address for clients.
bool has_ipv6_nodes(const GatewayConfig& config);

// Whether only this machine can reach the gateway.
bool is_local_gateway(const cluster::GatewayNode& node);

}  // namespace listcast::gateway
