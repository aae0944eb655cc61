// The members of a gateway share its sessions with the directory nodes.
#include "directory/channel_table.h"
#include "membership/messages.pb.h"
#include "membership/protocol.h"
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

using Datagram = MemoryNetwork::Datagram;

class SharedSessionTest : public DirectoryTest {
 protected:
  size_t count_own_datagrams() const {
    size_t count = 0;
    for (const TestClient& client : clients) count += client.port->datagram_count;
    return count;
  }

  bool learns_of_kick_in_time(const TestClient& member, size_t node_index) {
    const std::string identity =
        member.core->get_roster().find_member(member.core->get_member_id())->identity;
    run_admin_request(node_index, {AdminRequest::Action::kKick, "call", identity});
    return wait_until([&] { return member.removal.has_value(); }, 2s);
  }
};

TEST_F(SharedSessionTest, JoinNeedsNoHandshakeAndPublishesTheMembersOwnAddress) {
  start_cluster();
  const auto measure_join = [&](const std::string& identity) {
    const TimePoint start_time = network.now;
    join(identity);
    return network.now - start_time;
  };
  const Duration unshared_duration = measure_join("alice");
  add_gateway();
  EXPECT_EQ(measure_join("bob"), unshared_duration - 2 * network.delay);
  const TestClient& bob = clients.back();
  EXPECT_EQ(bob.port->datagram_count, 0);
  EXPECT_EQ(bob.core->get_roster().find_identity("bob")->locators.reflexive_address,
            bob.port->address);
  EXPECT_TRUE(learns_of_kick_in_time(bob, 0));
  run_for(1s);
  for (size_t index = 0; index < nodes.size(); ++index)
    EXPECT_EQ(get_status(index).client_session_count, index == get_node(2) ? 0 : 1);
}

// All replicas but the first two in the call's order are close to each other.
class DistantReplicaTest : public SharedSessionTest {
 protected:
  static constexpr Duration kRemoteDelay = 50ms;

  // The gateway is in the site of the replica of `gateway_rank`.
  void start_sites(size_t gateway_rank) {
    network.delay = 1ms;
    start_cluster(5);
    regions_[add_gateway().port.address.get_ipv4()] = std::min<size_t>(gateway_rank, 2);
    for (size_t rank = 0; rank < nodes.size(); ++rank)
      regions_[nodes[get_node(rank)].client_port->address.get_ipv4()] = std::min<size_t>(rank, 2);
    should_drop = [this](const Datagram& datagram) {
      if (regions_[datagram.source.get_ipv4()] == regions_[datagram.destination.get_ipv4()])
        return false;
      network.deliver_after(kRemoteDelay, datagram);
      return true;
    };
    // The gateway and the nodes measure the new round trips, and a first join asks for the nodes'.
    run_for(20 * membership::kPollInterval);
    join("first");
  }

  Duration measure_join(const std::string& identity) {
    const TimePoint start_time = network.now;
    TestClient& client = start_join(make_token(identity));
    EXPECT_EQ(wait_for_result(client, client.join_id).outcome, Outcome::kSaved);
    return network.now - start_time;
  }

 private:
  std::map<uint32_t, size_t> regions_;
};

TEST_F(DistantReplicaTest, JoinUsesTheNearestReplicaAndOutlastsItsFailure) {
  start_sites(/*gateway_rank=*/2);
  run_for(2s);
  EXPECT_LT(measure_join("alice"), kRemoteDelay);
  EXPECT_TRUE(wait_until([&] { return clients.front().list_identities().size() == 2; }, 2s));
  kill_node(get_node(2));
  EXPECT_LT(measure_join("bob"), 2s);
}

TEST_F(DistantReplicaTest, JoinUsesADistantReplicaThatIsCloseToAMajority) {
  start_sites(/*gateway_rank=*/0);
  // The gateway's own replica would need two round trips to the others.
  EXPECT_LT(measure_join("alice"), 3 * kRemoteDelay);
}

