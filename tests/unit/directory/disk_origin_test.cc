// Restores of all nodes from every kind of disk, in any order.
#include <numeric>

#include "directory/register_store.h"
#include "tests/support/known_issue.h"
#include "tests/unit/directory/placement_fixture.h"

namespace listcast::directory {
namespace {

constexpr size_t kCallCount = 32;

// The keys of `backups` are the disk kinds:
//   e  empty
//   a  release 0.4.0, so many reboots before `o` that they share no lineage
//   o  release 0.4.0
//   m  during the upgrade, without the id
//   n  after the upgrade
//   O, N  as `o` and `n`, of another directory
//   B  of another directory that never ran release 0.4.0
class DiskOriginTest : public PlacementFixture, public ::testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    // With two shards, most nodes of release 0.4.0 have never met.
    start_cluster(3 + GetParam() % 8, 3, GetParam() % 3 == 0 ? 2 : 16);
    save_calls("foreign");
    backups['B'] = copy_disks();
    backups['O'] = copy_disks_as_earlier_release();
    backups['N'] = upgrade_disks(backups['O']);
    backups['e'].resize(nodes.size());
    restore_disks(backups['e']);
    save_calls("alice");
    backups['a'] = copy_disks_as_earlier_release();
    for (int count = 0; count < 6; ++count) {
      restore_disks(copy_disks());
      run_for(200ms);
    }
    backups['o'] = copy_disks_as_earlier_release();
    backups['n'] = upgrade_disks(backups['o']);
    network.delay = faults.draw_duration(1ms, 50ms);
  }

  void save_calls(const std::string& identity) {
    for (size_t index = 0; index < kCallCount; ++index)
      save_join(identity, format_call_name(index));
    run_for(1s);
  }

  // Release 0.4.0 connects only the nodes that share a shard.
  std::vector<StoredState> copy_disks_as_earlier_release() const {
    std::vector<StoredState> disks = copy_disks();
    for (size_t index = 0; index < nodes.size(); ++index) {
      const proto::StoredNode node = parse_stored_node(disks[index]);
      proto::StoredNode old_node;
      old_node.set_name(node.name());
      old_node.set_placement_hash(node.placement_hash());
      old_node.set_counter_ceiling(node.counter_ceiling());
      old_node.set_position(node.position());
      old_node.set_lineage_id(node.lineage_id());
      for (proto::StoredNode::Peer peer : node.peers()) {
        peer.mutable_seen_position()->clear_latest_lineage_id();
        peer.mutable_seen_position()->clear_latest_epoch();
        if (std::ranges::count(get_status(index).peers, peer.name(), &PeerStatus::name) > 0)
          *old_node.add_peers() = peer;
      }
      disks[index].entries["node"] = old_node.SerializeAsString();
    }
    return disks;
  }

  std::vector<StoredState> upgrade_disks(const std::vector<StoredState>& disks) {
    backups['m'] = disks;
    for (size_t node = 0; node < nodes.size(); ++node) restore_disk(node, disks[node]);
    const auto copy_disks_without_id = [&] {
      bool is_complete = true;
      for (size_t node = 0; node < nodes.size(); ++node) {
        if (parse_stored_node(nodes[node].disk).directory_id() != 0) continue;
        backups['m'][node] = {nodes[node].disk.entries};
        is_complete = false;
      }
      return is_complete;
    };
    EXPECT_TRUE(wait_until(copy_disks_without_id, 5s));
    run_for(1s);
    return copy_disks();
  }

  void restore_disk(size_t node, const StoredState& disk) {
    kill_node(node);
    nodes[node].disk = disk;
    start_node(node);
  }

  std::string draw_kinds(std::string_view choices) {
    std::string kinds;
    while (kinds.size() < nodes.size()) kinds += choices[faults() % choices.size()];
    return kinds;
  }

  // Some nodes reboot while the others start.
  void restore_in_random_order(const std::string& kinds) {
    std::vector<size_t> order(nodes.size());
    std::iota(order.begin(), order.end(), 0);
    for (const size_t node : order) kill_node(node);
    const Duration max_interval = faults() % 2 == 0 ? 10ms : 1000ms;
    for (size_t index = 0; index < order.size(); ++index) {
      std::swap(order[index], order[index + faults() % (order.size() - index)]);
      const size_t node = order[index];
      nodes[node].write_delay = faults.draw_duration(1ms, faults() % 4 == 0 ? 200ms : 5ms);
      nodes[node].archive_count = 0;
      restore_disk(node, backups[kinds[node]][node]);
      run_for(faults.draw_duration(0ms, max_interval));
      if (faults() % 3 != 0) continue;
      const size_t rebooting_node = order[faults() % (index + 1)];
      cut_power(rebooting_node);
      start_node(rebooting_node);
    }
    run_for(4s);
  }

