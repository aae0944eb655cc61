#include "gateway/gateway_config.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/find_node.h"
#include "cluster/key_roles.h"
#include "cluster/keys_file.h"
#include "gateway/gateway_node.h"

namespace listcast::gateway {

std::shared_ptr<const GatewayConfig> load_gateway_config(const GatewayOptions& gateway_options) {
  const node::NodeOptions& options = gateway_options.node;
  const bool issues_tokens = gateway_options.issues_tokens;
  auto config = std::make_shared<GatewayConfig>();
  config->turn_urls = gateway_options.turn_urls;
  config->topology = std::make_shared<topology::Topology>(options.config_source->load_config());
  const cluster::ClusterKeys keys = cluster::load_cluster_keys(options.keys_file);
  cluster::require_keys(keys, cluster::KeyRole::kGateway);
  config->keys = cluster::select_keys(keys, cluster::KeyRole::kGateway);
  if (!keys.admin.empty() && !issues_tokens) {
    spdlog::warn("{} has the admin token; write this file with `listcast keys export gateway`",
                 options.keys_file.string());
  }
  const auto* node = cluster::find_node(config->topology->get_config().gateways, options.name);
  if (node == nullptr) {
    throw cluster::ConfigError(
        fmt::format("{}: no gateway is named {:?}", options.cluster_file.string(), options.name));
  }
  config->node = *node;
  if (!issues_tokens) return config;
  cluster::require_keys(keys, cluster::KeyRole::kBackend);
  config->keys.token = keys.token;
  if (!is_local_gateway(*node)) {
    throw cluster::ConfigError(fmt::format(
        "--issue-tokens needs a gateway that listens on loopback and has no url; {} listens on {}",
        node->name, node->http_address.get_listen_address().to_string()));
  }
  return config;
}

bool has_ipv6_nodes(const GatewayConfig& config) {
  const cluster::ClusterConfig& cluster = config.topology->get_config();
  const auto is_ipv4 = [](const auto& node) { return node.client_address.advertised.is_ipv4(); };
  return !std::ranges::all_of(cluster.relays, is_ipv4) ||
         !std::ranges::all_of(cluster.directories, is_ipv4);
}

bool is_local_gateway(const cluster::GatewayNode& node) {
  return node.http_address.get_listen_address().is_loopback() && node.url.empty();
}

}  // namespace listcast::gateway
