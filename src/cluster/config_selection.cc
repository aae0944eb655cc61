#include "cluster/config_selection.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config_error.h"
#include "cluster/config_history.h"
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

bool is_merged(const VersionedConfig& file, const VersionedConfig& followed) {
  return std::ranges::count(followed.merged_files, compute_version(file.config)) > 0;
}

// Whether `installed` precedes `merge_base`, which is then an earlier copy with the same base.
bool is_older(const VersionedConfig& installed, const VersionedConfig& merge_base,
              const VersionedConfig& followed) {
  if (!merge_base.is_edited()) return false;
  if (installed.config.revision != merge_base.config.revision)
    return installed.config.revision < merge_base.config.revision;
  // An edit by hand need not raise the revision.
  const std::vector<ConfigVersion>& versions = followed.merged_files;
  const auto entry = std::ranges::find(versions, compute_version(merge_base.config));
  return entry != versions.end() &&
         (!installed.is_edited() ||
          std::find(versions.begin(), entry, compute_version(installed.config)) != entry);
}

// Whether `installed` is a stored file of a later revision, but lacks the latest operator's file of
// `followed`. A restore has then lost that revision.
bool has_diverged(const VersionedConfig& installed, const VersionedConfig& followed) {
  return installed.base.revision > followed.config.revision && !installed.merged_files.empty() &&
         !followed.merged_files.empty() &&
         std::ranges::count(installed.merged_files, followed.merged_files.back()) == 0;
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

// Selects the stored file, unless the node cannot run that.
Selection refuse_edits(const NodeFiles& files, std::string_view node_name,
                       const std::string& refusal) {
  const ClusterConfig& installed = files.installed->config;
  const ClusterConfig& stored = files.followed->config;
  // The node may have been added or moved while the directory could not store that.
  if (list_addresses(installed, node_name) != list_addresses(stored, node_name) ||
      get_placement_number(installed) > get_placement_number(stored))
    return {installed, Selection::Source::kUnmergedFile, files.merge_base, refusal};
  return {stored, Selection::Source::kSingleFile, files.merge_base, refusal};
}

Selection merge_files(const NodeFiles& files, const ClusterConfig& base,
                      std::string_view node_name) {
  const ClusterConfig& edited = files.installed->config;
  const ClusterConfig& stored = files.followed->config;
  Selection selection{
      stored, Selection::Source::kMerge,
      std::make_shared<VersionedConfig>(VersionedConfig{base, files.installed->base})};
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
  if (selection.config == stored)
    return {stored, Selection::Source::kSingleFile, files.installed, selection.refusal};
  // That file may have undone these edits, and the node may have missed it as a copy.
  for (const ConfigVersion& version : files.followed->merged_files) {
    if (version.revision <= edited.revision) continue;
    return refuse_edits(
        {files.installed, selection.merge_base, files.followed}, node_name,
        fmt::format("it has revision {}, and the directory has stored a later file, of revision "
                    "{}; {}",
                    edited.revision, version.revision, kRemedy));
  }
  return selection;
}

// Returns the base of the installed file, if it is recent or the stored one has only gained nodes.
std::optional<ClusterConfig> reconstruct_base(const NodeFiles& files) {
  if (auto config = find_earlier_config(*files.followed, files.installed->base)) return config;
  const ClusterConfig& installed = files.installed->config;
  const ClusterConfig& known = files.merge_base->config;
  ClusterConfig base = files.followed->config;
  const auto remove_new_nodes = [&](auto list) {
    std::erase_if(base.*list, [&](const auto& node) {
      return !find_node(installed.*list, node.name) && !find_node(known.*list, node.name);
    });
  };
  remove_new_nodes(&ClusterConfig::relays);
  remove_new_nodes(&ClusterConfig::gateways);
  base.revision = files.installed->base.revision;
  if (compute_version(base) != files.installed->base) return std::nullopt;
  return base;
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
  Selection selection = refuse_edits(files, node_name, refusal);
  // A new node may start with any earlier file.
  if (!selection.merge_base && selection.source == Selection::Source::kSingleFile)
    selection.merge_base = files.installed;
  return selection;
}

}  // namespace

Selection select_config(const NodeFiles& files, std::string_view node_name) {
  if (!files.installed) return {files.followed->config};
  const VersionedConfig& installed = *files.installed;
  if (!files.followed) {
    FilePointer base = installed.is_edited() ? files.merge_base : files.installed;
    // The file was made from a stored revision that the node has yet to get.
    if (base && base->base.revision < installed.base.revision && !installed.base.digest.empty())
      base = std::make_shared<VersionedConfig>(VersionedConfig{base->config, installed.base});
    return {installed.config, Selection::Source::kSingleFile, base};
  }
  const VersionedConfig& followed = *files.followed;
  const VersionedConfig* base = files.merge_base && files.merge_base->base == installed.base
                                    ? files.merge_base.get()
                                    : nullptr;
  if ((base != nullptr && base->config == installed.config) || installed.config == followed.config)
    return {followed.config, Selection::Source::kSingleFile, files.installed};
  const bool has_base = base != nullptr && base->config.revision >= installed.base.revision;
  if (has_base && is_older(installed, *base, followed)) {
    return {followed.config, Selection::Source::kSingleFile, files.merge_base,
            fmt::format("it is older than the node's previous file; to return to its content, set "
                        "`revision = {}` in it",
                        std::max(base->config.revision, followed.config.revision) + 1)};
  }
  if (is_merged(installed, followed))
    return {followed.config, Selection::Source::kSingleFile, files.installed};
  if (has_base) return merge_files(files, base->config, node_name);
  if (has_diverged(installed, followed)) {
    return {followed.config, Selection::Source::kSingleFile, files.merge_base,
            fmt::format("it lacks changes that revision {} has had since a restore; run `listcast "
                        "cluster fetch`, repeat the lost edits, set `revision = {}`, and apply",
                        followed.config.revision, installed.config.revision + 1)};
  }
  if (is_derived(installed, followed)) return merge_files(files, followed.config, node_name);
  if (base == nullptr) return select_without_base(files, node_name);
  // The node was behind the file's base when it got the file, and has skipped that revision.
  if (!installed.is_edited())
    return {followed.config, Selection::Source::kSingleFile, files.installed};
  if (const auto config = reconstruct_base(files)) return merge_files(files, *config, node_name);
  return select_without_base(files, node_name);
}

}  // namespace listcast::cluster
