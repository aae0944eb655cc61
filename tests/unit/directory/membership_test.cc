// The directory's behavior without faults.
#include "cluster/key_roles.h"
#include "membership/signed_roster.h"
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

using ::testing::HasSubstr;
using Action = AdminRequest::Action;
using MembershipTest = DirectoryTest;

TEST_F(MembershipTest, JoinReturnsRosterAndTicket) {
  start_cluster(1);
  TestClient& alice = join("alice");
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice"));
  const auth::Ticket& ticket = alice.core->get_ticket();
  const auto opened =
      auth::open_ticket(keys.ticket, ticket.credential).value_or(auth::OpenedTicket{});
  EXPECT_EQ(opened.secret, ticket.secret);
  EXPECT_EQ(opened.claims.call, alice.core->get_roster().call_id);
  EXPECT_EQ(opened.claims.member, alice.core->get_member_id());
}

TEST_F(MembershipTest, ChangesArePushedToAllMembers) {
  start_cluster(5);
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice", "bob"));
  EXPECT_EQ(alice.core->get_roster(), bob.core->get_roster());
  leave(bob);
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice"));
  EXPECT_FALSE(bob.core->is_member());
  EXPECT_FALSE(bob.removal);
  run_for(1s);
  EXPECT_EQ(bob.core->get_next_deadline(), kNever);
  EXPECT_EQ(sum_counter(&ReplicaCounters::acknowledged_change_count), 3);
}

TEST_F(MembershipTest, ThirteenthMemberIsRefusedAmongSimultaneousJoins) {
  start_cluster();
  for (int index = 0; index < 15; ++index) start_join(make_token("member" + std::to_string(index)));
  size_t saved_count = 0;
  for (TestClient& client : clients) {
    const RequestResult result = wait_for_result(client, client.join_id);
    saved_count += result.outcome == Outcome::kSaved;
    if (result.outcome == Outcome::kSaved) continue;
    EXPECT_EQ(result.reason, RefusalReason::kCallFull);
    EXPECT_THAT(result.message, HasSubstr("12 members"));
  }
  EXPECT_EQ(saved_count, kMaxVisibleMemberCount);
  EXPECT_EQ(read_identities(0).size(), kMaxVisibleMemberCount);
  EXPECT_EQ(sum_counter(&ReplicaCounters::ballot_conflict_count), 0);
}

TEST_F(MembershipTest, BadTokensAreRefusedWithTheirCause) {
  start_cluster();
  const auto expect_refusal = [&](const std::string& token, RefusalReason reason,
                                  const char* text) {
    TestClient& client = start_join(token);
    const RequestResult result = wait_for_result(client, client.join_id);
    EXPECT_EQ(result.outcome, Outcome::kRefused);
    EXPECT_EQ(result.reason, reason);
    EXPECT_THAT(result.message, HasSubstr(text));
  };
  expect_refusal("garbage", RefusalReason::kInvalidToken, "not a JWT");
  expect_refusal(make_token("alice", "call", -5s), RefusalReason::kExpiredToken, "expired");
  expect_refusal(auth::create_token({"1", "other"}, {"call", "alice", {}, get_wall_time() + 1h}),
                 RefusalReason::kInvalidToken, "signature");
  EXPECT_EQ(get_status(0).record_count, 0);
}

TEST_F(MembershipTest, RejoinReplacesTheOldIncarnationEvenInAFullCall) {
  start_cluster();
  for (size_t index = 0; index < kMaxVisibleMemberCount; ++index)
    join("member" + std::to_string(index));
  TestClient& rejoined = join("member0");
  EXPECT_EQ(clients[0].removal, RemovalReason::kReplaced);
  EXPECT_EQ(rejoined.core->get_member_id(), MemberId{kMaxVisibleMemberCount + 1});
  EXPECT_EQ(clients[1].core->get_roster().members.size(), kMaxVisibleMemberCount);
}

TEST_F(MembershipTest, ReusedNameGetsNewCallIdAndHigherVersion) {
  start_cluster();
  TestClient& alice = join("alice");
  const membership::Roster first = alice.core->get_roster();
  leave(alice);
  const membership::Roster second = join("alice").core->get_roster();
  EXPECT_NE(second.call_id, first.call_id);
  EXPECT_GT(second.version, first.version);
}

