#include "discovery/node_list.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <map>

#include "cluster/find_node.h"
#include "cluster/validate.h"
#include "discovery/node_list.pb.h"
#include "discovery/signature.h"
#include "membership/roster_codec.h"

namespace listcast::discovery {
namespace {

Key hash_nodes(const proto::SignedList& list) {
  Key hash;
  crypto_generichash(hash.data(), hash.size(), as_bytes(list.nodes()).data(), list.nodes().size(),
                     nullptr, 0);
  return hash;
}

ListVersion get_version(const proto::SignedList& list) {
  const Key hash = hash_nodes(list);
  return {list.revision(), list.edit_time_ms(), ByteReader(hash).read<uint64_t>()};
}

// Returns the message that the signatures cover.
std::string summarize_list(const proto::SignedList& list) {
  return fmt::format("listcast node list 1 {} {} {:02x}", list.revision(), list.edit_time_ms(),
                     fmt::join(hash_nodes(list), ""));
}

proto::Nodes encode_nodes(const cluster::ClusterConfig& config) {
  proto::Nodes nodes;
  nodes.set_cluster_name(config.name);
  nodes.set_shard_count(config.directory.shard_count);
  nodes.set_replica_count(config.directory.replica_count);
  nodes.set_directory_generation(config.directory.generation);
  for (const cluster::DirectoryPublicKey& key : config.directory_keys) {
    proto::DirectoryKey& message = *nodes.add_directory_keys();
    message.set_id(key.id);
    message.set_exchange_key(key.exchange_key.data(), key.exchange_key.size());
    message.set_signing_key(key.signing_key.data(), key.signing_key.size());
  }
  for (const cluster::Site& site : config.sites) {
    proto::Site& message = *nodes.add_sites();
    message.set_name(site.name);
    message.set_region(site.region);
  }
  const auto find_site_index = [&](const auto& node) {
    return cluster::find_node(config.sites, node.site) - config.sites.data();
  };
  const auto encode_node = [&](const auto& node, auto* message) {
    message->set_id(static_cast<uint32_t>(node.id));
    message->set_site(find_site_index(node));
    message->set_client_address(membership::encode_address(node.client_address.advertised));
    return message;
  };
  std::map<std::string, uint32_t> machine_numbers;
  for (const cluster::RelayNode& relay : config.relays) {
    proto::Relay& message = *encode_node(relay, nodes.add_relays());
    message.set_weight(relay.weight);
    const std::string machine = relay.get_machine();
    if (machine == relay.client_address.advertised.get_host()) continue;
    message.set_machine(
        machine_numbers.try_emplace(machine, machine_numbers.size() + 1).first->second);
  }
  for (const cluster::DirectoryNode& node : config.directories)
    encode_node(node, nodes.add_directories())->set_name(node.name);
  for (const cluster::GatewayNode& gateway : config.gateways) {
    proto::Gateway& message = *nodes.add_gateways();
    message.set_site(find_site_index(gateway));
    message.set_url(gateway.get_url());
  }
  return nodes;
}

void check_format(bool is_valid, std::string_view field_name) {
  if (!is_valid) throw std::runtime_error(fmt::format("the node list has invalid {}", field_name));
}

template <typename Value>
Value require_value(const std::optional<Value>& value, std::string_view field_name) {
  check_format(value.has_value(), field_name);
  return value.value_or(Value{});
}

const std::string& get_site_name(const proto::Nodes& nodes, uint32_t index) {
  check_format(std::cmp_less(index, nodes.sites_size()), "site indexes");
  return nodes.sites(index).name();
}

template <typename Node>
Node decode_node(const proto::Nodes& nodes, const auto& message, const std::string& name) {
  check_format(message.id() <= UINT16_MAX, "node ids");
  return {.name = name,
          .id = static_cast<decltype(Node::id)>(message.id()),
          .site = get_site_name(nodes, message.site()),
          .client_address = {
              require_value(membership::decode_address(message.client_address()), "addresses")}};
}

cluster::ClusterConfig decode_nodes(const std::string& bytes) {
  proto::Nodes nodes;
  check_format(nodes.ParseFromString(bytes), "nodes");
  cluster::ClusterConfig config{
      .name = nodes.cluster_name(),
      .directory = {nodes.shard_count(), nodes.replica_count(), nodes.directory_generation()}};
  for (const proto::DirectoryKey& key : nodes.directory_keys()) {
    check_format(key.id() <= UINT8_MAX, "key ids");
    config.directory_keys.push_back(
        {static_cast<uint8_t>(key.id()),
         require_value(membership::decode_key(key.exchange_key()), "keys"),
         require_value(membership::decode_key(key.signing_key()), "keys")});
  }
  for (const proto::Site& site : nodes.sites())
    config.sites.push_back({site.name(), site.region()});
  for (const proto::Relay& relay : nodes.relays()) {
    cluster::RelayNode& node = config.relays.emplace_back(
        decode_node<cluster::RelayNode>(nodes, relay, fmt::format("relay.id.{}", relay.id())));
    node.weight = relay.weight();
    if (relay.machine() != 0) node.machine = fmt::format("machine.{}", relay.machine());
  }
  for (const proto::Directory& node : nodes.directories())
    config.directories.push_back(decode_node<cluster::DirectoryNode>(nodes, node, node.name()));
  for (const proto::Gateway& gateway : nodes.gateways())
    config.gateways.push_back({.site = get_site_name(nodes, gateway.site()), .url = gateway.url()});
  cluster::validate_client_config(config);
  return config;
}

}  // namespace

SignedList sign_node_list(const cluster::ClusterConfig& config, WallTime edit_time,
                          const std::vector<cluster::DirectoryKey>& keys) {
  proto::SignedList list;
  list.set_revision(config.revision);
  list.set_edit_time_ms(edit_time.time_since_epoch() / 1ms);
  list.set_nodes(encode_nodes(config).SerializeAsString());
  add_signatures(summarize_list(list), keys, *list.mutable_signatures());
  return {get_version(list), list.SerializeAsString()};
}

std::vector<Key> list_signing_keys(const cluster::ClusterConfig& config) {
  std::vector<Key> keys;
  keys.reserve(config.directory_keys.size());
  for (const cluster::DirectoryPublicKey& key : config.directory_keys)
    keys.push_back(key.signing_key);
  return keys;
}

NodeList open_node_list(std::string_view bytes, const std::vector<Key>& trusted_keys) {
  proto::SignedList list;
  if (bytes.size() > kMaxListSize || !list.ParseFromArray(bytes.data(), bytes.size()) ||
      list.signatures().empty() || list.signatures_size() > kMaxSignatureCount) {
    throw std::runtime_error(fmt::format("the {} bytes are not a node list", bytes.size()));
  }
  const auto check_signature = [&](const std::vector<Key>& keys) {
    if (has_signature(summarize_list(list), list.signatures(), keys)) return;
    throw std::runtime_error("no trusted directory key has signed the node list");
  };
  if (!trusted_keys.empty()) check_signature(trusted_keys);
  NodeList result{get_version(list), decode_nodes(list.nodes())};
  if (trusted_keys.empty()) check_signature(list_signing_keys(result.config));
  result.config.revision = list.revision();
  return result;
}

}  // namespace listcast::discovery
