#include "monitor/shard_health.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <map>
#include <optional>
#include <set>

#include "cluster/find_node.h"
#include "cluster/reload.h"
#include "membership/placement.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

// What the other directory nodes report about one.
struct PeerView {
  bool is_reached = false;
  bool is_disk_stalled = false;
  bool has_placement_mismatch = false;
  std::vector<std::string> disconnected_peers;
};

PeerView collect_peer_view(std::span<const NodeReport> reports, const std::string& name) {
  PeerView view;
  for (const NodeReport& report : reports) {
    if (report.status.is_null()) continue;
    for (const json& peer : report.status.at("peers")) {
      if (peer.at("name") != name) continue;
      view.is_disk_stalled |= peer.value("disk_stalled", false);
      if (peer.at("reachable")) {
        view.is_reached = true;
      } else if (peer.at("placement_mismatch")) {
        view.has_placement_mismatch = true;
      } else if (!peer.value("directory_mismatch", false)) {
        view.disconnected_peers.push_back(report.status.at("name"));
      }
    }
  }
  return view;
}

// Returns null if the node has reported none.
json get_directory_id(const NodeReport& report) {
  const json::json_pointer path("/disk/directory_id");
  return report.status.contains(path) ? report.status.at(path) : json();
}

bool is_unreachable(const NodeReport& report, const PeerView& view) {
  return report.state == "unreachable" && !view.is_reached;
}

// Returns nothing for a node that works, or that only waits for others.
std::optional<ShardBlocker> diagnose_node(const cluster::ClusterConfig& config,
                                          std::span<const NodeReport> reports, size_t index) {
  const cluster::DirectoryNode& node = config.directories[index];
  const json status = reports[index].status.is_null() ? json::object() : reports[index].status;
  const PeerView view = collect_peer_view(reports, node.name);
  const auto make_blocker = [&](std::string cause, std::string action) {
    return ShardBlocker{node.name, 0, std::move(cause), std::move(action)};
  };
  if (status.value("storage_failed", false)) {
    return make_blocker("it cannot write to its disk",
                        fmt::format("Free space or replace the disk, then run `systemctl restart "
                                    "listcast-directory@{}`.",
                                    node.name));
  }
  if (status.value("disk_stalled", false) || view.is_disk_stalled) {
    return make_blocker("its disk is stalled",
                        fmt::format("Repair the disk, or stop the node and run `listcast cluster "
                                    "move-directory {} NEW_HOST`.",
                                    node.name));
  }
  if (view.has_placement_mismatch &&
      status.value("cluster_fingerprint", "") != cluster::compute_fingerprint(config)) {
    return make_blocker("it has another shard placement",
                        fmt::format("Copy the cluster file to it, then run `systemctl reload "
                                    "listcast-directory@{}`.",
                                    node.name));
  }
  if (auto blocker = diagnose_foreign_disk(reports, index)) return blocker;
  if (is_unreachable(reports[index], view)) {
    return make_blocker(
        "it is unreachable",
        fmt::format("Run `systemctl start listcast-directory@{0}` or, if its machine is lost, "
                    "`listcast cluster move-directory {0} NEW_HOST`.",
                    node.name));
  }
  if (view.disconnected_peers.empty()) return std::nullopt;
  return make_blocker(
      fmt::format("{} cannot reach it", fmt::join(view.disconnected_peers, ", ")),
      fmt::format("Allow UDP to and from {}, and compare the nodes' [[directory_link]] keys.",
                  node.peer_address.advertised.to_string()));
}

// `start_times_ms` has the start of each disk's timeline, by node name.
std::string describe_history(const std::string& node_name, const json& start_times_ms) {
  const auto [earliest, latest] = std::minmax_element(start_times_ms.begin(), start_times_ms.end());
  if (!start_times_ms.contains(node_name) || *earliest == *latest)
    return "its disk has another history than a peer's";
  const int64_t time_ms = start_times_ms.at(node_name);
  const bool is_latest = *latest == time_ms;
  return fmt::format("its disk's history began {}, {} than that of {}",
                     time_ms == 0 ? "before the upgrade"
                                  : fmt::format("at {:%FT%TZ}", fmt::gmtime(time_ms / 1000)),
                     is_latest ? "later" : "earlier", (is_latest ? earliest : latest).key());
}

ShardBlocker describe_stop(const std::string& node_name, const json& shard) {
  const std::string reason = shard.at("reason");
  if (reason == "uninitialized") {
    return {node_name, 0, "its disk is empty, like those of all directory nodes",
            "For a new cluster, run `listcast directory init`. If the disks were lost, run "
            "`listcast directory restore FILE` instead."};
  }
  if (reason == "timelines_differ") {
    return {node_name, 0,
            describe_history(node_name, shard.value("timeline_start_times_ms", json::object())),
            "Stop each node that got an old copy of its files (normally the earlier history, even "
            "if most disks have it), move its data directory aside, and start it again. If you "
            "cannot tell, run `listcast directory restore`."};
  }
  return {node_name, 0, "its disk is empty or damaged, like most of those shards' disks",
          "Restart the nodes on their original disks. If those are lost, run `listcast directory "
          "restore`, or `listcast directory restore FILE` with a backup."};
}

// Returns one blocker per disk that a stopped shard names, with the reason of the first such shard.
std::vector<ShardBlocker> list_stopping_disks(std::span<const NodeReport> reports) {
  std::map<std::string, std::map<uint32_t, json>> named_shards;
  for (const NodeReport& report : reports) {
    if (!report.status.contains("stopped_shards")) continue;
    for (const json& shard : report.status.at("stopped_shards")) {
      for (const json& name : shard.at("nodes")) named_shards[name][shard.at("index")] = shard;
    }
  }
  std::vector<ShardBlocker> blockers;
  for (const auto& [name, shards] : named_shards)
    blockers.emplace_back(describe_stop(name, shards.begin()->second)).shard_count = shards.size();
  return blockers;
}