TEST_F(MembershipTest, LatestSourceFilterWins) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = start_join(make_token("bob"));
  bob.core->set_source_filter(network.now, {.identities = {"carol"}});
  const RequestId id = bob.core->set_source_filter(network.now, {.identities = {"alice"}});
  EXPECT_EQ(wait_for_result(bob, id).outcome, Outcome::kSaved);
  run_for(100ms);
  const std::vector<membership::Member>& members = alice.core->get_roster().members;
  EXPECT_THAT(members.at(1).filter.identities, ElementsAre("alice"));
  EXPECT_FALSE(is_subscribed(members[1], members[0]));
  EXPECT_TRUE(is_subscribed(members[0], members[1]));
}

TEST_F(MembershipTest, ChangeTakesThreeRoundTripsWhateverPhaseItsCallIsIn) {
  network.delay = 100ms;
  start_cluster(5);
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  for (Duration offset = 10ms; offset < 600ms; offset += 50ms) {
    alice.core->set_source_filter(network.now, {});
    run_for(offset);
    const TimePoint start = network.now;
    wait_for_result(bob, bob.core->set_source_filter(network.now, {}));
    // The fourth is between the client and the proposer.
    EXPECT_LE(network.now - start, 4 * 200ms + 10ms);
  }
}

TEST_F(MembershipTest, JoinSendsTwoDatagramsToEachWatchedReplica) {
  start_cluster(5);
  TestClient& alice = join("alice");
  run_for(10s);
  EXPECT_EQ(alice.port->datagram_count, 2 * 3);
}

TEST_F(MembershipTest, LargestCallFitsOneRecord) {
  start_cluster();
  const std::string call_name(auth::kMaxNameSize, 'c');
  membership::SourceFilter filter;
  for (size_t index = 0; index < filter.kMaxIdentityCount; ++index) {
    filter.identities.emplace_back(filter.kMaxTotalSize / filter.kMaxIdentityCount, 'f');
  }
  // Fills the lists of departures and revocations, and then the call.
  network.delay = 1ms;
  for (int index = 0; index < 115; ++index) {
    join(std::to_string(index), call_name);
    run_admin_request(0, {Action::kKick, call_name, std::to_string(index)});
  }
  for (size_t index = 0; index < kMaxVisibleMemberCount; ++index) {
    TestClient& client = join(std::string(auth::kMaxNameSize, 'a' + index), call_name);
    EXPECT_EQ(wait_for_result(client, client.core->set_source_filter(network.now, filter)).outcome,
              Outcome::kSaved);
  }
  EXPECT_LE(clients.back().core->get_signed_roster().size(), membership::kMaxSignedRosterSize);
  erase_disk(0);
  start_node(0);
  EXPECT_EQ(read_identities(0, call_name).size(), kMaxVisibleMemberCount);
}

TEST_F(MembershipTest, ReadsAndRepeatedJoinsWriteNothing) {
  start_cluster();
  TestClient& alice = join("alice");
  run_for(1s);
  const StoredState disk = nodes[0].disk;
  const membership::RosterVersion version = alice.core->get_roster().version;
  EXPECT_EQ(wait_for_result(alice, alice.core->read_membership(network.now)).version, version);
  EXPECT_EQ(wait_for_result(alice, alice.core->repeat_join(network.now)).version, version);
  EXPECT_EQ(alice.ticket_change_count, 1);
  EXPECT_EQ(nodes[0].disk.entries, disk.entries);
}

TEST_F(MembershipTest, BulkReadGetsOnlyLiveCallsAndOnlyTheCommitThatItNames) {
  start_cluster();
  leave(join("alice", "ended"));
  const membership::RosterVersion version = join("alice").core->get_roster().version;
  isolate_host(nodes[get_node(2)].peer_port);
  const membership::RosterVersion next_version = join("bob").core->get_roster().version;
  const Replica& lagging = *nodes[get_node(2)].replica;
  EXPECT_THAT(lagging.list_live_calls("", 10),
              ElementsAre(::testing::Field(&CallSummary::version, version)));
  EXPECT_FALSE(lagging.find_committed_roster("call", next_version));
  EXPECT_FALSE(lagging.find_committed_roster("call", 0));
  EXPECT_TRUE(nodes[get_node(0)].replica->find_committed_roster("call", next_version));
}

TEST_F(MembershipTest, NamesAnEndedCallWhoseNameIsUsedAgain) {
  start_cluster();
  const CallId call = join("alice").core->get_roster().call_id;
  ASSERT_EQ(run_admin_request(2, {Action::kEnd, "call"}).status, AdminResult::Status::kSaved);
  run_for(2s);
  ASSERT_THAT(join("bob").list_identities(), ElementsAre("bob"));
  const std::vector<CallInstance> instances = nodes[2].replica->find_instances({call});
  ASSERT_EQ(instances.size(), 1);
  EXPECT_EQ(instances[0].roster.call_name, "call");
  EXPECT_TRUE(instances[0].roster.members.empty());
  EXPECT_EQ(instances[0].former_identities.size(), 1);
}

