// What the retirement of a token key or a ticket key means for members.
#include "directory/replication.pb.h"
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

class KeyTest : public DirectoryTest {
 protected:
  void restart_node(size_t index) {
    kill_node(index);
    start_node(index);
    run_for(2s);
  }

  // Restarts the node that clients prefer with the keys from before the stages add and promote.
  size_t miss_two_stages(const std::function<void()>& promote_key) {
    start_cluster();
    const size_t stale_node = get_node(0);
    const ReplicaOptions stale_options = make_options(stale_node);
    promote_key();
    reload_nodes();
    kill_node(stale_node);
    start_node(stale_node, stale_options);
    return stale_node;
  }

  // Restarts the only node.
  void edit_first_stored_member(const std::function<void(proto::MemberSecret&)>& edit_member) {
    kill_node(0);
    std::string& bytes = nodes[0].disk.entries.at("call/call");
    proto::StoredRegister stored;
    proto::CallValue value;
    ASSERT_TRUE(stored.ParseFromString(bytes) && value.ParseFromString(stored.value()));
    edit_member(*value.mutable_members(0));
    stored.set_value(value.SerializeAsString());
    bytes = stored.SerializeAsString();
    start_node(0);
    run_for(2s);
  }

  void retire_leaked_key() {
    keys.token = {{.id = "new", .secret = "another secret", .replaces_leaked_key = true}};
    reload_nodes();
  }

  void promote_token_key() { keys.token.insert(keys.token.begin(), {"2", "another secret"}); }
};

TEST_F(KeyTest, NodeThatMissedTwoStagesRefusesNoValidToken) {
  const size_t stale_node = miss_two_stages([&] { promote_token_key(); });
  run_for(1s);
  join("alice");
  EXPECT_TRUE(get_status(stale_node).has_outdated_keys);
  TestClient& forger = start_join(make_token("forger") + "A");
  EXPECT_EQ(wait_for_result(forger, forger.join_id).reason, RefusalReason::kInvalidToken);
}

TEST_F(KeyTest, OlderTokenKeyYieldsWhenTwoNodesDisagree) {
  miss_two_stages([&] { promote_token_key(); });
  kill_node(get_node(2));
  run_for(2s);
  join("alice");
  EXPECT_FALSE(get_status(get_node(1)).has_outdated_keys);
}

TEST_F(KeyTest, TwoNodesWhoseKeyIdsHaveNoOrderRefuseNoValidToken) {
  miss_two_stages([&] { keys.token = {{"production", "another secret"}}; });
  kill_node(get_node(2));
  run_for(2s);
  TestClient& alice = start_join(make_token("alice"));
  EXPECT_EQ(wait_for_result(alice, alice.join_id).outcome, Outcome::kSaved);
}

TEST_F(KeyTest, OlderTicketKeyYieldsWhenTwoNodesDisagree) {
  miss_two_stages([&] { keys.ticket = {{2, random.generate_key()}}; });
  kill_node(get_node(2));
  run_for(2s);
  EXPECT_TRUE(auth::open_ticket(keys.ticket, join("alice").core->get_ticket().credential));
}

TEST_F(KeyTest, OlderTicketKeyYieldsIfTheTokenKeyIdsHaveNoOrder) {
  const size_t stale_node = miss_two_stages([&] {
    keys.ticket = {{2, random.generate_key()}};
    keys.token = {{"production", "another secret"}};
  });
  kill_node(get_node(2));
  run_for(2s);
  EXPECT_TRUE(get_status(stale_node).has_outdated_keys);
}

TEST_F(KeyTest, NodeThatHearsNoPeerRefusesNoTokenAsInvalid) {
  miss_two_stages([&] {
    promote_token_key();
    keys.directory_link.insert(keys.directory_link.begin(), {2, random.generate_key()});
  });
  run_for(1s);
  join("alice");
}

TEST_F(KeyTest, MemberOfARetiredTokenKeyIsRemovedOnceEveryReplicaHasRestarted) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& intruder = start_join(make_token("intruder", "call", 5s));
  run_for(10s);
  keys.token = {{.id = "new", .secret = "another secret", .replaces_leaked_key = true}};
  reload_nodes();
  restart_node(0);
  restart_node(1);
  run_for(5min);
  EXPECT_THAT(read_identities(0), ElementsAre("alice", "intruder"));

  restart_node(2);
  run_for(55s);
  alice.core->refresh_token(network.now, make_token("alice"));
  run_for(20s);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
  EXPECT_EQ(intruder.removal, RemovalReason::kExpired);
}

TEST_F(KeyTest, RoutineRetirementRemovesNobody) {
  start_cluster();
  start_join(make_token("alice", "call", 5s));
  run_for(10s);
  join("bob");
  keys.token = {{"new", "another secret"}};
  reload_nodes();
  for (size_t index = 0; index < nodes.size(); ++index) restart_node(index);
  run_for(5min);
  EXPECT_THAT(read_identities(0), ElementsAre("alice", "bob"));
}

