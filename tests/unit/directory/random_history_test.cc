// Random histories of reboots, restores and empty, damaged and old disks, also during changes of
// the directory nodes. A shard has exactly the saved changes, or it stops and says why.
#include "tests/unit/directory/recovery_fixture.h"

namespace listcast::directory {
namespace {

constexpr uint32_t kShardCount = 4;
constexpr size_t kCallCount = 12;

// The parameter is the seed.
class RandomHistoryTest : public RecoveryFixture, public ::testing::WithParamInterface<int> {
 protected:
  // The identities whose joins are saved, and those whose joins may be.
  struct Members {
    std::set<std::string> saved;
    std::set<std::string> possible;
  };

  struct FileCopy {
    std::vector<StoredState> disks;
    std::map<std::string, Members> calls;
    // The number of cold starts of all shards before the copy.
    size_t generation = 0;
  };

  size_t draw_node() { return active_nodes[random.draw_below(active_nodes.size())]; }

  std::optional<uint64_t> get_directory_id() const {
    return get_status(active_nodes[0]).disk.directory_id;
  }

  bool is_in_file(size_t node) const {
    return std::ranges::count(config->directories, nodes[node].name,
                              &cluster::DirectoryNode::name) > 0;
  }

  void restart_on_latest_file(size_t node) {
    kill_node(node);
    start_node(node, is_in_file(node) ? make_options(node) : nodes[node].options);
  }

  // One node at a time is cut off, so that changes reach only a bare majority.
  void try_joins() {
    for (int count = 0; count < 4; ++count) {
      isolate_host(nodes[draw_node()].peer_port);
      const std::string identity = std::to_string(clients.size());
      const std::string call_name = format_call_name(random.draw_below(kCallCount));
      TestClient& client = start_join(make_token(identity, call_name));
      const bool is_saved = wait_for_result(client, client.join_id).outcome == Outcome::kSaved;
      client.port->is_stopped = true;
      if (is_saved) calls[call_name].saved.insert(identity);
      calls[call_name].possible.insert(identity);
      heal_network();
    }
  }

  // Some nodes take the step. The others do so when they next restart.
  void start_step() {
    const uint32_t replica_count = config->directory.replica_count;
    const uint64_t choice = random.draw_below(3);
    if (choice == 0 && active_nodes.size() > replica_count) {
      remove_node(draw_node());
    } else if (choice == 1 && active_nodes.size() >= 5) {
      set_replica_count(8 - replica_count);
    } else {
      add_node("added" + std::to_string(nodes.size()));
      active_nodes.push_back(nodes.size() - 1);
    }
    for (const size_t node : active_nodes) {
      if (random() % 3 != 0) restart_on_latest_file(node);
      if (random() % 4 == 0) kill_node(node);
      run_for(random.draw_duration(0ms, 60ms));
    }
    if (random() % 2 == 0) try_joins();
  }

  static StoredState get_disk(const FileCopy& copy, size_t node) {
    return node < copy.disks.size() ? copy.disks[node] : StoredState{};
  }

  // Returns whether the shards must recover without an operator. No disk can show that it is an old
  // one of the current timeline, so such a disk is the only faulty one, and a copy from another
  // timeline leaves each shard a current disk.
  bool replace_disks() {
    const FileCopy& copy = file_copies[random.draw_below(file_copies.size())];
    const uint64_t choice = random.draw_below(3);
    if (choice == 0) {
      const size_t node = draw_node();
      kill_node(node);
      nodes[node].disk = get_disk(file_copies.back(), node);
      return true;
    }
    const bool has_other_timeline = choice == 1 && copy.generation != generation;
    const size_t fault_count = random.draw_below(has_other_timeline ? 3 : 2 * active_nodes.size());
    for (size_t count = 0; count < fault_count; ++count) {
      const size_t node = draw_node();
      random() % 2 == 0 ? erase_disk(node) : damage_disk(node);
      if (has_other_timeline && random() % 4 != 0) nodes[node].disk = get_disk(copy, node);
    }
    return fault_count <= (has_other_timeline ? 0 : 1);
  }

  void restart_nodes_with_faults() {
    const bool has_power_loss = random() % 2 == 0;
    for (const size_t node : active_nodes) {
      if (has_power_loss || random() % 4 == 0) cut_power(node);
      nodes[node].write_delay = random.draw_duration(1ms, random() % 4 == 0 ? 100ms : 5ms);
    }
    for (const size_t node : active_nodes) restart_on_latest_file(node);
    for (uint64_t count = random.draw_below(4); count > 0; --count) {
      run_for(random.draw_duration(0ms, 300ms));
      const size_t node = draw_node();
      cut_power(node);
      restart_on_latest_file(node);
    }
  }

