#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/random.h"
#include "cluster/cluster_keys.h"
#include "node/node_options.h"
#include "topology/topology.h"

namespace listcast::gateway {

// What a gateway has loaded from its files. Immutable, so threads share it.
struct GatewayConfig {
  std::shared_ptr<const topology::Topology> topology;
  // The gateway keys, and the token keys if it issues tokens.
  cluster::ClusterKeys keys;
  cluster::GatewayNode node;
};

// Throws cluster::ConfigError.
std::shared_ptr<const GatewayConfig> load_gateway_config(const node::NodeOptions& options,
                                                         bool issues_tokens);

// The results of both point into `config`.
std::vector<const cluster::GatewayNode*> list_gateways(const GatewayConfig& config);
// Returns this gateway and a few random others, first of its site. A refusal has to be cheap.
std::vector<const cluster::GatewayNode*> list_alternatives(const GatewayConfig& config,
                                                           Random& random);
// Returns the name, site and URL of each.
nlohmann::json describe_gateways(std::span<const cluster::GatewayNode* const> nodes);

// Whether a relay or a directory node has an IPv6 address for clients.
bool has_ipv6_nodes(const GatewayConfig& config);

// Returns the number of other gateways that its browsers use as standbys: those of its site, or
// else all.
size_t count_standby_peers(const GatewayConfig& config);

// Whether only this machine can reach the gateway.
bool is_local_gateway(const cluster::GatewayNode& node);

}  // namespace listcast::gateway
