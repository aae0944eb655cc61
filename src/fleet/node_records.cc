#include "fleet/node_records.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/config_error.h"
#include "cluster/edit.h"
#include "cluster/find_node.h"

namespace listcast::fleet {
namespace {

using cluster::ClusterConfig;
using cluster::find_node;
using cluster::RelayNode;
using FormerRelay = std::pair<uint64_t, RelayId>;

// The owner of a node that has registered, but whose record a restore has lost.
constexpr uint64_t kUnknownOwner = 0;

uint64_t hash_node(const auto& node) {
  return compute_digest("node", fmt::format("{} {}", node.site, node.name));
}

// A process without a secret is known by its address.
uint64_t identify_caller(const Caller& caller) {
  return caller.owner.value_or(compute_digest("host", caller.host));
}

bool is_on_gateway_host(const cluster::GatewayNode& gateway, const Caller& caller) {
  const std::optional<SocketAddress> source = SocketAddress::parse_host(caller.host, 0);
  return source && std::ranges::any_of(std::array{gateway.media_address, gateway.admin_address},
                                       [&](const cluster::NodeAddress& address) {
                                         return address.advertised.ip == source->ip ||
                                                address.get_listen_address().ip == source->ip;
                                       });
}

std::optional<uint64_t> find_owner(const NodeRecords& records, const Registration& registration) {
  const auto entry = records.owners.find(hash_node(registration));
  return entry == records.owners.end() ? std::nullopt : std::optional(entry->second);
}

[[noreturn]] void refuse_foreign_entry(const std::string& name, std::string_view reason) {
  throw cluster::ConfigError(fmt::format(
      "{0} {1}; `listcast cluster remove-relay` or `remove-gateway` removes it", name, reason));
}

// Returns the relays of `nodes` that `others` lacks.
std::vector<RelayNode> subtract_relays(std::vector<RelayNode> nodes,
                                       const std::vector<RelayNode>& others) {
  std::set<std::string_view> names;
  for (const RelayNode& relay : others) names.insert(relay.name);
  std::erase_if(nodes, [&](const RelayNode& relay) { return names.contains(relay.name); });
  return nodes;
}

RelayId allocate_unreserved_id(StoredState& state) {
  ClusterConfig& config = state.file.config;
  ClusterConfig reserved{.relays = config.relays, .revision = config.revision};
  for (const auto& [node, id] : state.records.former_relays) reserved.relays.push_back({.id = id});
  const RelayId id = cluster::allocate_relay_id(reserved);
  config.revision = reserved.revision;
  return id;
}

}  // namespace

void apply_registration(StoredState& state, const Registration& registration,
                        const Caller& caller) {
  ClusterConfig& config = state.file.config;
  const ClusterConfig previous = config;
  register_node(config, registration);
  const std::optional<uint64_t> owner = find_owner(state.records, registration);
  if (const auto* gateway = find_node(previous.gateways, registration.name);
      gateway != nullptr && registration.is_gateway) {
    const bool is_foreign = !owner && !is_on_gateway_host(*gateway, caller);
    const bool is_taken = caller.is_entry_running && (!caller.owner || owner != caller.owner);
    if ((is_foreign || is_taken) && config == previous) return;
    if (is_foreign) refuse_foreign_entry(gateway->name, "was listed by an operator");
    if (is_taken) {
      throw cluster::ConfigError(
          fmt::format("{} already runs at {}; stop it, or choose another --name", gateway->name,
                      gateway->media_address.advertised.to_string()));
    }
  }
  state.records.owners[hash_node(registration)] = identify_caller(caller);
  if (config.relays.size() == previous.relays.size()) return;
  const auto& former_relays = state.records.former_relays;
  const auto former =
      std::ranges::find(former_relays, hash_node(registration), &FormerRelay::first);
  // A restore can bring a later file than the records.
  if (former == former_relays.end() ||
      std::ranges::count(previous.relays, former->second, &RelayNode::id) > 0)
    return;
  config.relays.back().id = former->second;
}

void apply_deregistration(StoredState& state, const Registration& registration,
                          const Caller& caller) {
  ClusterConfig& config = state.file.config;
  const ClusterConfig previous = config;
  deregister_node(config, registration);
  const std::optional<uint64_t> owner = find_owner(state.records, registration);
  if (config == previous || owner == identify_caller(caller)) return;
  if (owner && owner != kUnknownOwner && caller.owner)
    refuse_foreign_entry(registration.name, "has been registered by another process");
  if (registration.is_gateway &&
      !is_on_gateway_host(*find_node(previous.gateways, registration.name), caller))
    refuse_foreign_entry(registration.name, "is on another host than the request's");
}

void recover_owners(const cluster::VersionedConfig& earlier, const ClusterConfig& operator_config,
                    StoredState& state) {
  const bool has_operator_change = state.file.merged_files != earlier.merged_files;
  for (const cluster::GatewayNode& gateway : state.file.config.gateways) {
    if (find_node(earlier.config.gateways, gateway.name) == nullptr &&
        (!has_operator_change || find_node(operator_config.gateways, gateway.name) == nullptr))
      state.records.owners.emplace(hash_node(gateway), kUnknownOwner);
  }
}

void update_records(const ClusterConfig& previous, StoredState& state) {
  ClusterConfig& config = state.file.config;
  auto& former_relays = state.records.former_relays;
  for (const RelayNode& relay : subtract_relays(previous.relays, config.relays)) {
    former_relays.emplace_back(hash_node(relay), relay.id);
    state.records.owners.erase(hash_node(relay));
  }
  for (const cluster::GatewayNode& gateway : previous.gateways) {
    if (find_node(config.gateways, gateway.name) == nullptr)
      state.records.owners.erase(hash_node(gateway));
  }
  for (const RelayNode& relay : subtract_relays(config.relays, previous.relays)) {
    std::erase_if(former_relays,
                  [&](const auto& entry) { return entry.first == hash_node(relay); });
    if (std::ranges::count(former_relays, relay.id, &FormerRelay::second) == 0) continue;
    RelayId& id = std::ranges::find(config.relays, relay.name, &RelayNode::name)->id;
    if (former_relays.size() + config.relays.size() <= kMaxRelayId) {
      id = allocate_unreserved_id(state);
      continue;
    }
    id = former_relays.front().second;
    former_relays.erase(former_relays.begin());
  }
}

}  // namespace listcast::fleet