  bool is_stopped(uint32_t index) const {
    return std::ranges::any_of(list_replicas(index), [&](size_t node) {
      return std::ranges::count(get_status(node).stopped_shards, index, &StoppedShard::index) > 0;
    });
  }

  bool is_serving(uint32_t index) const {
    return std::ranges::all_of(list_replicas(index), [&](size_t node) {
      return std::ranges::count(get_status(node).available_shard_indexes, index) > 0;
    });
  }

  void check_calls(uint32_t index) {
    for (size_t call = 0; call < kCallCount; ++call) {
      const std::string name = format_call_name(call);
      if (membership::get_shard_index(*config, name) != index) continue;
      const AdminResult result =
          run_admin_request(get_node(0, name), {AdminRequest::Action::kShow, name});
      ASSERT_THAT(result.status,
                  ::testing::AnyOf(AdminResult::Status::kSaved, AdminResult::Status::kNotFound));
      std::vector<std::string> identities;
      identities.reserve(result.roster.members.size());
      for (const auto& member : result.roster.members) identities.push_back(member.identity);
      ASSERT_THAT(identities, ::testing::IsSupersetOf(calls[name].saved)) << name;
      ASSERT_THAT(identities, ::testing::IsSubsetOf(calls[name].possible)) << name;
    }
  }

  void run_round() {
    file_copies.push_back({copy_disks(), calls, generation});
    const std::optional<uint64_t> directory_id = get_directory_id();
    try_joins();
    const bool has_step = random() % 2 == 0;
    if (has_step) start_step();
    for (const size_t node : active_nodes) {
      if (!nodes[node].replica) start_node(node, nodes[node].options);
    }
    std::vector<ShardContent> backup;
    backup.reserve(kShardCount);
    for (uint32_t index = 0; index < kShardCount; ++index) backup.push_back(export_shard(index));
    const bool is_unattended = replace_disks();
    restart_nodes_with_faults();
    run_for(3s);
    for (uint32_t index = 0; index < kShardCount; ++index) {
      SCOPED_TRACE(::testing::Message() << "shard " << index);
      ASSERT_TRUE(wait_until([&] { return is_serving(index) || is_stopped(index); }, 5s));
      if (is_stopped(index)) {
        ASSERT_FALSE(is_unattended);
        restore_shard(index, backup[index]);
        ASSERT_TRUE(wait_until([&] { return is_serving(index); }, 5s));
      }
      ASSERT_NO_FATAL_FAILURE(check_calls(index));
    }
    run_for(1s);
    std::erase_if(active_nodes, [&](size_t node) {
      if (!is_in_file(node)) kill_node(node);
      return !is_in_file(node);
    });
    if (has_step || get_directory_id() != directory_id) file_copies.clear();
  }

  // The later copies then hold an abandoned history with higher ballots.
  void copy_files_onto_all_nodes() {
    const FileCopy& copy = file_copies[random.draw_below(file_copies.size())];
    for (const size_t node : active_nodes) restore_disk(node, copy.disks[node]);
    for (const size_t node : active_nodes)
      ASSERT_TRUE(wait_until([&] { return is_available(node); }, 5s));
    run_for(1s);
    calls = copy.calls;
    ++generation;
  }

  std::vector<size_t> active_nodes;
  std::map<std::string, Members> calls;
  std::vector<FileCopy> file_copies;
  size_t generation = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistoryTest, ::testing::Range(0, 16));

TEST_P(RandomHistoryTest, ShardHasEverySavedChangeOrStops) {
  random = SeededRandom(GetParam());
  start_cluster(3 + GetParam() % 3, GetParam() % 6 == 5 ? 5 : 3, kShardCount);
  for (size_t node = 0; node < nodes.size(); ++node) active_nodes.push_back(node);
  for (int round = 0; round < 8; ++round) {
    SCOPED_TRACE(::testing::Message() << "round " << round);
    ASSERT_NO_FATAL_FAILURE(run_round());
    if (!file_copies.empty() && random() % 3 != 0) {
      file_copies.push_back({copy_disks(), calls, generation});
      ASSERT_NO_FATAL_FAILURE(copy_files_onto_all_nodes());
    }
  }
}

}  // namespace
}  // namespace listcast::directory
