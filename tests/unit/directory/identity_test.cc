// Kicks, limits and joins from several hosts, which all apply to an identity.
#include "directory/replication.pb.h"
#include "directory/revocation.h"
#include "tests/support/known_issue.h"
#include "tests/support/livekit_token.h"
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {
namespace {

class IdentityTest : public DirectoryTest {
 protected:
  void kick_member(const std::string& identity) {
    EXPECT_EQ(run_admin_request(0, {AdminRequest::Action::kKick, "call", identity}).status,
              AdminResult::Status::kSaved);
  }

  // Returns kNone if the join is saved.
  RefusalReason try_join(const std::string& token) {
    TestClient& client = start_join(token);
    return wait_for_result(client, client.join_id, true).reason;
  }

  void kick_non_member(const std::string& identity) {
    EXPECT_EQ(run_admin_request(0, {AdminRequest::Action::kKick, "call", identity}).status,
              AdminResult::Status::kNotFound);
  }

  void set_max_token_lifetime(Duration lifetime) {
    auto next_config = std::make_shared<cluster::ClusterConfig>(*config);
    next_config->directory.max_token_lifetime = lifetime;
    config = next_config;
    reload_nodes();
  }

  void set_clocks(Duration offset) {
    for (TestNode& node : nodes) node.replica->set_wall_time(network.now, get_wall_time() + offset);
    run_for(2s);
  }

  // Erases the revocations that have expired. `clock_offset` is that of the nodes.
  void change_call(Duration clock_offset = 0s) {
    const WallTime now = get_wall_time() + clock_offset;
    ASSERT_EQ(
        try_join(auth::create_token(keys.token.front(), {"call", "carol", {}, now + 1min, now})),
        RefusalReason::kNone);
    leave(clients.back());
  }

  std::string make_token_without_issue_time(const std::string& identity, Duration lifetime) {
    return auth::create_token(keys.token.front(),
                              {"call", identity, {}, get_wall_time() + lifetime});
  }

  // Such a token is admitted again once a revocation has ended.
  std::string make_livekit_token_without_issue_time(const std::string& identity,
                                                    Duration lifetime) {
    return testing::create_livekit_token(keys.token.front(),
                                         {"call", identity, {}, get_wall_time() + lifetime});
  }
};

TEST_F(IdentityTest, TokensIssuedBeforeAKickStayRefusedAfterTheCallEnded) {
  purge_interval = 20s;
  start_cluster();
  const std::string used_token = make_token("alice");
  ASSERT_EQ(try_join(used_token), RefusalReason::kNone);
  const std::string unused_token = make_token("alice", "call", 5h);
  const std::string other_token = make_token("bob");
  kick_member("alice");
  EXPECT_EQ(try_join(used_token), RefusalReason::kInvalidToken);
  // Ended calls in every shard cause purges.
  for (int index = 0; index < 20; ++index) leave(join("carol", std::to_string(index)));
  run_for(3min);
  // The call and a register of the ledger.
  EXPECT_EQ(get_status(0).record_count, 2);
  EXPECT_EQ(try_join(other_token), RefusalReason::kNone);
  EXPECT_EQ(try_join(unused_token), RefusalReason::kInvalidToken);

  TestClient& readmitted = join("alice");
  EXPECT_EQ(
      wait_for_result(readmitted, readmitted.core->refresh_token(network.now, used_token)).reason,
      RefusalReason::kInvalidToken);
  leave(start_join(used_token));
  EXPECT_THAT(read_identities(0), ElementsAre("bob", "alice"));
}

TEST_F(IdentityTest, NoTokenWithoutIssueTimeSurvivesAKick) {
  start_cluster();
  const std::string used_token = make_token_without_issue_time("alice", 1h);
  const std::string unused_token = make_token_without_issue_time("alice", 2h);
  ASSERT_EQ(try_join(used_token), RefusalReason::kNone);
  kick_member("alice");
  EXPECT_EQ(try_join(used_token), RefusalReason::kInvalidToken);
  EXPECT_EQ(try_join(unused_token), RefusalReason::kInvalidToken);
  EXPECT_EQ(try_join(make_token_without_issue_time("bob", 1h)), RefusalReason::kNone);
  EXPECT_EQ(try_join(make_token("alice")), RefusalReason::kNone);
}

TEST_F(IdentityTest, NoRevocationIsForgottenAmongManyKicks) {
  start_cluster();
  std::vector<std::string> tokens;
  for (int index = 0; index < 80; ++index) {
    ASSERT_EQ(try_join(tokens.emplace_back(make_token(std::to_string(index)))),
              RefusalReason::kNone);
    kick_member(std::to_string(index));
  }
  const auto check_token = [&](const std::string& token) {
    const auth::TokenClaims claims = auth::parse_token(token).claims.value_or(auth::TokenClaims{});
    return run_admin_request(
        1,
        {AdminRequest::Action::kCheckToken, "call", claims.identity, {}, get_token_times(claims)});
  };
  for (const std::string& token : tokens) {
    EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
    EXPECT_EQ(check_token(token).reason, RefusalReason::kInvalidToken);
  }
  EXPECT_EQ(check_token(make_token("0")).status, AdminResult::Status::kSaved);
}

TEST_F(IdentityTest, ManyKicksRevokeNoOtherIdentitysToken) {
  network.delay = 1ms;
  start_cluster();
  const std::string invited_token = make_token("invited");
  std::string readmitted_token;
  for (int index = 0; index < 300; ++index) {
    join(std::to_string(index));
    kick_member(std::to_string(index));
    if (index == 0) readmitted_token = make_token("0");
    run_for(200ms);
    clients.back().port->is_stopped = true;
  }
  EXPECT_EQ(try_join(invited_token), RefusalReason::kNone);
  EXPECT_EQ(try_join(readmitted_token), RefusalReason::kNone);
}

TEST_F(IdentityTest, RevocationsMoveToTheArchiveBesideAReplicaThatWasNeverHeard) {
  network.delay = 1ms;
  start_cluster();
  for (size_t index = 0; index < nodes.size(); ++index) kill_node(index);
  start_node(0);
  start_node(1);
  ASSERT_TRUE(wait_until([&] { return is_available(0) && is_available(1); }, 10s));
  run_for(10s);
  const std::string invited_token = make_token("invited");
  for (int index = 0; index < 80; ++index) {
    if (index == 50) {
      EXPECT_GT(get_status(0).record_count, 1);
    }
    join(std::to_string(index));
    kick_member(std::to_string(index));
  }
  EXPECT_EQ(try_join(invited_token), RefusalReason::kNone);
}

TEST_F(IdentityTest, KickRevokesTheTokensOfAMemberThatHasJustLeft) {
  start_cluster();
  const std::string token = make_token("alice");
  const std::string other_token = make_token("bob");
  leave(join("alice"));
  kick_non_member("alice");
  EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
  EXPECT_EQ(try_join(other_token), RefusalReason::kNone);
  EXPECT_EQ(try_join(make_token("alice")), RefusalReason::kNone);
}

TEST_F(IdentityTest, KickRevokesAFormerMemberAfterTheLastMemberHasRejoined) {
  start_cluster();
  const std::string token = make_token("bob");
  TestClient& alice = join("alice");
  leave(join("bob"));
  leave(alice);
  join("alice");
  run_admin_request(0, {AdminRequest::Action::kKick, "call", "bob"});
  EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
}

TEST_F(IdentityTest, KickRevokesAMemberOfAnEarlierCallOfTheName) {
  start_cluster();
  const std::string token = make_token("bob");
  leave(join("bob"));
  join("alice");
  run_for(11min);
  kick_non_member("bob");
  EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
}

TEST_F(IdentityTest, KickRevokesAnIdentityThatTheDirectoryHasNeverSeen) {
  start_cluster();
  const std::string eve_token = make_token("eve");
  const std::string other_call_token = make_token("eve", "other call");
  const std::string bob_token = make_token("bob");
  kick_non_member("eve");
  EXPECT_EQ(try_join(eve_token), RefusalReason::kInvalidToken);
  for (const std::string& token : {other_call_token, bob_token, make_token("eve")})
    EXPECT_EQ(try_join(token), RefusalReason::kNone);
}

TEST_F(IdentityTest, ConcurrentKicksOfNonMembersRevokeNoOtherIdentitysToken) {
  network.delay = 1ms;
  start_cluster();
  const std::string invited_token = make_token("invited");
  std::vector<std::string> tokens;
  size_t revoked_count = 0;
  for (int index = 0; index < 200; ++index) {
    tokens.push_back(make_token(std::to_string(index)));
    nodes[index % 2].replica->submit_admin_request(
        network.now, {AdminRequest::Action::kKick, "call", std::to_string(index)},
        [&](const AdminResult& result) {
          revoked_count += result.status == AdminResult::Status::kNotFound;
        });
  }
  run_for(5s);
  EXPECT_EQ(revoked_count, tokens.size());
  EXPECT_EQ(try_join(invited_token), RefusalReason::kNone);
  for (const std::string& token : tokens) {
    EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
    clients.back().port->is_stopped = true;
  }
}

TEST_F(IdentityTest, NoUnusedTokenOutlastsAKick) {
  purge_interval = 20s;
  start_cluster(1);
  set_max_token_lifetime(5min);
  const std::string longest_token = make_token("eve", "call", 6min);
  const std::string overlong_token = make_token("eve", "call", 10min);
  kick_non_member("eve");
  run_for(350s);
  change_call();
  EXPECT_EQ(try_join(longest_token), RefusalReason::kInvalidToken);
  EXPECT_EQ(try_join(make_livekit_token_without_issue_time("eve", 1min)),
            RefusalReason::kInvalidToken);
  run_for(15s);
  change_call();
  EXPECT_EQ(try_join(longest_token), RefusalReason::kExpiredToken);
  EXPECT_EQ(try_join(overlong_token), RefusalReason::kInvalidToken);
  EXPECT_EQ(try_join(make_livekit_token_without_issue_time("eve", 1min)), RefusalReason::kNone);
}

TEST_F(IdentityTest, NoOverlongTokenWithoutIssueTimeOutlastsAKick) {
  network.delay = 1ms;
  purge_interval = 2min;
  start_cluster();
  set_max_token_lifetime(1s);
  // Some of their revocations move to the archive.
  std::vector<std::string> early_tokens;
  std::vector<std::string> late_tokens;
  for (int index = 0; index < 40; ++index) {
    early_tokens.push_back(make_token_without_issue_time(std::to_string(index), 2min));
    late_tokens.push_back(make_token_without_issue_time(std::to_string(index), 20min));
    kick_non_member(std::to_string(index));
  }
  const auto expect_refusals = [&](const std::vector<std::string>& tokens) {
    for (const std::string& token : tokens) {
      EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
      clients.back().port->is_stopped = true;
    }
  };
  run_for(70s);
  change_call();
  expect_refusals(early_tokens);
  run_for(18min);
  EXPECT_FALSE(nodes[0].disk.entries.contains("call/call"));
  expect_refusals(late_tokens);
  EXPECT_EQ(try_join(make_token_without_issue_time("bob", 1min)), RefusalReason::kNone);
  EXPECT_EQ(try_join(make_token("0", "call", 1min)), RefusalReason::kNone);
}

TEST_F(IdentityTest, TokenWithoutIssueTimeTakesNoFurtherRoundTrip) {
  network.delay = 20ms;
  purge_interval = 20s;
  start_cluster();
  kick_non_member("eve");
  // The ledger gets the kick.
  run_for(1min);
  const auto measure_join = [&](const std::string& token) {
    run_for(2s);
    const TimePoint start_time = network.now;
    EXPECT_EQ(try_join(token), RefusalReason::kNone);
    return network.now - start_time;
  };
  const Duration expected = measure_join(make_token("alice"));
  EXPECT_LT(measure_join(make_token_without_issue_time("bob", 1h)), expected + network.delay);
}

TEST_F(IdentityTest, ReplicaThatMissedAKickInTheLedgerRefusesItsToken) {
  purge_interval = 20s;
  start_cluster();
  set_max_token_lifetime(1s);
  const std::string token = make_token_without_issue_time("eve", 5min);
  const size_t preferred = get_node(0);
  isolate_host(nodes[preferred].peer_port);
  run_for(2s);
  ASSERT_EQ(run_admin_request(get_node(1), {AdminRequest::Action::kKick, "call", "eve"}).status,
            AdminResult::Status::kNotFound);
  run_for(270s);
  heal_network();
  ASSERT_TRUE(wait_until([&] { return is_available(preferred); }, 5s));
  ASSERT_EQ(get_status(preferred).record_count, 0);
  EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
}

TEST_F(IdentityTest, KnownIssueNewLiveKitTokenWithoutIssueTimeIsRefusedAfterAKick) {
  start_cluster(1);
  kick_non_member("eve");
  run_for(1min);
  const RefusalReason reason = try_join(make_livekit_token_without_issue_time("eve", 1h));
  testing::expect_known_issue([&] { EXPECT_EQ(reason, RefusalReason::kNone); });
}

TEST_F(IdentityTest, KnownIssueOverlongLiveKitTokenWithoutIssueTimeOutlastsAKick) {
  purge_interval = 20s;
  start_cluster(1);
  set_max_token_lifetime(5min);
  const std::string token = make_livekit_token_without_issue_time("eve", 10min);
  kick_non_member("eve");
  // The token's remaining lifetime is now within the limit.
  run_for(350s);
  change_call();
  ASSERT_EQ(try_join(token), RefusalReason::kInvalidToken);
  // The revocation expires before the token.
  run_for(15s);
  change_call();
  const RefusalReason reason = try_join(token);
  testing::expect_known_issue([&] { EXPECT_NE(reason, RefusalReason::kNone); });
}

TEST_F(IdentityTest, RaisedTokenLifetimeExtendsEarlierKicks) {
  start_cluster(1);
  set_max_token_lifetime(1min);
  const std::string token = make_token("eve");
  kick_non_member("eve");
  set_max_token_lifetime(1h);
  run_for(3min);
  change_call();
  EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
}

TEST_F(IdentityTest, ChangeWhileAllClocksAreADayAheadEndsNoKick) {
  purge_interval = 20s;
  start_cluster();
  const std::string token = make_token("eve");
  ASSERT_EQ(try_join(token), RefusalReason::kNone);
  kick_member("eve");
  set_clocks(25h);
  change_call(25h);
  // The purge has its turn too.
  run_for(2min);
  set_clocks(0h);
  EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
}

TEST_F(IdentityTest, BackwardClockStepEndsNoKickBeforeItsTokens) {
  start_cluster(1);
  set_max_token_lifetime(1min);
  const std::string token = make_token("eve", "call", 1min);
  kick_non_member("eve");
  run_for(3min);
  set_clocks(-3min);
  change_call(-3min);
  EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
}

TEST_F(IdentityTest, RevocationWithoutAnAgeLastsUntilItsStoredEnd) {
  purge_interval = 20s;
  start_cluster(1);
  set_max_token_lifetime(1min);
  kick_non_member("eve");
  kill_node(0);
  // As release 0.5.0 stored the kick of a member with a long token.
  std::string& bytes = nodes[0].disk.entries.at("call/call");
  proto::StoredRegister stored;
  proto::CallValue value;
  ASSERT_TRUE(stored.ParseFromString(bytes) && value.ParseFromString(stored.value()));
  value.mutable_revocations(0)->set_end_ms((get_wall_time() + 5min).time_since_epoch() / 1ms);
  stored.set_value(value.SerializeAsString());
  bytes = stored.SerializeAsString();
  start_node(0);
  for (const auto& [delay, expected] :
       {std::pair(290s, RefusalReason::kInvalidToken), {15s, RefusalReason::kNone}}) {
    run_for(delay);
    change_call();
    EXPECT_EQ(try_join(make_livekit_token_without_issue_time("eve", 1min)), expected);
  }
}

TEST_F(IdentityTest, RevocationOfAnEndedCallExpiresAlthoughItsNodeRestartsMoreOften) {
  purge_interval = 20s;
  start_cluster(1, 1, 1);
  set_max_token_lifetime(15min);
  kick_non_member("eve");
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    // Each read leaves a tombstone, and so causes a purge.
    for (int minute = 0; minute < 12; ++minute) {
      read_identities(0, "other call");
      run_for(1min);
    }
    kill_node(0);
    start_node(0);
  }
  EXPECT_FALSE(nodes[0].disk.entries.contains("call/call"));
}

TEST_F(IdentityTest, KickRevokesAPostdatedOrLongLivedTokenThatTheMemberUsedBeforeALeave) {
  start_cluster();
  for (const bool rejoins : {false, true}) {
    const std::string identity = rejoins ? "alice" : "bob";
    set_max_token_lifetime(1h);
    const std::string token = auth::create_token(
        keys.token.front(), {"call", identity, {}, get_wall_time() + 1h, get_wall_time() + 1min});
    ASSERT_EQ(try_join(token), RefusalReason::kNone);
    set_max_token_lifetime(1s);
    leave(clients.back());
    if (rejoins) {
      ASSERT_EQ(try_join(make_token(identity, "call", 1min)), RefusalReason::kNone);
    }
    run_admin_request(0, {AdminRequest::Action::kKick, "call", identity});
    run_for(3min);
    change_call();
    set_max_token_lifetime(1h);
    EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken) << identity;
  }
}