TEST_F(MembershipTest, BackendShowsKicksAndEnds) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  TestClient& carol = join("carol");
  EXPECT_EQ(run_admin_request(1, {Action::kKick, "call", "dave"}).status,
            AdminResult::Status::kNotFound);
  EXPECT_EQ(run_admin_request(1, {Action::kKick, "call", "bob"}).status,
            AdminResult::Status::kSaved);
  run_for(50ms);
  EXPECT_EQ(bob.removal, RemovalReason::kKicked);
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice", "carol"));
  EXPECT_EQ(nodes[2].replica->find_instances({alice.core->get_roster().call_id}).size(), 1);
  const uint64_t live_version = alice.core->get_roster().version;
  EXPECT_EQ(run_admin_request(2, {Action::kEnd, "call"}).status, AdminResult::Status::kSaved);
  run_for(50ms);
  EXPECT_EQ(alice.removal, RemovalReason::kCallEnded);
  EXPECT_EQ(carol.removal, RemovalReason::kCallEnded);
  EXPECT_EQ(run_admin_request(0, {Action::kShow, "call"}).status, AdminResult::Status::kNotFound);
  const std::vector<CallSummary> calls = nodes[0].replica->list_calls("", 10);
  ASSERT_EQ(calls.size(), 1);
  EXPECT_EQ(calls[0].member_count, 0);
  EXPECT_GT(calls[0].version, live_version);
}

TEST_F(MembershipTest, CallListIsPagedAcrossShards) {
  start_cluster();
  for (char name = 'a'; name <= 'j'; ++name) join("alice", {name});
  std::string names;
  for (const CallSummary& call : nodes[0].replica->list_calls("b", 5)) names += call.name;
  EXPECT_EQ(names, "cdefg");
}

TEST_F(MembershipTest, RefreshedTokenChangesGrantsAndOldTokenStillLetsMemberLeave) {
  start_cluster();
  TestClient& alice = start_join(make_token("alice", "call", 10s));
  TestClient& bob = start_join(make_token("bob", "call", 10s));
  run_for(30s);
  const auto refresh = [&](const std::string& token) {
    return wait_for_result(alice, alice.core->refresh_token(network.now, token));
  };
  EXPECT_EQ(refresh(make_token("alice", "call", -1s)).reason, RefusalReason::kExpiredToken);
  EXPECT_EQ(refresh(make_token("bob")).reason, RefusalReason::kInvalidToken);
  EXPECT_TRUE(bob.core->get_roster().find_identity("alice")->locators.reflexive_address);
  const auth::Grants grants{.can_publish = false, .can_share_address = false};
  EXPECT_EQ(refresh(make_token("alice", "call", 1h, grants)).outcome, Outcome::kSaved);
  const membership::Member* member = bob.core->get_roster().find_identity("alice");
  EXPECT_EQ(member->grants, grants);
  EXPECT_FALSE(member->locators.reflexive_address);
  kill_node(get_node(0));
  leave(bob);
}

TEST_F(MembershipTest, LocatorRefreshIsLazyAndCoalesced) {
  start_cluster();
  TestClient& alice = join("alice");
  for (uint32_t version = 2; version < 10; ++version) {
    alice.core->set_locators(network.now, {version, {RelayId(version)}});
    run_for(1s);
  }
  EXPECT_EQ(sum_counter(&ReplicaCounters::acknowledged_change_count), 1);
  run_for(3min);
  EXPECT_EQ(sum_counter(&ReplicaCounters::acknowledged_change_count), 2);
  EXPECT_EQ(alice.core->get_roster().members.at(0).locators.relays[0], RelayId{9});
  alice.core->set_locators(network.now, {10, {RelayId{10}}});
  alice.core->expedite_locator_update(network.now);
  run_for(1s);
  EXPECT_EQ(alice.core->get_roster().members.at(0).locators.version, 10);
}