TEST_F(SharedSessionTest, EachMemberNeedsItsOwnToken) {
  start_cluster();
  add_gateway();
  join("alice");
  TestClient& forger =
      start_join(auth::create_token({"1", "other"}, {"call", "alice", {}, get_wall_time() + 1h}));
  EXPECT_EQ(wait_for_result(forger, forger.join_id).reason, RefusalReason::kInvalidToken);
  EXPECT_EQ(forger.core->get_roster().version, 0);
  EXPECT_EQ(count_own_datagrams(), 0);
}

TEST_F(SharedSessionTest, MembersOfAGatewayWithAWrongKeyUseTheirOwnSessions) {
  start_cluster();
  add_gateway("wrong");
  const TestClient& alice = join("alice");
  EXPECT_GT(alice.port->datagram_count, 0);
  EXPECT_TRUE(learns_of_kick_in_time(alice, 0));
}

TEST_F(SharedSessionTest, JoinDuringAnOutageIsRefusedAndNotUnknown) {
  start_cluster();
  add_gateway();
  isolate_host(&gateway->port);
  run_for(1s);
  TestClient& alice = start_join(make_token("alice"));
  EXPECT_EQ(wait_for_result(alice, alice.join_id).outcome, Outcome::kRefused);
}

TEST_F(SharedSessionTest, MembersGetChangesAfterRestartsAndLongOutages) {
  network.delay = 100ms;
  start_cluster();
  add_gateway();
  for (const Duration outage_duration : {0s, 30s, 175s, 400s}) {
    const TestClient& alice = join("alice");
    for (size_t index = 0; index < nodes.size(); ++index) kill_node(index);
    run_for(outage_duration);
    for (size_t index = 0; index < nodes.size(); ++index) start_node(index);
    ASSERT_TRUE(wait_until([&] { return is_available(0); }, 5s));
    EXPECT_TRUE(learns_of_kick_in_time(alice, 0)) << to_seconds(outage_duration);

    const TestClient& bob = join("bob");
    isolate_host(&gateway->port);
    run_admin_request(0, {AdminRequest::Action::kKick, "call", "bob"});
    run_for(outage_duration);
    heal_network();
    EXPECT_TRUE(wait_until([&] { return bob.removal.has_value(); }, 2s))
        << to_seconds(outage_duration);
    run_for(membership::kPollInterval + 1s);
  }
  EXPECT_EQ(count_own_datagrams(), 0);
}

TEST_F(SharedSessionTest, DelayedJoinDoesNotTakeEffectAfterItsChannelHasEnded) {
  start_cluster(1);
  add_gateway();
  std::vector<Datagram> delayed;
  should_drop = [&](const Datagram& datagram) {
    const bool is_held = datagram.source == gateway->port.address && delayed.empty();
    if (is_held) delayed.push_back(datagram);
    return is_held;
  };
  // The node refuses the second attempt, because the token has expired by its clock for a moment.
  const WallTime wall_time = get_wall_time();
  TestClient& alice = start_join(make_token("alice"));
  nodes[0].replica->set_wall_time(network.now, wall_time + 2h);
  ASSERT_EQ(wait_for_result(alice, alice.join_id).outcome, Outcome::kRefused);
  run_for(1s);
  nodes[0].replica->set_wall_time(network.now, get_wall_time());
  network.deliver_after(0s, delayed.at(0));
  join("bob");
  EXPECT_THAT(read_identities(0), ElementsAre("bob"));
}

TEST_F(SharedSessionTest, OldSessionDatesAJoinByItsRequest) {
  start_cluster();
  add_gateway();
  run_for(20min);
  // The join would count as the older one if it were dated by the session's handshake.
  TestGateway* const old_gateway = std::exchange(gateway, nullptr);
  const TestClient& replaced = join("alice");
  gateway = old_gateway;
  TestClient& delayed = start_join(make_token("alice"), /*clock_id=*/1);
  EXPECT_EQ(wait_for_result(delayed, delayed.join_id).outcome, Outcome::kSaved);
  run_for(1s);
  EXPECT_TRUE(delayed.core->is_member());
  EXPECT_EQ(replaced.removal, RemovalReason::kReplaced);

  // One that the network has delayed is the older one.
  std::vector<Datagram> held;
  should_drop = [&](const Datagram& datagram) {
    if (datagram.source == old_gateway->port.address) held.push_back(datagram);
    return datagram.source == old_gateway->port.address;
  };
  start_join(make_token("alice"), /*clock_id=*/2);
  run_for(5s);
  gateway = nullptr;
  const TestClient& newer = join("alice");
  const uint64_t request_count = sum_counter(&ReplicaCounters::request_count);
  for (const Datagram& datagram : held) network.deliver_after(0s, datagram);
  run_for(1s);
  EXPECT_GT(sum_counter(&ReplicaCounters::request_count), request_count);
  EXPECT_TRUE(newer.core->is_member());
}

