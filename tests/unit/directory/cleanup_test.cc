// Expiry of members and purging of ended calls.
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

using CleanupTest = DirectoryTest;

TEST_F(CleanupTest, SilentMemberExpiresAndLearnsWhy) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  isolate_host(bob.port);
  run_for(59s);
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice", "bob"));
  run_for(45s);
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice"));
  heal_network();
  EXPECT_TRUE(wait_until([&] { return bob.removal == RemovalReason::kExpired; }, 2s));
}

TEST_F(CleanupTest, MemberThatAPeerHearsDoesNotExpire) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  join("carol");
  hear_continuously(alice, bob);
  isolate_host(bob.port);
  run_for(10min);
  EXPECT_THAT(read_identities(0), ElementsAre("alice", "bob", "carol"));
}

TEST_F(CleanupTest, MemberThatWatchesOtherReplicasDoesNotExpire) {
  start_cluster();
  TestClient& alice = join("alice");
  join("bob");
  should_drop = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.source == alice.port->address &&
           datagram.destination == nodes[get_node(0)].client_port->address;
  };
  run_for(10min);
  EXPECT_THAT(read_identities(0), ElementsAre("alice", "bob"));
}

TEST_F(CleanupTest, MemberThatReachesOneReplicaOfFiveDoesNotExpire) {
  start_cluster(5);
  TestClient& alice = join("alice");
  join("bob");
  for (const TestNode& node : nodes) {
    should_drop = [&, address = node.client_port->address](const auto& datagram) {
      return datagram.source == alice.port->address && datagram.destination != address;
    };
    run_for(3min);
  }
  EXPECT_THAT(read_identities(0), ElementsAre("alice", "bob"));
}

TEST_F(CleanupTest, NobodyExpiresWhileReplicasDropDatagramsUnderOverload) {
  start_cluster();
  join("alice");
  TestClient& bob = join("bob");
  enum class Loss : uint8_t { kShedding, kOverflow, kNetwork };
  Loss loss = Loss::kShedding;
  for (TestNode& node : nodes) {
    node.client_port->handle_datagram = [&](const SocketAddress& source, MutableBytes bytes) {
      if (source != bob.port->address || loss == Loss::kShedding) {
        node.replica->handle_client_datagram(network.now, source, bytes,
                                             source == bob.port->address ? 2s : 0s);
      } else if (loss == Loss::kOverflow) {
        node.replica->handle_client_overflow(network.now);
      }
    };
  }
  for (const Loss cause : {Loss::kShedding, Loss::kOverflow}) {
    loss = cause;
    run_for(5min);
    EXPECT_THAT(read_identities(0), ElementsAre("alice", "bob"));
  }
  loss = Loss::kNetwork;
  run_for(100s);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(CleanupTest, NobodyExpiresBecauseTheDirectoryWasUnreachable) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  isolate_host(alice.port);
  isolate_host(bob.port);
  run_for(10min);
  heal_network();
  isolate_host(bob.port);
  run_for(30s);
  heal_network();
  run_for(2min);
  EXPECT_THAT(read_identities(0), ElementsAre("alice", "bob"));
}

TEST_F(CleanupTest, AbandonedCallEndsAfterItsTicketsExpired) {
  start_cluster(1);
  join("alice").port->is_stopped = true;
  run_for(23h);
  EXPECT_EQ(get_status(0).call_count, 1);
  run_for(2h);
  EXPECT_EQ(get_status(0).record_count, 0);
}

TEST_F(CleanupTest, AbandonedCallEndsEarlyWhileAnotherReachesTheDirectory) {
  start_cluster(5);
  join("alice").port->is_stopped = true;
  join("bob", "other");
  run_for(14min);
  EXPECT_EQ(get_status(0).call_count, 2);
  run_for(3min);
  EXPECT_EQ(get_status(0).call_count, 1);
  EXPECT_THAT(read_identities(0, "other"), ElementsAre("bob"));
}

TEST_F(CleanupTest, JoinsReplaceCrashedMembersOfAFullCall) {
  for (const Duration delay : {1ms, 50ms}) {
    network.delay = delay;
    if (nodes.empty()) start_cluster();
    const std::string call_name = std::to_string(delay.count());
    for (size_t index = 0; index < kMaxVisibleMemberCount; ++index)
      join(std::to_string(index), call_name);
    for (TestClient& client : clients) client.port->is_stopped = true;
    run_for(61s);
    join("alice", call_name);
    join("bob", call_name);
    run_for(100s);
    EXPECT_THAT(read_identities(0, call_name), ElementsAre("alice", "bob"));
  }
}

