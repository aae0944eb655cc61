// A request takes effect at most once and in order, and ends with a final outcome that is true.
#include "link/format.h"
#include "tests/support/known_issue.h"
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

using Datagram = MemoryNetwork::Datagram;
using Action = AdminRequest::Action;

class JoinOutcomeTest : public DirectoryTest {
 protected:
  // The join reaches the directory, and the client's link fails before any answer.
  TestClient& start_unanswered_join(const std::string& token, uint64_t clock_id = 0) {
    TestClient& client = start_join(token, clock_id);
    run_for(25ms);
    isolate_host(client.port);
    run_for(200ms);
    return client;
  }

  // Moves the join attempts to the preferred replica into `delayed_datagrams`.
  void hold_joins() {
    should_drop = [this](const Datagram& datagram) {
      // Only a join is this large. The polls keep the session open.
      const bool is_join = datagram.destination == nodes[get_node(0)].client_port->address &&
                           datagram.bytes.size() > 380;
      if (is_join) delayed_datagrams.push_back(datagram);
      return is_join;
    };
  }

  void release_joins() {
    should_drop = nullptr;
    const uint64_t request_count = get_status(get_node(0)).counters.request_count;
    for (const Datagram& datagram : delayed_datagrams) network.deliver_after(0s, datagram);
    run_for(1s);
    ASSERT_GT(get_status(get_node(0)).counters.request_count, request_count);
  }

  void add_departures(int count) {
    for (int index = 0; index < count; ++index) leave(join("guest" + std::to_string(index % 30)));
  }

  void restart_node(size_t index) {
    kill_node(index);
    start_node(index);
  }

  std::string make_forged_token(const std::string& identity) const {
    return auth::create_token({"1", "other"}, {"call", identity, {}, get_wall_time() + 1h});
  }

  std::vector<Datagram> delayed_datagrams;
};

class LostAnswerTest : public JoinOutcomeTest, public ::testing::WithParamInterface<Duration> {
 protected:
  // Only the departure shows that the join took effect.
  static bool has_departure() { return GetParam() < membership::kPurgeInterval; }
  static Outcome get_expected_outcome() {
    return has_departure() ? Outcome::kSaved : Outcome::kUnconfirmed;
  }
};