TEST_F(SharedSessionTest, LargestRosterReachesAWholeCallAtOnce) {
  start_cluster();
  add_gateway();
  membership::SourceFilter filter;
  for (char letter = 'a'; letter < 'm'; ++letter) filter.identities.emplace_back(128, letter);
  for (const std::string& identity : filter.identities)
    join(identity).core->set_source_filter(network.now, filter);
  run_for(1s);
  TestClient& changer = clients.front();
  const RequestResult result =
      wait_for_result(changer, changer.core->set_source_filter(network.now, filter));
  for (const TestClient& client : clients)
    EXPECT_EQ(client.core->get_roster().version, result.version);
}

// As at the target's size, a session has about 140 watches, and the members of the busiest site,
// 15% of all, resume at once on 40% of the gateways.
TEST_F(SharedSessionTest, ResumptionsRaiseTheRequestRateByAtMostHalf) {
  constexpr size_t kMemberCount = 1000;
  constexpr size_t kLostMemberCount = 150;
  start_cluster();
  for (size_t index = 0; index < kMemberCount; ++index) {
    if (index == 0 || (index >= kLostMemberCount && (index - kLostMemberCount) % 215 == 0))
      add_gateway();
    start_join(make_token(std::to_string(index), "call" + std::to_string(index / 5)));
  }
  run_for(20s);
  // The gateways poll in phases, so the 5 s are compared with the same of the previous period.
  const auto measure_period = [&] {
    const uint64_t start_count = sum_counter(&ReplicaCounters::request_count);
    const size_t datagram_count = count_client_datagrams(5s);
    const uint64_t request_count = sum_counter(&ReplicaCounters::request_count) - start_count;
    const size_t period_datagram_count = datagram_count + count_client_datagrams(10s);
    return std::array{datagram_count, request_count, period_datagram_count / 3,
                      (sum_counter(&ReplicaCounters::request_count) - start_count) / 3};
  };
  const auto [datagram_count, request_count, mean_datagram_count, mean_request_count] =
      measure_period();
  gateways.front().port.is_stopped = true;
  for (size_t index = 0; index < kLostMemberCount; ++index) {
    clients[index].port->is_stopped = true;
    gateway = &gateways[1 + index / 5 % 2];
    resume_member(clients[index]);
  }
  const auto counts = measure_period();
  EXPECT_LE(counts[0], datagram_count + mean_datagram_count / 2);
  EXPECT_LE(counts[1], request_count + mean_request_count / 2);
  // Each request had a datagram before the sessions were shared.
  EXPECT_LT(mean_datagram_count, mean_request_count / 15);
  EXPECT_EQ(count_own_datagrams(), 0);
  TestClient& resumed = clients.back();
  leave(clients[clients.size() - 2]);
  EXPECT_TRUE(wait_until([&] { return resumed.list_identities().size() == 4; }, 100ms));
}

class ResumedMemberTest : public SharedSessionTest {
 protected:
  // Moves a member to another gateway, and returns it after `duration`.
  TestClient& move_member(Duration duration = 500ms) {
    start_cluster(5);
    TestGateway& next_gateway = add_gateway();
    add_gateway();
    TestClient& member = join("alice");
    run_for(20s);
    gateway->port.is_stopped = member.port->is_stopped = true;
    gateway = &next_gateway;
    for (size_t index = 0; index < nodes.size(); ++index)
      previous_counts.push_back(get_status(index).counters.request_count);
    TestClient& resumed = resume_member(member);
    run_for(duration);
    return resumed;
  }