// Returns the shard counts of the nodes that recoveries need although they are no replicas.
std::map<std::string, size_t> count_required_nodes(std::span<const NodeReport> reports) {
  std::map<std::string, size_t> shard_counts;
  for (const NodeReport& report : reports) {
    if (report.status.is_null()) continue;
    for (const json& peer : report.status.at("peers")) {
      if (!peer.value("required", false) || peer.at("reachable")) continue;
      size_t& count = shard_counts[peer.at("name")];
      count = std::max<size_t>(count, peer.at("blocked_shard_count"));
    }
  }
  return shard_counts;
}

}  // namespace

bool is_shard_available(const NodeReport& report, uint32_t shard) {
  if (report.status.is_null()) return false;
  const auto shards = report.status.find("available_shards");
  if (shards == report.status.end()) return report.status.at("ready");
  return std::ranges::any_of(*shards, [&](const json& index) { return index == shard; });
}

std::optional<ShardBlocker> diagnose_foreign_disk(std::span<const NodeReport> reports,
                                                  size_t node_index) {
  const json id = get_directory_id(reports[node_index]);
  const auto count_holders = [&](const json& held_id) {
    return std::ranges::count_if(
        reports, [&](const NodeReport& report) { return get_directory_id(report) == held_id; });
  };
  const bool is_disputed = std::ranges::any_of(reports, [&](const NodeReport& report) {
    const json other_id = get_directory_id(report);
    return !other_id.is_null() && other_id != id && count_holders(other_id) >= count_holders(id);
  });
  if (id.is_null() || !is_disputed) return std::nullopt;
  return ShardBlocker{reports[node_index].status.at("name"), 0,
                      "its disk and a peer's are of different directories",
                      "Find the node that got another directory's files, and restart it with an "
                      "empty data directory."};
}

bool has_majority_without(const cluster::ClusterConfig& config, std::span<const NodeReport> reports,
                          size_t node_index) {
  for (uint32_t shard = 0; shard < config.directory.shard_count; ++shard) {
    const std::vector<size_t> nodes = membership::get_shard_nodes(config, shard);
    if (std::ranges::count(nodes, node_index) > 0 && std::ranges::none_of(nodes, [&](size_t node) {
          return node != node_index && is_shard_available(reports[node], shard);
        })) {
      return false;
    }
  }
  return true;
}

ShardHealth assess_shards(const cluster::ClusterConfig& config, std::span<const NodeReport> reports,
                          bool has_path_fault, bool may_be_cut_off) {
  std::set<size_t> unobserved_nodes;
  for (size_t node = 0; node < reports.size(); ++node) {
    if (!reports[node].status.is_null()) continue;
    const PeerView view = collect_peer_view(reports, config.directories[node].name);
    if (!is_unreachable(reports[node], view) ||
        (has_path_fault && view.disconnected_peers.empty())) {
      unobserved_nodes.insert(node);
    }
  }
  ShardHealth health;
  std::map<size_t, size_t> blocked_shard_counts;
  for (uint32_t shard = 0; shard < config.directory.shard_count; ++shard) {
    const std::vector<size_t> nodes = membership::get_shard_nodes(config, shard);
    const size_t unobserved_count =
        std::ranges::count_if(nodes, [&](size_t node) { return unobserved_nodes.contains(node); });
    if (std::ranges::any_of(
            nodes, [&](size_t node) { return is_shard_available(reports[node], shard); })) {
      ++health.available_count;
    } else if (unobserved_count > nodes.size() / 2) {
      ++health.unknown_count;
    } else {
      ++health.blocked_count;
      health.blocked_shards.insert(shard);
      for (const size_t node : nodes) ++blocked_shard_counts[node];
    }
  }
  for (const auto& [name, shard_count] : count_required_nodes(reports)) {
    if (health.blocked_count == 0) break;
    if (const cluster::DirectoryNode* node = cluster::find_node(config.directories, name)) {
      blocked_shard_counts.try_emplace(node - config.directories.data(), shard_count);
      continue;
    }
    health.blockers.push_back(
        {name, shard_count,
         "it was removed and stopped before it had handed them over, or their "
         "replicas have backups from before that",
         "Start it on the previous cluster file, with an empty data "
         "directory if its own is lost. If its machine is gone, first run "
         "`listcast cluster move-directory` on a copy of that file. Or run `listcast directory "
         "restore`, which loses what only it holds."});
  }
  for (const auto& [node, shard_count] : blocked_shard_counts) {
    std::optional<ShardBlocker> blocker = diagnose_node(config, reports, node);
    if (!blocker) continue;
    if (may_be_cut_off &&
        is_unreachable(reports[node], collect_peer_view(reports, blocker->node))) {
      health.may_be_cut_off = true;
      blocker->cause += ", or this monitor is cut off";
      blocker->action.insert(0, "First confirm it with `listcast status` in another site. ");
    }
    health.blockers.emplace_back(std::move(*blocker)).shard_count = shard_count;
  }
  for (ShardBlocker& blocker : list_stopping_disks(reports)) {
    if (health.blocked_count > 0 &&
        std::ranges::count(health.blockers, blocker.node, &ShardBlocker::node) == 0) {
      health.blockers.push_back(std::move(blocker));
    }
  }
  return health;
}

}  // namespace listcast::monitor