TEST_P(LostAnswerTest, KickedJoinIsNotRepeated) {
  start_cluster();
  join("alice");
  TestClient& bob = start_unanswered_join(make_token("bob"));
  run_admin_request(0, {Action::kKick, "call", "bob"});
  run_for(GetParam());
  add_departures(5);
  heal_network();
  EXPECT_EQ(wait_for_result(bob, bob.join_id, true).outcome, get_expected_outcome());
  EXPECT_EQ(bob.removal, has_departure() ? std::optional(RemovalReason::kKicked) : std::nullopt);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_P(LostAnswerTest, JoinRevivesNoEndedCall) {
  start_cluster();
  TestClient& bob = start_unanswered_join(make_token("bob"));
  run_admin_request(0, {Action::kEnd, "call"});
  add_departures(5);
  run_for(GetParam());
  add_departures(1);
  heal_network();
  EXPECT_EQ(wait_for_result(bob, bob.join_id, true).outcome, get_expected_outcome());
  EXPECT_EQ(bob.removal.has_value(), has_departure());
  EXPECT_THAT(read_identities(0), IsEmpty());
}

TEST_P(LostAnswerTest, CancelledJoinGetsAFinalOutcome) {
  start_cluster();
  TestClient& bob = start_unanswered_join(make_token("bob"));
  const RequestId leave_id = bob.core->leave(network.now);
  run_admin_request(0, {Action::kEnd, "call"});
  run_for(GetParam());
  add_departures(5);
  heal_network();
  EXPECT_EQ(wait_for_result(bob, leave_id, true).outcome, Outcome::kSaved);
  EXPECT_EQ(wait_for_result(bob, bob.join_id, true).outcome, get_expected_outcome());
}

// The second outage outlasts the departure, and the third the call's record.
INSTANTIATE_TEST_SUITE_P(Outages, LostAnswerTest, ::testing::Values(25s, 11min, 45min));

TEST_F(JoinOutcomeTest, JoinIsNotRepeatedAfterChurnHasDisplacedItsDeparture) {
  network.delay = 10ms;
  start_cluster();
  join("alice");
  TestClient& bob = start_unanswered_join(make_token("bob"));
  leave(join("bob"));
  add_departures(250);
  heal_network();
  EXPECT_EQ(wait_for_result(bob, bob.join_id, true).outcome, Outcome::kUnconfirmed);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(JoinOutcomeTest, JoinThatNeverArrivedTakesEffectAfterAnOutageAndRestarts) {
  start_cluster();
  TestClient& bob = start_join(make_token("bob"));
  run_for(15ms);
  isolate_host(bob.port);
  add_departures(5);
  run_for(5min);
  add_departures(5);
  for (size_t index = 0; index < nodes.size(); ++index) restart_node(index);
  heal_network();
  EXPECT_EQ(wait_for_result(bob, bob.join_id, true).outcome, Outcome::kSaved);
  EXPECT_THAT(read_identities(0), ElementsAre("bob"));
}

// The directory cannot tell whether the join has taken effect in a call that it has purged since.
TEST_F(JoinOutcomeTest, JoinWithoutAnAnswerForAPurgeIntervalIsUnconfirmed) {
  purge_interval = 20s;
  start_cluster(3, 3, 1);
  leave(join("alice"));
  TestClient& bob = start_join(make_token("bob"));
  run_for(15ms);
  isolate_host(bob.port);
  run_for(4 * purge_interval);
  ASSERT_EQ(get_status(0).record_count, 0);
  heal_network();
  run_for(5s);
  EXPECT_EQ(bob.find_result(bob.join_id).value().outcome, Outcome::kUnconfirmed);
  EXPECT_FALSE(bob.core->is_member());
  EXPECT_FALSE(bob.removal);
  EXPECT_THAT(read_identities(0), IsEmpty());
}

TEST_F(JoinOutcomeTest, CancelledJoinThatNeverArrivedIsRefused) {
  start_cluster();
  TestClient& bob = start_join(make_token("bob"));
  run_for(15ms);
  isolate_host(bob.port);
  run_for(1s);
  bob.core->leave(network.now);
  run_for(30s);
  heal_network();
  EXPECT_EQ(wait_for_result(bob, bob.join_id, true).outcome, Outcome::kRefused);
}

TEST_F(JoinOutcomeTest, JoinThatIsDelayedForAMinuteDoesNotUndoItsLeave) {
  start_cluster();
  join("alice");
  hold_joins();
  TestClient& bob = join("bob");
  isolate_host(nodes[get_node(0)].client_port);
  leave(bob);
  heal_network();
  should_drop = nullptr;
  run_for(1min);
  add_departures(5);
  release_joins();
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(JoinOutcomeTest, DelayedJoinOfAnotherHostDoesNotReplaceALaterOne) {
  start_cluster();
  TestClient& laptop = start_join(make_token("alice"), 1);
  should_drop = [&](const Datagram& datagram) {
    const bool is_held = datagram.source == laptop.port->address &&
                         link::get_datagram_type(datagram.bytes[0]) == link::DatagramType::kData;
    if (is_held) delayed_datagrams.push_back(datagram);
    return is_held;
  };
  run_for(100ms);
  laptop.port->is_stopped = true;
  run_for(1s);
  TestClient& phone = join("alice");
  run_for(3s);
  release_joins();
  EXPECT_TRUE(phone.core->is_member());
}

TEST_F(JoinOutcomeTest, JoinOfADeadGatewayDoesNotReplaceThePagesNextJoin) {
  constexpr uint64_t kFirstJoinOrder = 0x7'0000'0001;
  start_cluster();
  TestClient& abandoned = start_join(make_token("alice"), 1, kFirstJoinOrder);
  hold_joins();
  ASSERT_TRUE(wait_until([&] { return !delayed_datagrams.empty(); }, 1s));
  abandoned.port->is_stopped = true;
  should_drop = nullptr;
  TestClient& next = start_join(make_token("alice"), 2, kFirstJoinOrder + 1);
  ASSERT_EQ(wait_for_result(next, next.join_id).outcome, Outcome::kSaved);
  release_joins();
  EXPECT_TRUE(next.core->is_member());

  TestClient& other_page = start_join(make_token("alice"), 3, 0x6'0000'0001);
  EXPECT_EQ(wait_for_result(other_page, other_page.join_id).outcome, Outcome::kSaved);
}

TEST_F(JoinOutcomeTest, CancellationAfterAClockStepRemovesNoLaterMemberOfAnotherHost) {
  start_cluster(1);
  TestClient& cancelled = start_join(make_token("alice"), 1);
  isolate_host(cancelled.port);
  const RequestId leave_id = cancelled.core->leave(network.now);
  run_for(8s);
  TestClient& later = join("alice");
  for (const Duration offset : {5min, 10min}) {
    nodes[0].replica->set_wall_time(network.now, get_wall_time() + offset);
    run_for(1s);
  }
  heal_network();
  EXPECT_EQ(wait_for_result(cancelled, leave_id, true).outcome, Outcome::kSaved);
  run_for(1s);
  EXPECT_TRUE(later.core->is_member());
}

TEST_F(JoinOutcomeTest, OlderJoinDoesNotReplaceALaterOneAfterAnOutage) {
  start_cluster();
  for (const uint64_t clock_id : {0, 1}) {
    TestClient& older = start_join(make_token("alice"), clock_id);
    run_for(15ms);
    isolate_host(older.port);
    run_for(25s);
    TestClient& newer = join("alice");
    heal_network();
    EXPECT_EQ(wait_for_result(older, older.join_id, true).outcome, Outcome::kRefused);
    EXPECT_TRUE(newer.core->is_member()) << clock_id;
  }
}

TEST_F(JoinOutcomeTest, CancelledJoinRemovesAnEarlierMemberOfAnotherHostAtOnceAndAfterRestarts) {
  start_cluster();
  join("alice");
  leave(start_join(make_token("alice"), 1));
  EXPECT_THAT(read_identities(0), IsEmpty());

  join("alice").port->is_stopped = true;
  run_for(5s);
  for (size_t index = 0; index < nodes.size(); ++index) kill_node(index);
  TestClient& phone = start_join(make_token("alice"), 1);
  const RequestId leave_id = phone.core->leave(network.now);
  run_for(2s);
  for (size_t index = 0; index < nodes.size(); ++index) start_node(index);
  EXPECT_EQ(wait_for_result(phone, leave_id, true).outcome, Outcome::kSaved);
  EXPECT_THAT(read_identities(0), IsEmpty());
}

TEST_F(JoinOutcomeTest, LeaveInFlightRemovesNoRejoinWhateverTheWallClockReads) {
  start_cluster(1);
  TestClient& cancelled = start_join(make_token("alice"));
  isolate_host(cancelled.port);
  const RequestId leave_id = cancelled.core->leave(network.now);
  run_for(8s);
  heal_network();
  size_t data_count = 0;
  should_drop = [&](const Datagram& datagram) {
    const bool is_held = datagram.source == cancelled.port->address &&
                         link::get_datagram_type(datagram.bytes[0]) == link::DatagramType::kData;
    if (is_held && data_count++ == 0) delayed_datagrams.push_back(datagram);
    return is_held;
  };
  ASSERT_TRUE(wait_until([&] { return !delayed_datagrams.empty(); }, 2s));
  TestClient& rejoined = join("alice");
  nodes[0].replica->set_wall_time(network.now, get_wall_time() + 10min);
  release_joins();
  EXPECT_EQ(wait_for_result(cancelled, leave_id, true).outcome, Outcome::kSaved);
  EXPECT_TRUE(rejoined.core->is_member());
}

TEST_F(JoinOutcomeTest, DeparturesAgeWhileReplicasKeepRestarting) {
  start_cluster();
  for (int second = 0; second < 60; ++second) {
    if (second % 15 == 0) restart_node(get_node(0));
    run_for(1s);
    join("alice");
  }
}

TEST_F(JoinOutcomeTest, DeparturesThatAgedBeforeARestartLimitNoJoin) {
  start_cluster();
  for (int index = 0; index < 36; ++index) leave(join("alice"));
  run_for(30s);
  for (size_t index = 0; index < nodes.size(); ++index) restart_node(index);
  run_for(2s);
  join("alice");
}

TEST_F(JoinOutcomeTest, StoredIdentityWithAC1ControlOutlastsAJoin) {
  start_cluster(1);
  join("alice").port->is_stopped = true;
  kill_node(0);
  std::string& bytes = nodes[0].disk.entries.at("call/call");
  bytes.replace(bytes.find("alice"), 2, "\u0085");
  start_node(0);
  run_for(2s);
  join("bob");
  EXPECT_THAT(read_identities(0), ElementsAre("\u0085ice", "bob"));
}

TEST_F(JoinOutcomeTest, RosterThatDoesNotDecodeIsNeitherShownAsEmptyNorOverwritten) {
  start_cluster(1);
  join("alice").port->is_stopped = true;
  kill_node(0);
  std::string& bytes = nodes[0].disk.entries.at("call/call");
  bytes.replace(bytes.find("alice"), 1, "\x01");
  start_node(0);
  run_for(2s);
  TestClient& bob = start_join(make_token("bob"));
  EXPECT_EQ(wait_for_result(bob, bob.join_id).outcome, Outcome::kRefused);
  EXPECT_EQ(run_admin_request(0, {Action::kShow, "call"}).status,
            AdminResult::Status::kUnavailable);
  EXPECT_THAT(nodes[0].disk.entries.at("call/call"), ::testing::HasSubstr("\x01lice"));
}

TEST_F(JoinOutcomeTest, JoinWithAForgedTokenIsRefusedAlthoughAnAttemptWasLost) {
  start_cluster(5);
  TestClient& client = start_join(make_forged_token("alice"));
  run_for(25ms);
  kill_node(get_node(0));
  EXPECT_EQ(wait_for_result(client, client.join_id, true).reason, RefusalReason::kInvalidToken);
}

TEST_F(JoinOutcomeTest, RefreshWithABadTokenIsRefusedAlthoughAnAttemptWasLost) {
  start_cluster();
  TestClient& alice = join("alice");
  for (const auto& [token, reason] :
       {std::pair(make_token("alice", "call", -10s), RefusalReason::kExpiredToken),
        std::pair(make_forged_token("alice"), RefusalReason::kInvalidToken)}) {
    restart_node(get_node(0));
    run_for(2s);
    const RequestId bad_id = alice.core->refresh_token(network.now, token);
    const RequestId good_id = alice.core->refresh_token(network.now, make_token("alice"));
    EXPECT_EQ(wait_for_result(alice, bad_id).reason, reason);
    EXPECT_EQ(wait_for_result(alice, good_id).outcome, Outcome::kSaved);
  }
}

TEST_F(JoinOutcomeTest, RefreshWhoseAnswerWasLostIsSavedAfterItsTokenExpired) {
  start_cluster();
  TestClient& alice = join("alice");
  const RequestId id = alice.core->refresh_token(network.now, make_token("alice", "call", 2s));
  run_for(5ms);
  isolate_host(alice.port);
  run_for(5s);
  heal_network();
  EXPECT_EQ(wait_for_result(alice, id, true).outcome, Outcome::kSaved);
}

TEST_F(JoinOutcomeTest, RequestsThatARemovalOvertakesReportWhetherTheyTookEffect) {
  start_cluster();
  TestClient& alice = join("alice");
  for (const bool has_arrived : {true, false}) {
    TestClient& bob = join("bob");
    const RequestId filter_id = bob.core->set_source_filter(network.now, {.identities = {"alice"}});
    const RequestId refresh_id = bob.core->refresh_token(network.now, make_token("bob"));
    if (has_arrived) run_for(5ms);
    isolate_host(bob.port);
    run_for(200ms);
    run_admin_request(0, {Action::kKick, "call", "bob"});
    run_for(200ms);
    bob.core->accept_removal_proof(network.now, as_bytes(alice.core->get_removal_proof()));
    heal_network();
    EXPECT_EQ(wait_for_result(bob, filter_id, true).outcome, Outcome::kUnconfirmed);
    EXPECT_EQ(wait_for_result(bob, refresh_id, true).outcome,
              has_arrived ? Outcome::kSaved : Outcome::kRefused);
    run_for(1s);
    EXPECT_EQ(bob.core->get_next_deadline(), kNever);
  }
}

TEST_F(JoinOutcomeTest, ForgottenMemberWithARetiredTokenKeyLearnsOfItsRemoval) {
  start_cluster();
  join("alice");
  TestClient& bob = join("bob");
  TestClient& carol = join("carol");
  isolate_host(bob.port);
  isolate_host(carol.port);
  const RequestId leave_id = carol.core->leave(network.now);
  keys.token = {{"new", "another secret"}};
  reload_nodes();
  run_for(15min);
  add_departures(5);
  heal_network();
  EXPECT_TRUE(wait_until([&] { return bob.removal.has_value(); }, 2s));
  EXPECT_EQ(wait_for_result(carol, leave_id, true).outcome, Outcome::kSaved);
}

TEST_F(JoinOutcomeTest, CompetingProposersRefuseNoJoin) {
  network.delay = 170ms;
  start_cluster();
  for (int index = 0; index < 40; ++index) {
    const std::string call_name = std::to_string(index);
    TestClient& client = start_join(make_token("alice", call_name));
    // Each kick takes a round at a replica that the join does not use.
    for (int kick_count = 0; kick_count < 6; ++kick_count) {
      nodes[get_node(1 + kick_count % 2, call_name)].replica->submit_admin_request(
          network.now, {Action::kKick, call_name, "nobody"}, [](const auto&) {});
      run_for(random.draw_duration(100ms, 700ms));
    }
    EXPECT_EQ(wait_for_result(client, client.join_id, true).outcome, Outcome::kSaved) << index;
    client.port->is_stopped = true;
  }
}

}  // namespace
}  // namespace listcast::directory
