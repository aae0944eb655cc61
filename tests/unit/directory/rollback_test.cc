// Old disks that match their restart marker: a node's former machine, or restored memory.
#include "tests/support/known_issue.h"
#include "tests/unit/directory/recovery_fixture.h"

namespace listcast::directory {
namespace {

class RollbackTest : public RecoveryFixture {
 protected:
  // Leaves node 0 rolled back with its restart marker, and bob on node 1 alone. All are stopped.
  void lose_join_of_bob() {
    start_cluster();
    save_join("alice");
    run_for(2s);
    const StoredState image = nodes[0].disk;
    kill_node(2);
    save_join("bob");
    run_for(2s);
    kill_node(0);
    kill_node(1);
    nodes[0].disk = image;
  }

  // Node 2 starts a round as soon as it reaches node 0, and node 1 is connected 500 ms later.
  void check_late_witness() {
    heal_network();
    isolate_host(nodes[1].peer_port);
    ASSERT_TRUE(wait_until([&] { return get_status(2).peers.at(0).is_reachable; }, 1s));
    nodes[2].replica->submit_admin_request(network.now, {AdminRequest::Action::kShow, "call"},
                                           [](auto&) {});
    run_for(500ms);
    heal_network();
    wait_until_all_available();
    EXPECT_THAT(read_identities(2), ElementsAre("alice", "bob"));
  }

  // `clock_offset` applies to all nodes while node 0 moves to its second machine.
  void check_former_machine_recovers(Duration clock_offset) {
    start_cluster();
    save_join("alice");
    kill_node(0);
    const StoredState former_machine = nodes[0].disk;
    // The second replacement makes node 2 forget the former machine's lineage.
    for (const size_t node : {0, 2}) {
      erase_disk(node);
      start_node(node);
      for (TestNode& each : nodes)
        each.replica->set_wall_time(network.now, get_wall_time() + clock_offset);
      wait_until_all_available();
      run_for(1s);
    }
    kill_node(2);
    TestClient& bob = start_join(make_token("bob", "call", 1h + clock_offset));
    ASSERT_EQ(wait_for_result(bob, bob.join_id).outcome, Outcome::kSaved);
    bob.port->is_stopped = true;
    kill_node(1);
    restore_disk(0, former_machine);
    start_node(2);
    EXPECT_FALSE(wait_until([&] { return is_available(2); }, 5s));
    start_node(1);
    EXPECT_THAT(read_identities(2), ElementsAre("alice", "bob"));
  }

  // Commits a round through node 2, if it has a majority.
  void try_join(const std::string& identity) {
    TestClient& client = start_join(make_token(identity));
    wait_for_result(client, client.join_id);
    client.port->is_stopped = true;
  }
};

TEST_F(RollbackTest, NodeThatReturnsToItsFormerMachineRecoversBeforeItVotes) {
  check_former_machine_recovers(0s);
}

TEST_F(RollbackTest, FormerMachineIsDetectedAfterAllClocksWereSetBack) {
  check_former_machine_recovers(-24h);
}

TEST_F(RollbackTest, RestoredMemoryIsDetectedByAWitnessThatAnswersLast) {
  lose_join_of_bob();
  for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
  check_late_witness();
}

TEST_F(RollbackTest, RestoredMemoryIsDetectedWhenAPartitionEndsLastForTheWitness) {
  lose_join_of_bob();
  for (size_t node = 0; node < nodes.size(); ++node) {
    isolate_host(nodes[node].peer_port);
    start_node(node);
  }
  run_for(10s);
  check_late_witness();
}

TEST_F(RollbackTest, RestoredMemoryIsDetectedByAWitnessThatOnlyTheThirdNodeReaches) {
  lose_join_of_bob();
  should_drop = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.source == nodes[1].peer_port->address &&
           datagram.destination == nodes[0].peer_port->address;
  };
  for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
  EXPECT_TRUE(wait_until([&] { return get_status(0).counters.rollback_count == 1; }, 900ms));
}

// Nodes 0 and 2 are in the state that they would have if bob had never joined.
TEST_F(RollbackTest, KnownIssueRestoredMemoryWhileItsOnlyWitnessIsDown) {
  lose_join_of_bob();
  start_node(0);
  start_node(2);
  run_for(3s);
  try_join("carol");
  start_node(1);
  wait_until_all_available();
  const std::vector<std::string> identities = read_identities(1);
  testing::expect_known_issue([&] { EXPECT_THAT(identities, ::testing::Contains("bob")); });
}

}  // namespace
}  // namespace listcast::directory
