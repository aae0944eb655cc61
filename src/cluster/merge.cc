#include "cluster/merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "cluster/config_error.h"
#include "cluster/edit.h"
#include "cluster/find_node.h"
#include "cluster/validate.h"

namespace listcast::cluster {
namespace {

using Conflicts = std::vector<std::string>;

template <typename Value>
const Value& merge_value(std::string_view subject, const Value& base, const Value& edited,
                         const Value& current, Conflicts& conflicts) {
  if (current == base) return edited;
  if (edited != base && edited != current) conflicts.emplace_back(subject);
  return current;
}

// The nodes of `current` keep their order, and the added ones follow.
template <typename Node>
std::vector<Node> merge_nodes(const std::vector<Node>& base, const std::vector<Node>& edited,
                              const std::vector<Node>& current, Conflicts& conflicts) {
  std::vector<std::string_view> names;
  std::map<std::string_view, std::array<std::optional<Node>, 3>> versions;
  for (size_t index = 0; const std::vector<Node>* nodes : {&current, &edited, &base}) {
    for (const Node& node : *nodes) {
      if (!versions.contains(node.name)) names.push_back(node.name);
      versions[node.name][index] = node;
    }
    ++index;
  }
  std::vector<Node> merged;
  for (const std::string_view name : names) {
    const auto& [current_node, edited_node, base_node] = versions[name];
    if (const auto& node = merge_value(name, base_node, edited_node, current_node, conflicts))
      merged.push_back(*node);
  }
  return merged;
}

std::vector<RelayNode> erase_ids(std::vector<RelayNode> relays) {
  for (RelayNode& relay : relays) relay.id = kNoRelay;
  return relays;
}

void merge_relays(const ClusterConfig& base, const ClusterConfig& edited, ClusterConfig& config,
                  Conflicts& conflicts) {
  std::vector<RelayNode> relays = merge_nodes(erase_ids(base.relays), erase_ids(edited.relays),
                                              erase_ids(config.relays), conflicts);
  // `config` collects every id that has been used.
  for (RelayNode& relay : relays) {
    if (const RelayNode* known = find_node(config.relays, relay.name)) {
      relay.id = known->id;
      continue;
    }
    const RelayId next_id = allocate_relay_id(config);
    const RelayId own_id = find_node(edited.relays, relay.name)->id;
    const bool is_unused =
        own_id > next_id && std::ranges::count(config.relays, own_id, &RelayNode::id) == 0;
    relay.id = is_unused ? own_id : next_id;
    config.relays.push_back(relay);
  }
  for (const RelayNode& relay : std::vector(config.relays)) {
    if (find_node(relays, relay.name) == nullptr) remove_relay(config, relay.name);
  }
  config.relays = std::move(relays);
}

}  // namespace

ClusterConfig merge_changes(const ClusterConfig& base, const ClusterConfig& edited,
                            const ClusterConfig& current, Conflicts* reported_conflicts) {
  Conflicts conflicts;
  ClusterConfig config = current;
  const auto merge_field = [&](std::string_view subject, auto field) {
    config.*field = merge_value(subject, base.*field, edited.*field, current.*field, conflicts);
  };
  merge_field("name", &ClusterConfig::name);
  merge_field("[relay]", &ClusterConfig::relay);
  merge_field("[directory]", &ClusterConfig::directory);
  merge_field("[[directory_keys]]", &ClusterConfig::directory_keys);
  config.directories =
      merge_nodes(base.directories, edited.directories, current.directories, conflicts);
  config.sites = merge_nodes(base.sites, edited.sites, current.sites, conflicts);
  config.gateways = merge_nodes(base.gateways, edited.gateways, current.gateways, conflicts);
  config.monitors = merge_nodes(base.monitors, edited.monitors, current.monitors, conflicts);
  merge_relays(base, edited, config, conflicts);
  if (reported_conflicts != nullptr) {
    *reported_conflicts = conflicts;
  } else if (!conflicts.empty()) {
    throw ConfigError(fmt::format(
        "{} has changed both in this file and in the cluster; undo that edit, run `listcast "
        "cluster fetch`, and edit again",
        conflicts.front()));
  }
  if (config != current)
    config.revision = std::max({config.revision, current.revision + 1, edited.revision});
  validate_cluster_config(config);
  return config;
}

void copy_directory(const ClusterConfig& source, ClusterConfig& config) {
  config.directories = source.directories;
  config.directory = source.directory;
  config.directory_keys = source.directory_keys;
  for (const DirectoryNode& node : source.directories) {
    if (find_node(config.sites, node.site) != nullptr) continue;
    config.sites.push_back(*find_node(source.sites, node.site));
    for (RelayNode relay : source.relays) {
      if (relay.site != node.site) continue;
      if (std::ranges::count(config.relays, relay.id, &RelayNode::id) > 0)
        relay.id = allocate_relay_id(config);
      config.relays.push_back(std::move(relay));
    }
  }
}

}  // namespace listcast::cluster
