// Edits the cluster file of a running directory.
#pragma once

#include "cluster/edit.h"
#include "membership/placement.h"
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {

class PlacementFixture : public DirectoryTest {
 protected:
  void restart_node(size_t index) {
    kill_node(index);
    start_node(index);
  }

  void edit_config(const std::function<void(cluster::ClusterConfig&)>& edit) {
    auto next_config = std::make_shared<cluster::ClusterConfig>(*config);
    edit(*next_config);
    config = next_config;
  }

  void remove_node(size_t index) {
    edit_config([&](auto& next) { cluster::remove_directory(next, nodes[index].name); });
  }

  void set_replica_count(uint32_t count) {
    edit_config([&](auto& next) { cluster::set_replica_count(next, count); });
  }

  // Returns the indexes in `nodes` of the replicas of the shard, in ascending order.
  std::vector<size_t> list_replicas(uint32_t shard_index = 0) const {
    std::vector<size_t> indexes;
    for (const size_t index : membership::get_shard_nodes(*config, shard_index)) {
      const auto node = std::ranges::find(nodes, config->directories[index].name, &TestNode::name);
      indexes.push_back(node - nodes.begin());
    }
    std::ranges::sort(indexes);
    return indexes;
  }

  // Returns a site whose new node would get shard 0.
  std::string find_winning_site() const {
    for (int index = 0;; ++index) {
      std::string site = "new" + std::to_string(index);
      cluster::ClusterConfig next = *config;
      next.directories.push_back({.name = site + "-directory-0", .site = site});
      if (std::ranges::count(membership::get_shard_nodes(next, 0), nodes.size()) > 0) return site;
    }
  }

  size_t count_stored_calls(size_t index) const {
    return std::ranges::count_if(nodes[index].disk.entries, [](const auto& entry) {
      return entry.first.starts_with("call/");
    });
  }

  // The client then stops, so that it repairs nothing.
  void save_join(const std::string& identity, const std::string& call_name = "call") {
    join(identity, call_name).port->is_stopped = true;
  }

  static std::string format_call_name(size_t index) { return "call" + std::to_string(index); }
};

}  // namespace listcast::directory