TEST_F(KeyTest, LeakRemovesAMemberWhoseRefreshThePreviousReleaseSaved) {
  start_cluster(1);
  retire_leaked_key();
  join("intruder");
  join("alice");
  // Release 0.4.0 advances token_sequence, and keeps the fields that it does not know.
  edit_first_stored_member([](proto::MemberSecret& member) { member.set_token_sequence(1); });
  TestClient& alice = clients.back();
  ASSERT_EQ(
      wait_for_result(alice, alice.core->refresh_token(network.now, make_token("alice"))).outcome,
      Outcome::kSaved);
  run_for(2min);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(KeyTest, UnreachableReplicaDoesNotCountAsRestarted) {
  start_cluster();
  join("alice");
  retire_leaked_key();
  restart_node(0);
  restart_node(1);
  run_for(2min);
  isolate_host(nodes[2].peer_port);
  run_for(30s);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(KeyTest, NewReplicaOfTheSameProcessDoesNotCountAsRestarted) {
  start_cluster();
  join("alice");
  keys.token = {{.id = "new", .secret = "another secret", .replaces_leaked_key = true}};
  for (size_t index = 0; index < nodes.size(); ++index) {
    ReplicaOptions options = make_options(index);
    inherit_token_keys(nodes[index].options, options);
    kill_node(index);
    start_node(index, options);
  }
  run_for(5min);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(KeyTest, ReplicaWithAnOutdatedKeysFileRemovesNobody) {
  start_cluster();
  join("alice");
  for (size_t index = 0; index < nodes.size(); ++index) restart_node(index);
  keys.token = {{.id = "old", .secret = "another secret", .replaces_leaked_key = true}};
  restart_node(0);
  run_for(5min);
  EXPECT_THAT(read_identities(1), ElementsAre("alice"));
}

TEST_F(KeyTest, LeakRemovesAMemberThatThePreviousReleaseSaved) {
  start_cluster(1);
  join("intruder");
  edit_first_stored_member([](proto::MemberSecret& member) { member.clear_token_key(); });
  retire_leaked_key();
  run_for(2min);
  EXPECT_THAT(read_identities(0), ElementsAre("intruder"));
  restart_node(0);
  run_for(75s);
  EXPECT_THAT(read_identities(0), IsEmpty());
}

TEST_F(KeyTest, ReplicaThatDiesBeforeItsRestartKeepsNoMemberOfALeakedKey) {
  start_cluster();
  join("intruder");
  retire_leaked_key();
  restart_node(0);
  restart_node(1);
  run_for(2min);
  kill_node(2);
  run_for(55s);
  EXPECT_THAT(read_identities(0), ElementsAre("intruder"));
  run_for(20s);
  EXPECT_THAT(read_identities(0), IsEmpty());
}

TEST_F(KeyTest, OnlyReplicaWithAnOutdatedKeysFileRemovesNobody) {
  start_cluster(3, 1);
  join("alice");
  keys.token = {{.id = "old", .secret = "another secret", .replaces_leaked_key = true}};
  for (const bool is_isolated : {false, true}) {
    if (is_isolated) isolate_host(nodes[get_node(0)].peer_port);
    restart_node(get_node(0));
    run_for(2min);
    EXPECT_EQ(get_status(get_node(0)).call_count, 1) << is_isolated;
  }
}

TEST_F(KeyTest, MajorityWithAnOutdatedKeysFileRemovesNobodyBesideANewerNode) {
  start_cluster(3, 1);
  keys.token.front().replaces_leaked_key = true;
  const std::vector<cluster::TokenKey> outdated_keys = keys.token;
  keys.token = {{"2", "another secret"}};
  reload_nodes();
  run_for(1s);
  join("alice");
  keys.token = outdated_keys;
  restart_node(get_node(0));
  restart_node((get_node(0) + 1) % nodes.size());
  run_for(2min);
  EXPECT_EQ(get_status(get_node(0)).call_count, 1);
}

TEST_F(KeyTest, OnlyReplicaRemovesAMemberOfALeakedKeyOnceMostNodesHaveRestarted) {
  start_cluster(3, 1);
  join("intruder");
  retire_leaked_key();
  restart_node(get_node(0));
  restart_node((get_node(0) + 1) % nodes.size());
  run_for(75s);
  EXPECT_THAT(read_identities(get_node(0)), IsEmpty());
}

TEST_F(KeyTest, MemberRenewsItsTicketAsSoonAsItsKeyIsRetired) {
  start_cluster();
  for (int index = 0; index < 10; ++index) join(std::to_string(index));
  keys.ticket = {{99, random.generate_key()}};
  reload_nodes();
  run_for(1s);
  for (const TestClient& client : clients)
    EXPECT_TRUE(auth::open_ticket(keys.ticket, client.core->get_ticket().credential));
}

}  // namespace
}  // namespace listcast::directory
