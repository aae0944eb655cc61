// Faults that must not remove a live member, and faults that must not keep a dead one.
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

using Datagram = MemoryNetwork::Datagram;

class ExpiryTest : public DirectoryTest {
 protected:
  const SocketAddress& get_client_address(size_t rank) const {
    return nodes[get_node(rank)].client_port->address;
  }

  // Makes `witness` hear `member` whenever that one sends its state to its peers.
  static void connect_peers(TestClient& witness, const TestClient& member) {
    witness.core->set_heard_member_source([&member] {
      return std::vector<membership::HeardMember>{
          {member.core->get_member_id(), member.peer_report_time}};
    });
  }

  // Runs for `duration` in steps that are short enough to date the clients' events.
  void run_in_steps(Duration duration) {
    for (const TimePoint end = network.now + duration; network.now < end;) run_for(500ms);
  }
};

TEST_F(ExpiryTest, MemberThatOneReplicaHeardOutlastsAFailureOfThatReplica) {
  start_cluster();
  join("alice");
  TestClient& bob = join("bob");
  should_drop = [&](const Datagram& datagram) {
    return datagram.source == bob.port->address && datagram.destination != get_client_address(1);
  };
  run_for(110s);
  isolate_host(nodes[get_node(1)].peer_port);
  run_for(40s);
  EXPECT_THAT(read_identities(get_node(0)), ElementsAre("alice", "bob"));
  run_for(60s);
  EXPECT_THAT(read_identities(get_node(0)), ElementsAre("alice"));
}

TEST_F(ExpiryTest, ConsecutiveReplicaFailuresRemoveNobody) {
  start_cluster(3, 3, /*shard_count=*/1);
  for (int call = 0; call < 25; ++call) {
    for (int member = 0; member < 4; ++member) join(std::to_string(member), std::to_string(call));
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    isolate_host(nodes[index].peer_port);
    run_for(90s);
    heal_network();
    run_for(1s);
  }
  run_for(30s);
  EXPECT_EQ(sum_counter(&ReplicaCounters::expiry_count), 0);
}

TEST_F(ExpiryTest, LostVotesOfTheOnlyReplicaThatHearsAMemberRemoveNobody) {
  start_cluster();
  join("alice");
  TestClient& bob = join("bob");
  should_drop = [&](const Datagram& datagram) {
    if (datagram.source == bob.port->address) return datagram.destination != get_client_address(2);
    return datagram.source == nodes[get_node(2)].peer_port->address && random.draw_below(2) == 0;
  };
  run_for(15min);
  EXPECT_THAT(read_identities(get_node(0)), ElementsAre("alice", "bob"));
}

TEST_F(ExpiryTest, MemberThatOnlyReceivesPushesReportsToItsPeers) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  connect_peers(alice, bob);
  should_drop = [&](const Datagram& datagram) { return datagram.source == bob.port->address; };
  join("carol");
  run_in_steps(3min);
  EXPECT_THAT(read_identities(0), ElementsAre("alice", "bob", "carol"));
}

TEST_F(ExpiryTest, MemberThatReachesOnlyAMinorityReportsToItsPeers) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  connect_peers(alice, bob);
  // The replica that hears bob keeps its majority, and cannot tell the one that alice reaches.
  should_drop = [&](const Datagram& datagram) {
    if (datagram.source == bob.port->address) return datagram.destination != get_client_address(2);
    return datagram.source == nodes[get_node(2)].peer_port->address &&
           datagram.destination == nodes[get_node(0)].peer_port->address;
  };
  run_in_steps(3min);
  EXPECT_THAT(read_identities(get_node(0)), ElementsAre("alice", "bob"));
}

TEST_F(ExpiryTest, MemberThatOneReplicaWithAMajorityHearsStaysWithoutReportsToItsPeers) {
  start_cluster(5);
  join("alice");
  TestClient& bob = join("bob");
  // The replica of rank 2 hears bob, and keeps a majority with ranks 3 and 4.
  const auto is_cut = [&](const SocketAddress& first, const SocketAddress& second) {
    return first == nodes[get_node(2)].peer_port->address &&
           (second == nodes[get_node(0)].peer_port->address ||
            second == nodes[get_node(1)].peer_port->address);
  };
  for (int phase = 0; phase < 3; ++phase) {
    const bool cuts_outgoing = phase != 1;
    const bool cuts_incoming = phase != 0;
    should_drop = [&](const Datagram& datagram) {
      if (datagram.source == bob.port->address)
        return datagram.destination != get_client_address(2);
      return (cuts_outgoing && is_cut(datagram.source, datagram.destination)) ||
             (cuts_incoming && is_cut(datagram.destination, datagram.source));
    };
    run_for(5min);
    should_drop = nullptr;
    run_for(30s);
    ASSERT_THAT(read_identities(get_node(3)), ElementsAre("alice", "bob")) << phase;
  }
}