TEST_F(MembershipTest, GossipIsAcceptedOnlyIfAuthenticAndNewer) {
  start_cluster();
  TestClient& alice = join("alice");
  const ByteView view = alice.core->get_signed_roster();
  const Bytes old_roster(view.begin(), view.end());
  isolate_host(alice.port);
  const ByteView new_roster = join("bob").core->get_signed_roster();
  EXPECT_FALSE(alice.core->accept_signed_roster(network.now,
                                                join("eve", "other").core->get_signed_roster()));
  for (size_t index = 0; index < new_roster.size(); ++index) {
    Bytes altered(new_roster.begin(), new_roster.end());
    altered[index] ^= 4;
    EXPECT_FALSE(alice.core->accept_signed_roster(network.now, altered)) << "byte " << index;
  }
  EXPECT_TRUE(alice.core->accept_signed_roster(network.now, new_roster));
  EXPECT_FALSE(alice.core->accept_signed_roster(network.now, old_roster));
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice", "bob"));
}

TEST_F(MembershipTest, IdleMemberOnlyPollsAMajority) {
  start_cluster(5);
  TestClient& alice = join("alice");
  run_for(10s);
  const size_t datagram_count = alice.port->datagram_count;
  run_for(10min);
  // 3 replicas, each polled 4 times per minute.
  EXPECT_LE(alice.port->datagram_count - datagram_count, 3 * 4.2 * 10);
  EXPECT_EQ(get_status(get_node(3)).client_session_count, 0);
}

TEST_F(MembershipTest, EveryKeyRotatesWithoutARestart) {
  start_cluster();
  TestClient& alice = join("alice");
  const cluster::ClusterKeys old_keys = keys;
  cluster::ClusterKeys new_keys = cluster::generate_keys(random);
  new_keys.token[0].id = "new";
  new_keys.ticket[0].id = new_keys.directory_link[0].id = new_keys.directory[0].id = 99;
  const auto apply_stage = [&](const std::vector<cluster::ClusterKeys>& key_sets) {
    keys = {};
    auto next_config = std::make_shared<cluster::ClusterConfig>(*config);
    next_config->directory_keys.clear();
    for (const cluster::ClusterKeys& key_set : key_sets) {
      keys.token.push_back(key_set.token[0]);
      keys.ticket.push_back(key_set.ticket[0]);
      keys.directory_link.push_back(key_set.directory_link[0]);
      keys.directory.push_back(key_set.directory[0]);
      next_config->directory_keys.push_back(cluster::derive_public_key(key_set.directory[0]));
    }
    config = next_config;
    reload_nodes();
    alice.core->set_cluster(network.now, config);
    run_for(90s);
  };
  apply_stage({old_keys, new_keys});
  apply_stage({new_keys, old_keys});
  EXPECT_TRUE(auth::open_ticket(new_keys.ticket, alice.core->get_ticket().credential));
  apply_stage({new_keys});
  for (size_t index = 0; index < nodes.size(); ++index) {
    kill_node(index);
    start_node(index);
    run_for(1s);
  }
  join("bob");
  run_for(1s);
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice", "bob"));
  EXPECT_TRUE(
      membership::has_valid_signature(config->directory_keys, alice.core->get_signed_roster()));
  leave(alice);
}

TEST_F(MembershipTest, ShardsLiveOnSubsetsOfTheNodes) {
  start_cluster(7, 3, 16);
  for (int index = 0; index < 20; ++index) join("alice", "call" + std::to_string(index));
  size_t stored_count = 0;
  size_t wrong_node_count = 0;
  for (size_t index = 0; index < nodes.size(); ++index) {
    EXPECT_LT(get_status(index).call_count, 20);
    stored_count += get_status(index).call_count;
    wrong_node_count += run_admin_request(index, {Action::kShow, "call0"}).status ==
                        AdminResult::Status::kWrongNode;
  }
  EXPECT_EQ(stored_count, 3 * 20);
  EXPECT_EQ(wrong_node_count, 4);
}

TEST_F(MembershipTest, OverloadIsRefusedAndRetriedWhileLeavesAreAdmitted) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  TestClient& carol = join("carol");
  std::vector<RequestId> ids;
  for (int index = 0; index < 500; ++index) {
    ids.push_back(alice.core->read_membership(network.now));
    bob.core->read_membership(network.now);
  }
  const RequestId leave_id = carol.core->leave(network.now);
  run_for(150ms);
  EXPECT_EQ(
      carol.find_result(leave_id).value_or(RequestResult{.outcome = Outcome::kUnknown}).outcome,
      Outcome::kSaved);
  EXPECT_GT(sum_counter(&ReplicaCounters::overloaded_request_count), 0);
  for (const RequestId id : ids) EXPECT_EQ(wait_for_result(alice, id).outcome, Outcome::kSaved);
}

}  // namespace
}  // namespace listcast::directory
