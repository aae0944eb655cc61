#include "cluster/reload.h"

#include <fmt/format.h>
#include <sodium.h>

#include <map>

#include "cluster/check_unchanged.h"
#include "cluster/cluster_file.h"
#include "cluster/directory_step.h"
#include "cluster/find_node.h"
#include "cluster/host.h"
#include "cluster/keys_file.h"
#include "cluster/node_list.h"
#include "cluster/validate.h"

namespace listcast::cluster {
namespace {

// A running cluster whose file already has one of these defects can still change it.
void check_new_defects(const ClusterConfig& previous, const ClusterConfig& next) {
  for (const auto check_config : {check_unicast_addresses, check_region_spelling}) {
    try {
      check_config(previous);
    } catch (const KeyError&) {
      continue;
    }
    check_config(next);
  }
}

// Whether `next` returns to an earlier placement, as after a step that the directory has refused.
bool is_reversal(const ClusterConfig& previous, const ClusterConfig& next) {
  return next.revision > previous.revision &&
         get_placement_number(next) < get_placement_number(previous);
}

std::string hash_text(std::string_view text) {
  Key digest{};
  crypto_generichash(digest.data(), digest.size(), as_bytes(text).data(), text.size(), nullptr, 0);
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), ""));
}

}  // namespace

void check_edit(const ClusterConfig& previous, const ClusterConfig& next) {
  check_unchanged("name", previous.name, next.name);
  if (next.revision < previous.revision) {
    throw KeyError("revision",
                   fmt::format("{} is older than the running {}; to return to this "
                               "file's content, set `revision = {}` in it",
                               next.revision, previous.revision, previous.revision + 1));
  }
  // In two revisions, a relay can leave and register again.
  if (next.revision - previous.revision >= 2) return;
  for (size_t index = 0; index < next.relays.size(); ++index) {
    const RelayNode& relay = next.relays[index];
    if (const RelayNode* previous_relay = find_node(previous.relays, relay.name)) {
      check_unchanged(fmt::format("relays[{}].id", index), to_integer(previous_relay->id),
                      to_integer(relay.id));
    }
  }
}

void check_directory_reload(const ClusterConfig& previous, const ClusterConfig& next) {
  check_edit(previous, next);
  check_new_defects(previous, next);
  check_directory_step(previous, next);
}

void check_reload(const ClusterConfig& previous, const ClusterConfig& next) {
  check_edit(previous, next);
  check_new_defects(previous, next);
  const bool is_reversed = is_reversal(previous, next);
  check_directory_step(is_reversed ? next : previous, is_reversed ? previous : next);
}

void check_node_reload(const ClusterConfig& previous, const ClusterConfig& next) {
  check_unchanged("name", previous.name, next.name);
  check_new_defects(previous, next);
  const bool is_reversed = get_placement_number(next) < get_placement_number(previous);
  check_directory_step(is_reversed ? next : previous, is_reversed ? previous : next);
}

void check_client_reload(const ClusterConfig& previous, const ClusterConfig& next) {
  check_edit(previous, next);
  const bool is_reversed = is_reversal(previous, next);
  check_directory_steps(is_reversed ? next : previous, is_reversed ? previous : next);
}

void check_start_settings(const ClusterConfig& previous, const ClusterConfig& next,
                          std::string_view node_name) {
  const auto check_setting = [](const std::string& key_path, const auto& old_value,
                                const auto& new_value) {
    if (old_value == new_value) return;
    throw KeyError(key_path,
                   fmt::format("a change from {} to {} needs a restart", old_value, new_value));
  };
  if (node_name.empty() || find_node(next.relays, node_name) != nullptr) {
    check_setting("relay.telemetry", previous.relay.telemetry, next.relay.telemetry);
    check_setting("relay.max_thread_count", previous.relay.max_thread_count,
                  next.relay.max_thread_count);
  }
  const RelayNode* previous_relay = find_node(previous.relays, node_name);
  const RelayNode* next_relay = find_node(next.relays, node_name);
  if (previous_relay != nullptr && next_relay != nullptr) {
    check_setting(next_relay->name + ".id", to_integer(previous_relay->id),
                  to_integer(next_relay->id));
  }
  std::map<std::pair<std::string, PortKind>, NodeAddress> old_addresses;
  for (const NodePort& port : list_ports(previous)) {
    if (node_name.empty() || port.node_name == node_name)
      old_addresses[{port.node_name, port.kind}] = port.address;
  }
  for (const NodePort& port : list_ports(next)) {
    const auto entry = old_addresses.find({port.node_name, port.kind});
    if (entry == old_addresses.end()) continue;
    // No process reloads the move of a directory node to another machine.
    if (node_name.empty() && find_node(next.directories, port.node_name) != nullptr &&
        entry->second.advertised.ip != port.address.advertised.ip) {
      continue;
    }
    check_setting(port.node_name, entry->second.get_listen_address().to_string(),
                  port.address.get_listen_address().to_string());
    // Its browsers have that address as their ICE candidate.
    if (find_node(next.gateways, port.node_name) != nullptr) {
      check_setting(port.node_name, entry->second.advertised.to_string(),
                    port.address.advertised.to_string());
    }
  }
}

std::string compute_fingerprint(const ClusterConfig& config) {
  return hash_text(format_cluster_config(config));
}

std::string compute_directory_fingerprint(const ClusterConfig& config) {
  return compute_fingerprint({.name = config.name,
                              .directories = config.directories,
                              .directory = config.directory,
                              .directory_keys = config.directory_keys});
}

std::string compute_fingerprint(const ClusterKeys& keys, KeyRole role) {
  return hash_text(format_cluster_keys(select_keys(keys, role)));
}

}  // namespace listcast::cluster