TEST_F(IdentityTest, ClockStepOfOneReplicaRefusesNoTokenAndExtendsNoKick) {
  start_cluster();
  for (const Duration step : {1h, -1h}) {
    Replica& replica = *nodes[get_node(0)].replica;
    replica.set_wall_time(network.now, get_wall_time() + step);
    const std::string token = make_token("alice", "call", 10min);
    ASSERT_EQ(try_join(token), RefusalReason::kNone);
    const std::string unused_token = make_token("alice");
    run_for(10ms);
    run_admin_request(get_node(0), {AdminRequest::Action::kKick, "call", "alice"});
    replica.set_wall_time(network.now, get_wall_time());
    EXPECT_EQ(try_join(unused_token), RefusalReason::kInvalidToken);
    EXPECT_EQ(try_join(make_token("alice")), RefusalReason::kNone);
  }
}

TEST_F(IdentityTest, ReplicaThatStartsWithAWrongClockRefusesNoToken) {
  start_cluster();
  const size_t index = get_node(0);
  for (const size_t answering_count : {0, 1}) {
    kill_node(index);
    should_drop = [&](const MemoryNetwork::Datagram& datagram) {
      return datagram.destination == nodes[index].peer_port->address &&
             (answering_count == 0 || datagram.source == nodes[get_node(2)].peer_port->address);
    };
    start_node(index);
    nodes[index].replica->set_wall_time(network.now, get_wall_time() + 1h);
    run_for(2s);
    EXPECT_EQ(try_join(make_token("alice", "call", 30min)), RefusalReason::kNone);
    EXPECT_EQ(try_join(make_token("alice", "call", -1min)), RefusalReason::kExpiredToken);
  }
}

