// A member applies a change within 2 s although its watches have stopped working unnoticed.
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

using Datagram = MemoryNetwork::Datagram;

class WatchTest : public DirectoryTest {
 protected:
  // Admits to `client` only the replicas that it has sent to, as an address-dependent NAT does.
  bool is_filtered(const TestClient& client, const Datagram& datagram) {
    if (datagram.source == client.port->address) permitted_sources.insert(datagram.destination);
    return datagram.destination == client.port->address &&
           !permitted_sources.contains(datagram.source);
  }

  // The preferred replica is cut from its peers, and `client` is cut from the second one.
  bool is_partitioned(const TestClient& client, const Datagram& datagram) const {
    const SocketAddress& isolated = nodes[get_node(0)].peer_port->address;
    const SocketAddress& unreachable = nodes[get_node(1)].client_port->address;
    return datagram.source == isolated || datagram.destination == isolated ||
           (datagram.source == unreachable && datagram.destination == client.port->address);
  }

  bool applies_leave_in_time(TestClient& client, TestClient& leaver) {
    leave(leaver);
    return wait_until([&] { return client.list_identities().size() == 1; }, 2s);
  }

  std::set<SocketAddress> permitted_sources;
};

TEST_F(WatchTest, MemberConnectsToAnUnwatchedReplicaThatAsksForIt) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  should_drop = [&](const Datagram& datagram) { return is_partitioned(bob, datagram); };
  EXPECT_TRUE(applies_leave_in_time(bob, alice));
}

TEST_F(WatchTest, MemberThatHasMovedOftenGetsAChangeAndItsAbandonedSessionsGetNoRepetitions) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient* bob = &join("bob");
  std::set<SocketAddress> abandoned_addresses;
  size_t abandoned_datagram_count = 0;
  should_drop = [&](const Datagram& datagram) {
    abandoned_datagram_count += abandoned_addresses.contains(datagram.destination);
    return abandoned_addresses.contains(datagram.source) ||
           abandoned_addresses.contains(datagram.destination);
  };
  for (int move_count = 0; move_count < 100; ++move_count) {
    abandoned_addresses.insert(bob->port->address);
    bob = &resume_member(*bob);
    run_for(500ms);
  }
  EXPECT_TRUE(applies_leave_in_time(*bob, alice));
  run_for(2s);
  abandoned_datagram_count = 0;
  run_for(30s);
  EXPECT_EQ(abandoned_datagram_count, 0);
}

TEST_F(WatchTest, VanishedMemberGetsNoRostersAndHasAChangeAsSoonAfterItsReturn) {
  network.delay = 170ms;
  start_cluster();
  TestClient& alice = join("alice");
  const TestClient& bob = join("bob");
  run_for(1s);
  membership::SourceFilter filter;
  for (char letter = 'a'; letter < 'f'; ++letter) filter.identities.emplace_back(100, letter);
  for (int phase = 0; phase < 8; ++phase) {
    size_t byte_count = 0;
    should_drop = [&](const Datagram& datagram) {
      if (datagram.destination == bob.port->address) byte_count += datagram.bytes.size();
      return datagram.destination == bob.port->address || datagram.source == bob.port->address;
    };
    for (int change = 0; change < 10; ++change) {
      if (change == 5) byte_count = 0;
      alice.core->set_source_filter(network.now, filter);
      run_for(1s);
    }
    run_for(2s + phase * 100ms);
    // A push from two replicas every 0.8 s would be 17 rosters.
    EXPECT_LT(byte_count, 4 * alice.core->get_signed_roster().size());
    should_drop = nullptr;
    EXPECT_TRUE(wait_until(
        [&] { return bob.core->get_roster().version == alice.core->get_roster().version; },
        800ms + network.delay + 5ms));
    run_for(1s);
  }
}

TEST_F(WatchTest, ReplicaWithoutMajorityDoesNotStandInForASilentOne) {
  start_cluster();
  for (int iteration = 0; iteration < 5; ++iteration) {
    should_drop = nullptr;
    run_for(1s);
    TestClient& alice = join("alice");
    TestClient& bob = join("bob");
    permitted_sources.clear();
    should_drop = [&](const Datagram& datagram) {
      return is_filtered(bob, datagram) || is_partitioned(bob, datagram);
    };
    run_for(26s);
    EXPECT_TRUE(applies_leave_in_time(bob, alice));
  }
}

TEST_F(WatchTest, MemberRenewsItsWatchesWhenItReachesARelayAgain) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  bob.core->set_has_relay(network.now, true);
  // The router restarts, and keeps the public port.
  should_drop = [&](const Datagram& datagram) { return is_filtered(bob, datagram); };
  bob.core->set_has_relay(network.now, false);
  isolate_host(bob.port);
  run_for(3s);
  heal_network();
  bob.core->set_has_relay(network.now, true);
  EXPECT_TRUE(applies_leave_in_time(bob, alice));
}

TEST_F(WatchTest, LargestRosterReachesAJoinerBehindAShallowQueue) {
  start_cluster();
  membership::SourceFilter filter;
  for (char letter = 'a'; letter < 'm'; ++letter) filter.identities.emplace_back(128, letter);
  for (char letter = 'a'; letter < 'l'; ++letter)
    join(std::string(128, letter)).core->set_source_filter(network.now, filter);
  run_for(1s);
  for (const double bits_per_second : {2e6, 5e5}) {
    TestClient& joiner = start_join(make_token("joiner"));
    joiner.port->downlink.emplace(
        emulation::LinkConfig{.bits_per_second = bits_per_second, .queue_limit = 50ms}, 1);
    EXPECT_TRUE(wait_until([&] { return joiner.core->is_member(); }, 3s)) << bits_per_second;
    const RequestId id = clients[0].core->set_source_filter(network.now, filter);
    const membership::RosterVersion version = wait_for_result(clients[0], id).version;
    EXPECT_TRUE(wait_until([&] { return joiner.core->get_roster().version >= version; }, 2s));
  }
}

TEST_F(WatchTest, PacedRostersDelayNoAcknowledgement) {
  start_cluster();
  membership::SourceFilter filter;
  for (char letter = 'a'; letter < 'm'; ++letter) filter.identities.emplace_back(128, letter);
  for (const std::string& identity : filter.identities) join(identity);
  for (int round = 0; round < 6; ++round) {
    const TimePoint start_time = network.now;
    std::vector<RequestId> ids;
    for (TestClient& client : clients) {
      ids.push_back(client.core->set_source_filter(network.now, filter));
      run_for(10ms);
    }
    for (size_t index = 0; index < ids.size(); ++index)
      EXPECT_EQ(wait_for_result(clients[index], ids[index]).outcome, Outcome::kSaved);
    EXPECT_LT(network.now - start_time, 500ms) << round;
    filter.identities.pop_back();
  }
  run_for(2s);
  for (TestClient& client : clients) {
    for (const membership::Member& member : client.core->get_roster().members)
      EXPECT_EQ(member.filter.identities.size(), filter.identities.size() + 1);
  }
}

}  // namespace
}  // namespace listcast::directory