  // Returns the nodes that have had a request since the move.
  std::vector<size_t> list_polled_nodes() const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (nodes[index].replica && get_status(index).counters.request_count > previous_counts[index])
        indexes.push_back(index);
    }
    return indexes;
  }

  // Stops the only node that the member watches, and one more. Returns a running one.
  size_t kill_minority() {
    const std::vector<size_t> watched_nodes = list_polled_nodes();
    EXPECT_EQ(watched_nodes.size(), 1);
    kill_node(watched_nodes.at(0));
    kill_node((watched_nodes[0] + 1) % nodes.size());
    return (watched_nodes[0] + 2) % nodes.size();
  }

  std::vector<uint64_t> previous_counts;
};

TEST_F(ResumedMemberTest, WatchesOneReplicaAtOnceAndAMajorityAfterAPollInterval) {
  TestClient& member = move_member();
  EXPECT_EQ(list_polled_nodes().size(), 1);
  run_for(membership::kPollInterval);
  EXPECT_THAT(list_polled_nodes(),
              ::testing::IsSupersetOf({get_node(0), get_node(1), get_node(2)}));
  run_for(membership::kPollInterval);
  kill_node(get_node(0));
  kill_node(get_node(1));
  EXPECT_TRUE(learns_of_kick_in_time(member, get_node(3)));
}

TEST_F(ResumedMemberTest, GetsAChangeFromItsOnlyWatchedReplica) {
  TestClient& member = move_member();
  const uint64_t version = member.core->get_roster().version;
  const uint64_t request_count = member.core->get_sent_request_count();
  gateway = nullptr;
  start_join(make_token("bob"));
  EXPECT_TRUE(wait_until([&] { return member.core->get_roster().version > version; }, 300ms));
  run_for(2s);
  EXPECT_EQ(member.core->get_sent_request_count(), request_count + 1);
}

TEST_F(ResumedMemberTest, GetsAChangeAfterItsOnlyWatchedReplicaHasFailed) {
  TestClient& member = move_member();
  const size_t running_node = kill_minority();
  // The first requests to reconnect are lost.
  const TimePoint loss_end_time = network.now + 1s;
  should_drop = [&](const Datagram& datagram) {
    return datagram.destination == gateway->port.address && network.now < loss_end_time;
  };
  EXPECT_TRUE(learns_of_kick_in_time(member, running_node));
}

TEST_F(ResumedMemberTest, GetsABackendMessageAfterItsOnlyWatchedReplicaHasFailed) {
  TestClient& member = move_member();
  Replica& replica = *nodes[kill_minority()].replica;
  membership::proto::BackendMessage message;
  message.set_payload("text");
  const auto is_confirmed = [&] {
    return !replica
                .push_message(network.now, "call", member.core->get_roster().call_id, message,
                              {member.core->get_member_id()})
                .empty();
  };
  EXPECT_TRUE(wait_until(is_confirmed, 1s));
  EXPECT_THAT(member.payloads, ElementsAre("text"));
}

TEST_F(ResumedMemberTest, WatchesAMajorityAtOnceIfItsFirstReplicaIsSilent) {
  std::optional<SocketAddress> silent_address;
  move_member(0s);
  should_drop = [&](const Datagram& datagram) {
    if (!silent_address && datagram.source == gateway->port.address)
      silent_address = datagram.destination;
    return datagram.destination == silent_address;
  };
  run_for(400ms);
  EXPECT_GE(list_polled_nodes().size(), 2);
}

TEST(ChannelTableTest, EndedChannelNeverOpensAgain) {
  ChannelTable channels;
  channels.open_channel(1, 7);
  for (uint32_t channel = 2; channel < 1000; ++channel) {
    EXPECT_FALSE(channels.has_ended(channel));
    channels.end_channel(channel);
  }
  for (uint32_t channel = 2; channel < 1000; ++channel) EXPECT_TRUE(channels.has_ended(channel));
  EXPECT_FALSE(channels.has_ended(1));
  EXPECT_EQ(channels.find_client(1), 7);
}

}  // namespace
}  // namespace listcast::directory