  bool are_all_available() const {
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (!is_available(node)) return false;
    }
    return true;
  }

  bool is_mismatch_reported() const {
    return std::ranges::any_of(nodes, [](const TestNode& node) {
      return std::ranges::any_of(node.replica->get_status().peers,
                                 &PeerStatus::has_directory_mismatch);
    });
  }

  // A call that one of the restored disks holds is intact, or its shard refuses the read.
  void check_no_call_is_lost(const std::string& kinds) {
    for (size_t index = 0; index < kCallCount; ++index) {
      const std::string name = format_call_name(index);
      const std::array replicas = {get_node(0, name), get_node(1, name), get_node(2, name)};
      const auto has_call = [&](size_t node) {
        return std::string_view("aomn").find(kinds[node]) != std::string_view::npos;
      };
      if (std::ranges::none_of(replicas, has_call)) continue;
      for (const size_t node : replicas) {
        const ReplicaStatus status = get_status(node);
        if (std::ranges::count(status.available_shard_indexes,
                               membership::get_shard_index(*config, name)) == 0) {
          continue;
        }
        const AdminResult result = run_admin_request(node, {AdminRequest::Action::kShow, name});
        ASSERT_THAT(result.roster.members,
                    ElementsAre(::testing::Field(&membership::Member::identity, "alice")));
        break;
      }
    }
  }

  SeededRandom faults{static_cast<uint64_t>(GetParam())};
  std::map<char, std::vector<StoredState>> backups;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DiskOriginTest, ::testing::Range(0, 16));

TEST_P(DiskOriginTest, BackupsOfBothReleasesAreMerged) {
  const std::string kinds = draw_kinds("oomnne");
  SCOPED_TRACE(kinds);
  restore_in_random_order(kinds);
  ASSERT_TRUE(wait_until([&] { return are_all_available(); }, 5s));
  check_no_call_is_lost(kinds);
  for (const TestNode& node : nodes) {
    EXPECT_EQ(node.archive_count, 0);
    EXPECT_NE(parse_stored_node(node.disk).directory_id(), 0);
  }
}

TEST_P(DiskOriginTest, BackupsWithoutACommonLineageLoseNoCall) {
  const std::string kinds = draw_kinds(faults() % 2 == 0 ? "aanne" : "aaomne");
  SCOPED_TRACE(kinds);
  restore_in_random_order(kinds);
  EXPECT_TRUE(wait_until([&] { return are_all_available() || is_mismatch_reported(); }, 5s));
  check_no_call_is_lost(kinds);
}

TEST_P(DiskOriginTest, OneForeignBackupReplacesNoCall) {
  std::string kinds = draw_kinds(std::array{"oomnne", "ooome", "nnne"}[faults() % 3]);
  const size_t foreign_node = faults() % nodes.size();
  kinds[foreign_node] = "ONB"[faults() % 3];
  SCOPED_TRACE(kinds);
  restore_in_random_order(kinds);
  check_no_call_is_lost(kinds);
  if (!wait_until([&] { return are_all_available(); }, 2s)) {
    EXPECT_TRUE(is_mismatch_reported());
    // The procedure in docs/operations.md.
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (node == foreign_node || kinds[node] == 'e') restore_disk(node, {});
    }
  }
  ASSERT_TRUE(wait_until([&] { return are_all_available(); }, 10s));
  check_no_call_is_lost(kinds);
  for (size_t node = 0; node < nodes.size(); ++node)
    EXPECT_TRUE(nodes[node].archive_count == 0 || node == foreign_node || kinds[node] == 'e');
}

using ThreeNodeOriginTest = DiskOriginTest;
INSTANTIATE_TEST_SUITE_P(Seeds, ThreeNodeOriginTest, ::testing::Values(0));

TEST_P(ThreeNodeOriginTest, KnownIssueMuchOlderBackupBlocksARestoreWithoutIds) {
  restore_in_random_order("ooa");
  testing::expect_known_issue([&] { EXPECT_TRUE(are_all_available()); });
  restore_disk(2, {});
  ASSERT_TRUE(wait_until([&] { return are_all_available(); }, 10s));
  check_no_call_is_lost("ooe");
}

}  // namespace
}  // namespace listcast::directory
