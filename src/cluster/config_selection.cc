#include "cluster/config_selection.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config_error.h"
#include "cluster/directory_step.h"
#include "cluster/find_node.h"
#include "cluster/merge.h"
#include "cluster/node_list.h"

namespace listcast::cluster {
namespace {

constexpr std::string_view kRemedy = "run `listcast cluster fetch`, and copy the result";

// Removes the relays and gateways that `other` lacks, since they may have registered or left.
ClusterConfig keep_common_nodes(ClusterConfig config, const ClusterConfig& other) {
  const auto keep_nodes = [](auto& nodes, const auto& other_nodes) {
    std::erase_if(nodes, [&](const auto& node) { return !find_node(other_nodes, node.name); });
    std::ranges::sort(nodes, {}, [](const auto& node) { return node.name; });
  };
  keep_nodes(config.relays, other.relays);
  keep_nodes(config.gateways, other.gateways);
  config.revision = 0;
  return config;
}

bool lacks_nodes(const ClusterConfig& config, const ClusterConfig& other) {
  const ClusterConfig common = keep_common_nodes(other, config);
  return common.relays.size() + common.gateways.size() <
         other.relays.size() + other.gateways.size();
}

// Whether the directory has merged `installed`, and not `merge_base` since.
bool is_merged(const VersionedConfig& installed, const VersionedConfig* merge_base,
               const VersionedConfig& followed) {
  const std::vector<ConfigVersion>& versions = followed.merged_files;
  const auto entry = std::ranges::find(versions, compute_version(installed.config));
  return entry != versions.end() &&
         (merge_base == nullptr ||
          std::find(entry + 1, versions.end(), compute_version(merge_base->config)) ==
              versions.end());
}

// Whether `installed` was made from `followed`, or from a later revision.
bool is_derived(const VersionedConfig& installed, const VersionedConfig& followed) {
  if (!installed.base.digest.empty()) {
    return installed.base.digest == followed.base.digest ||
           installed.base.revision > followed.config.revision;
  }
  return installed.base.revision >= followed.config.revision &&
         !lacks_nodes(installed.config, followed.config);
}

std::vector<NodeAddress> list_addresses(const ClusterConfig& config, std::string_view node_name) {
  std::vector<NodeAddress> addresses;
  for (const NodePort& port : list_ports(config)) {
    if (port.node_name == node_name) addresses.push_back(port.address);
  }
  return addresses;
}

Selection merge_files(const NodeFiles& files, const ClusterConfig& base) {
  const ClusterConfig& edited = files.installed->config;
  const ClusterConfig& stored = files.followed->config;
  Selection selection{stored, Selection::Source::kMerge,
                      std::make_shared<VersionedConfig>(base, files.installed->base)};
  try {
    std::vector<std::string> conflicts;
    // The directory may have given out the relay ids of a later revision.
    selection.config = base == stored && files.installed->base.revision > stored.revision
                           ? edited
                           : merge_changes(base, edited, stored, &conflicts);
    selection.config.revision = std::max(selection.config.revision, edited.revision);
    if (!conflicts.empty()) {
      selection.refusal = fmt::format("{} has changed both in it and in revision {}; {}",
                                      fmt::join(conflicts, ", "), stored.revision, kRemedy);
    }
  } catch (const ConfigError& error) {
    selection.refusal =
        fmt::format("its edits do not fit revision {}: {}", stored.revision, error.what());
  }
  if (selection.config != stored) return selection;
  return {stored, Selection::Source::kSingleFile, files.installed, selection.refusal};
}

// The node has no copy of the revision that the installed file was made from.
Selection select_without_base(const NodeFiles& files, std::string_view node_name) {
  const VersionedConfig& installed = *files.installed;
  const ClusterConfig& stored = files.followed->config;
  const std::string refusal =
      fmt::format("it may lack changes of revision {}; {}", stored.revision, kRemedy);
  const bool has_edits = installed.base.digest.empty()
                             ? installed.config.revision >= stored.revision
                             : installed.is_edited();
  if (!has_edits) {
    const bool is_superseded =
        keep_common_nodes(installed.config, stored) == keep_common_nodes(stored, installed.config);
    return {stored, Selection::Source::kSingleFile, files.installed, is_superseded ? "" : refusal};
  }
  // The node may have been added or moved while the directory could not store that.
  if (list_addresses(installed.config, node_name) != list_addresses(stored, node_name) ||
      get_placement_number(installed.config) > get_placement_number(stored))
    return {installed.config, Selection::Source::kUnmergedFile, files.merge_base, refusal};
  return {stored, Selection::Source::kSingleFile,
          files.merge_base ? files.merge_base : files.installed, refusal};
}

}  // namespace

Selection select_config(const NodeFiles& files, std::string_view node_name) {
  if (!files.installed) return {files.followed->config};
  const VersionedConfig& installed = *files.installed;
  if (!files.followed) {
    FilePointer base = installed.is_edited() ? files.merge_base : files.installed;
    // The file was made from a stored revision that the node has yet to get.
    if (base && base->base.revision < installed.base.revision && !installed.base.digest.empty())
      base = std::make_shared<VersionedConfig>(base->config, installed.base);
    return {installed.config, Selection::Source::kSingleFile, base};
  }
  const VersionedConfig& followed = *files.followed;
  const VersionedConfig* base = files.merge_base && files.merge_base->base == installed.base
                                    ? files.merge_base.get()
                                    : nullptr;
  if ((base != nullptr && base->config == installed.config) ||
      installed.config == followed.config || is_merged(installed, base, followed))
    return {followed.config, Selection::Source::kSingleFile, files.installed};
  if (base != nullptr && base->config.revision >= installed.base.revision)
    return merge_files(files, base->config);
  if (is_derived(installed, followed)) return merge_files(files, followed.config);
  // The node was behind the file's base when it got the file, and has skipped that revision.
  if (base == nullptr) return select_without_base(files, node_name);
  if (installed.is_edited()) return merge_files(files, base->config);
  return {followed.config, Selection::Source::kSingleFile, files.installed};
}

}  // namespace listcast::cluster