TEST_F(ExpiryTest, LossOfOneReplicaCausesNoReportsToPeers) {
  start_cluster(5);
  std::vector<TestClient*> members;
  members.reserve(20);
  for (int index = 0; index < 20; ++index)
    members.push_back(&join("alice", "call" + std::to_string(index)));
  run_for(1min);
  kill_node(0);
  const TimePoint kill_time = network.now;
  run_for(2min);
  for (const TestClient* member : members) EXPECT_LT(member->peer_report_time, kill_time);
}

TEST_F(ExpiryTest, CutBetweenTwoReplicasRemovesOnlyAMemberThatNeitherHears) {
  start_cluster();
  join("alice");
  TestClient& bob = join("bob");
  const std::set<SocketAddress> cut_ends = {nodes[get_node(0)].peer_port->address,
                                            nodes[get_node(1)].peer_port->address};
  should_drop = [&](const Datagram& datagram) {
    if (datagram.source == bob.port->address) return datagram.destination != get_client_address(1);
    return cut_ends.contains(datagram.source) && cut_ends.contains(datagram.destination);
  };
  run_for(5min);
  EXPECT_THAT(read_identities(get_node(2)), ElementsAre("alice", "bob"));
  bob.port->is_stopped = true;
  run_for(100s);
  EXPECT_THAT(read_identities(get_node(2)), ElementsAre("alice"));
}

TEST_F(ExpiryTest, JoinOfAFullCallReplacesACrashedMemberWhoseRelaysWereRemoved) {
  start_cluster();
  for (size_t index = 0; index < kMaxVisibleMemberCount; ++index)
    join(std::to_string(index)).port->is_stopped = true;
  auto next_config = std::make_shared<cluster::ClusterConfig>(*config);
  for (cluster::RelayNode& relay : next_config->relays)
    relay.id = RelayId(to_integer(relay.id) + 10);
  config = next_config;
  reload_nodes();
  run_for(62s);
  join("joiner");
}

TEST_F(ExpiryTest, JoinReplacesACrashedMemberAtAnyLimitOfItsKindOfSlot) {
  start_cluster();
  run_admin_request(0,
                    {AdminRequest::Action::kCreate, "call", "", {.call = {.max_member_count = 2}}});
  const auto try_join = [&](const std::string& identity, bool is_hidden) {
    TestClient& client = start_join(make_token(identity, "call", 1h, {.is_hidden = is_hidden}));
    return wait_for_result(client, client.join_id, true).reason;
  };
  for (size_t index = 0; index < 2 + kMaxHiddenMemberCount; ++index) {
    ASSERT_EQ(try_join(std::to_string(index), index >= 2), RefusalReason::kNone);
    clients.back().port->is_stopped = true;
  }
  auto next_config = std::make_shared<cluster::ClusterConfig>(*config);
  for (cluster::RelayNode& relay : next_config->relays)
    relay.id = RelayId(to_integer(relay.id) + 10);
  config = next_config;
  reload_nodes();
  run_for(62s);
  EXPECT_EQ(try_join("visible", false), RefusalReason::kNone);
  EXPECT_EQ(try_join("hidden", true), RefusalReason::kNone);
  // A visible member that becomes hidden needs a slot too.
  EXPECT_EQ(try_join("visible", true), RefusalReason::kNone);
}

TEST_F(ExpiryTest, DeadMemberExpiresWhileEveryReplicaDropsAnOccasionalDatagram) {
  start_cluster();
  TestClient& alice = join("alice");
  join("bob").port->is_stopped = true;
  for (int period = 0; period < 10; ++period) {
    for (TestNode& node : nodes) node.replica->handle_client_overflow(network.now);
    run_for(10s);
  }
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice"));
}

TEST_F(ExpiryTest, DeadMemberExpiresWhileOneReplicaIsFloodedOrKeepsRestarting) {
  start_cluster();
  TestClient& alice = join("alice");
  for (const bool is_restarting : {false, true}) {
    join("bob").port->is_stopped = true;
    for (int second = 0; second < 100; ++second) {
      nodes[get_node(0)].replica->handle_client_overflow(network.now);
      if (is_restarting && second % 25 == 0) {
        kill_node(get_node(0));
        start_node(get_node(0));
      }
      run_for(1s);
    }
    EXPECT_THAT(alice.list_identities(), ElementsAre("alice")) << is_restarting;
  }
}

TEST_F(ExpiryTest, MemberThatAPeerHeardLastExpiresAfter60To100Seconds) {
  network.delay = 170ms;
  start_cluster();
  TestClient& alice = join("alice");
  for (int iteration = 0; iteration < 40; ++iteration) {
    TestClient& bob = join("bob");
    const TimePoint silence_time = network.now + 20s;
    alice.core->set_heard_member_source([this, &bob, silence_time] {
      return std::vector<membership::HeardMember>{
          {bob.core->get_member_id(), std::min(network.now, silence_time)}};
    });
    run_for(20s);
    bob.port->is_stopped = true;
    run_for(60s);
    EXPECT_THAT(alice.list_identities(), ElementsAre("alice", "bob"));
    run_for(40s);
    EXPECT_THAT(alice.list_identities(), ElementsAre("alice"));
  }
}

}  // namespace
}  // namespace listcast::directory
