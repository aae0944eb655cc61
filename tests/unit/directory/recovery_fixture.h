// Replaces the disks of a running directory, and acts as its operator.
#pragma once

#include "directory/register_store.h"
#include "tests/unit/directory/placement_fixture.h"

namespace listcast::directory {

class RecoveryFixture : public PlacementFixture {
 protected:
  void wait_until_all_available() {
    for (size_t node = 0; node < nodes.size(); ++node)
      ASSERT_TRUE(wait_until([&] { return is_available(node); }, 5s)) << node;
  }

  void restore_disk(size_t node, const StoredState& backup) {
    kill_node(node);
    nodes[node].disk = backup;
    start_node(node);
  }

  // Loses the stored calls, as RecordDatabase reports it.
  void damage_disk(size_t node) {
    cut_power(node);
    auto& entries = nodes[node].disk.entries;
    std::erase_if(entries, [](const auto& entry) { return entry.first.starts_with("call/"); });
    entries.try_emplace(kDamageKey);
  }

  // Restarts all nodes with empty disks as a new directory.
  void create_new_directory() {
    for (size_t node = 0; node < nodes.size(); ++node) restore_disk(node, {});
    initialize_disks();
    wait_until_all_available();
  }

  // Merges the copies of all running nodes.
  ShardContent export_shard(uint32_t index) const {
    ShardContent content;
    for (const TestNode& node : nodes) {
      if (node.replica) merge_content(content, node.replica->export_shard(index).content);
    }
    return content;
  }

  InstallResult install_shard(size_t node, const ShardInstallation& installation) {
    std::optional<InstallResult> result;
    nodes[node].replica->install_shard(network.now, installation,
                                       [&](InstallResult answer) { result = answer; });
    EXPECT_TRUE(wait_until([&] { return result.has_value(); }, 1s));
    return result.value_or(InstallResult::kWrongNode);
  }

  // Installs `content` on the shard's replicas, until a majority of them votes.
  void restore_shard(uint32_t index, const ShardContent& content) {
    ShardInstallation installation{index, random(), random(), content};
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (!nodes[node].replica) continue;
      installation.directory_id =
          get_status(node).disk.directory_id.value_or(installation.directory_id);
    }
    for (const size_t node : list_replicas(index)) {
      EXPECT_THAT(install_shard(node, installation),
                  ::testing::AnyOf(InstallResult::kInstalled, InstallResult::kHasMajority));
    }
  }

  // Every shard of `node` is stopped for `reason`, and names the disks of `named_nodes`.
  void check_stop(size_t node, StopReason reason, const std::vector<size_t>& named_nodes) {
    run_for(3s);
    const ReplicaStatus status = get_status(node);
    EXPECT_EQ(status.recovered_shard_count, 0);
    EXPECT_EQ(status.stopped_shards.size(), status.shard_count);
    std::vector<std::string> names;
    names.reserve(named_nodes.size());
    for (const size_t index : named_nodes) names.push_back(nodes[index].name);
    for (const StoppedShard& shard : status.stopped_shards) {
      EXPECT_EQ(shard.reason, reason);
      EXPECT_THAT(shard.node_names, ::testing::UnorderedElementsAreArray(names));
    }
  }

  // All three disks are named, and those of `earlier_nodes` precede the latest timeline.
  void check_timelines_differ(size_t node, const std::vector<size_t>& earlier_nodes) {
    check_stop(node, StopReason::kTimelinesDiffer, {0, 1, 2});
    for (const StoppedShard& shard : get_status(node).stopped_shards) {
      const auto& times_ms = shard.timeline_start_times_ms;
      int64_t latest_time_ms = 0;
      for (const auto& [name, time_ms] : times_ms)
        latest_time_ms = std::max(latest_time_ms, time_ms);
      for (size_t index = 0; index < nodes.size(); ++index) {
        EXPECT_EQ(times_ms.at(nodes[index].name) < latest_time_ms,
                  std::ranges::count(earlier_nodes, index) > 0);
      }
    }
  }

  // The only call is "call", and its only member "new".
  void check_only_new_call_exists() {
    wait_until_all_available();
    run_for(5s);
    for (size_t node = 0; node < nodes.size(); ++node) {
      EXPECT_EQ(get_status(node).call_count, 1);
      EXPECT_THAT(read_identities(node), ElementsAre("new"));
    }
  }
};

}  // namespace listcast::directory