TEST_F(CleanupTest, JoinRightAfterAnOutageReplacesNoLiveMember) {
  start_cluster();
  for (size_t index = 0; index < kMaxVisibleMemberCount; ++index) join(std::to_string(index));
  for (const TestNode& node : nodes) isolate_host(node.client_port);
  run_for(20min);
  heal_network();
  TestClient& visitor = start_join(make_token("visitor"));
  EXPECT_EQ(wait_for_result(visitor, visitor.join_id).reason, RefusalReason::kCallFull);
  run_for(2min);
  EXPECT_EQ(read_identities(0).size(), kMaxVisibleMemberCount);
}

TEST_F(CleanupTest, RevocationIsPurgedAndTicketIsRenewedWithinADay) {
  start_cluster(1);
  join("alice");
  run_admin_request(0, {AdminRequest::Action::kKick, "call", "alice"});
  TestClient& bob = join("bob", "other");
  run_for(23h);
  // One record is of the ledger.
  EXPECT_EQ(get_status(0).record_count, 3);
  run_for(2h);
  EXPECT_EQ(get_status(0).record_count, 2);
  EXPECT_FALSE(nodes[0].disk.entries.contains("call/call"));
  EXPECT_TRUE(bob.core->is_member());
  EXPECT_GT(auth::open_ticket(keys.ticket, bob.core->get_ticket().credential)
                .value_or(auth::OpenedTicket{})
                .claims.expiry,
            get_wall_time() + 21h);
}

TEST_F(CleanupTest, EndedCallsArePurgedAndOldDiskResurrectsNothing) {
  purge_interval = 20s;
  start_cluster();
  TestClient& alice = join("alice", "live");
  for (int index = 0; index < 20; ++index) join("bob", "call" + std::to_string(index));
  const membership::RosterVersion old_version = clients.back().core->get_roster().version;
  const StoredState old_disk{nodes[0].disk.entries};
  kill_node(0);
  for (size_t index = 1; index < clients.size(); ++index) leave(clients[index]);
  run_for(3min);
  EXPECT_EQ(get_status(1).record_count, 1);
  // The node, its four shards and the live call.
  EXPECT_EQ(nodes[2].disk.entries.size(), 6);

  nodes[0].disk = old_disk;
  start_node(0);
  ASSERT_TRUE(wait_until([&] { return is_available(0); }, 2s));
  kill_node(1);
  EXPECT_THAT(read_identities(0, "call7"), IsEmpty());
  EXPECT_THAT(read_identities(0, "live"), ElementsAre("alice"));
  EXPECT_TRUE(alice.core->is_member());
  EXPECT_GT(join("carol", "call19").core->get_roster().version, old_version);
}

TEST_F(CleanupTest, ReplicaThatMissedAPurgeResurrectsNothing) {
  purge_interval = 20s;
  start_cluster();
  TestClient& alice = join("alice");
  kill_node(0);
  leave(alice);
  run_for(3min);
  EXPECT_EQ(get_status(1).record_count, 0);
  // Its disk matches the marker, so it votes without copying anything.
  start_node(0);
  kill_node(2);
  EXPECT_THAT(read_identities(0), IsEmpty());
}

TEST_F(CleanupTest, ReplicaThatMissedALeaveDropsTheCallInTheEnd) {
  purge_interval = 20s;
  start_cluster();
  TestClient& alice = join("alice");
  kill_node(0);
  leave(alice);
  run_for(3min);
  start_node(0);
  run_for(3min);
  EXPECT_EQ(get_status(0).record_count, 0);
}

TEST_F(CleanupTest, MemberOfAPurgedCallLearnsOfItsRemoval) {
  purge_interval = 20s;
  start_cluster();
  TestClient& alice = join("alice");
  isolate_host(alice.port);
  run_admin_request(0, {AdminRequest::Action::kEnd, "call"});
  run_for(5min);
  EXPECT_EQ(get_status(0).record_count, 0);
  heal_network();
  EXPECT_TRUE(wait_until([&] { return alice.removal.has_value(); }, 2s));
}

}  // namespace
}  // namespace listcast::directory