TEST_F(IdentityTest, ReplicaThatStartsWithASlowClockBesideADeadNodeAdmitsNoExpiredToken) {
  start_cluster();
  kill_node(get_node(2));
  // After its own restart, the second node has the majority's time only from the first.
  for (const size_t rank : {1, 0}) {
    kill_node(get_node(rank));
    start_node(get_node(rank));
    if (rank == 0) nodes[get_node(0)].replica->set_wall_time(network.now, get_wall_time() - 1h);
    run_for(2s);
  }
  EXPECT_EQ(try_join(make_token("alice", "call", -30min)), RefusalReason::kExpiredToken);
  EXPECT_EQ(try_join(make_token("alice", "call", 1min)), RefusalReason::kNone);
}

TEST_F(IdentityTest, SlowClockOfOneOfTwoNodesThatStartTogetherAdmitsNoExpiredToken) {
  start_cluster();
  for (size_t index = 0; index < nodes.size(); ++index) kill_node(index);
  start_node(get_node(0));
  start_node(get_node(1));
  nodes[get_node(0)].replica->set_wall_time(network.now, get_wall_time() - 1h);
  run_for(2s);
  ASSERT_EQ(try_join(make_token("bob")), RefusalReason::kNone);
  EXPECT_EQ(try_join(make_token("alice", "call", -30min)), RefusalReason::kExpiredToken);
}

TEST_F(IdentityTest, CancelledJoinsThatNoReplicaHasReceivedDelayNoJoinOfTheirIdentity) {
  network.delay = 1ms;
  start_cluster();
  for (int index = 0; index < 50; ++index) start_join(make_token("alice")).core->leave(network.now);
  run_for(1s);
  EXPECT_EQ(try_join(make_token("alice")), RefusalReason::kNone);
  for (const TestClient& client : clients)
    EXPECT_EQ(client.results.back().outcome, Outcome::kSaved);
}

TEST_F(IdentityTest, RejoinLoopBlocksNoOtherIdentity) {
  network.delay = 1ms;
  start_cluster();
  for (int index = 0; index < 250; ++index) {
    start_join(make_token("looping"));
    run_for(10ms);
  }
  EXPECT_EQ(try_join(make_token("alice")), RefusalReason::kNone);
  EXPECT_EQ(try_join(make_token("looping")), RefusalReason::kOverloaded);
  run_for(21s);
  EXPECT_EQ(try_join(make_token("looping")), RefusalReason::kNone);
}

TEST_F(IdentityTest, CancelledJoinsWithAnExpiredTokenBlockNoOtherIdentity) {
  network.delay = 2ms;
  start_cluster();
  for (int index = 0; index < 250; ++index) {
    TestClient& client = start_join(make_token("former", "call", -1h));
    // The join is sent, and not answered yet.
    run_for(5ms);
    client.core->leave(network.now);
  }
  run_for(1s);
  EXPECT_EQ(try_join(make_token("alice")), RefusalReason::kNone);
}

TEST_F(IdentityTest, JoinTimesOfDifferentHostsAreNotCompared) {
  start_cluster();
  TestClient& laptop = start_join(make_token("alice"), 1);
  isolate_host(laptop.port);
  run_for(100ms);
  // The phone's clock reads later than the laptop's did.
  TestClient& phone = join("alice");
  heal_network();
  EXPECT_EQ(wait_for_result(laptop, laptop.join_id).outcome, Outcome::kSaved);
  EXPECT_TRUE(wait_until([&] { return phone.removal == RemovalReason::kReplaced; }, 1s));
}

TEST_F(IdentityTest, CancelledJoinRemovesOnlyAnEarlierMemberOfAnotherHost) {
  start_cluster();
  TestClient& laptop = start_join(make_token("alice"), 1);
  isolate_host(laptop.port);
  const RequestId leave_id = laptop.core->leave(network.now);
  run_for(30s);
  join("alice");
  run_for(5s);
  heal_network();
  EXPECT_EQ(wait_for_result(laptop, leave_id, true).outcome, Outcome::kSaved);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
  leave(start_join(make_token("alice"), 1));
  EXPECT_THAT(read_identities(0), IsEmpty());
}

}  // namespace
}  // namespace listcast::directory
