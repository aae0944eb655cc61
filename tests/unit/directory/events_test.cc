// The events for the webhook: each saved change is reported at least once, and always alike.
#include "tests/support/known_issue.h"
#include "tests/unit/directory/restore_fixture.h"

namespace listcast::directory {
namespace {

using Type = CallEvent::Type;

// Polls the nodes as their drivers do, and keeps what a receiver would.
class EventsTest : public RestoreFixture {
 protected:
  EventsTest() {
    webhook_nodes = {0, 1, 2, 3, 4};
    MemoryNetwork::Port& port = network.bind(0xffff);
    port.get_next_deadline = [this] { return poll_time_; };
    port.handle_timeout = [this] { poll_nodes(); };
  }

  void poll_nodes() {
    poll_time_ = network.now + 100ms;
    for (const size_t index : webhook_nodes) {
      if (index >= nodes.size() || !nodes[index].replica) continue;
      const EventBatch batch = nodes[index].replica->take_events(network.now, 100);
      if (batch.events.empty()) continue;
      const bool is_delivered =
          !failing_nodes.contains(index) && ++request_counts_[index] != failure_period;
      request_counts_[index] %= std::max<size_t>(failure_period, 1);
      for (const CallEvent& event : is_delivered ? batch.events : std::vector<CallEvent>{}) {
        ++delivery_count;
        EXPECT_EQ(events.try_emplace({event.call_id, event.sequence}, event).first->second, event);
        const std::tuple id(event.call_id, event.sequence, event.id_suffix);
        EXPECT_EQ(events_by_id.try_emplace(id, event).first->second, event);
      }
      nodes[index].replica->finish_events(network.now, batch, is_delivered);
    }
  }

  std::vector<std::string> describe_events(CallId call_id) const {
    std::vector<std::string> lines;
    for (const auto& [key, event] : events) {
      if (key.first != call_id) continue;
      EXPECT_EQ(event.sequence, lines.size() + 1);
      lines.push_back(event.type == Type::kMemberJoined ? event.identity + " joined"
                      : event.type == Type::kMemberLeft
                          ? event.identity + " " + to_string(event.reason)
                          : "end");
    }
    return lines;
  }

  std::vector<std::string> list_ends() const {
    std::vector<std::string> lines;
    for (const auto& [key, event] : events) {
      if (event.type == Type::kMemberJoined) continue;
      lines.push_back((event.type == Type::kCallEnded ? "call" : event.identity) +
                      (event.earliest_end_ms ? " lost" : " left"));
    }
    return lines;
  }

  size_t count_undelivered_records() const {
    size_t count = 0;
    for (const TestNode& node : nodes)
      count += node.replica ? node.replica->get_status().undelivered_record_count : 0;
    return count;
  }

  static std::optional<int64_t> get_earliest_start_ms(const CallEvent& event) {
    return event.earliest_start_ms ? event.earliest_start_ms : event.start_ms;
  }

  // Expects that every call is complete and has ended, and that each duration fits its times.
  void check_ended_calls() const {
    std::map<std::pair<CallId, MemberId>, int64_t> join_times;
    const CallEvent* previous = nullptr;
    for (const auto& [key, event] : events) {
      const bool is_first = previous == nullptr || previous->type == Type::kCallEnded;
      ASSERT_EQ(event.sequence, is_first ? 1 : previous->sequence + 1);
      ASSERT_TRUE(is_first || event.time_ms >= previous->time_ms);
      const std::pair member(event.call_id, event.member_id);
      if (event.type == Type::kMemberJoined) {
        ASSERT_TRUE(join_times.emplace(member, event.time_ms).second);
      } else if (event.type == Type::kMemberLeft) {
        ASSERT_EQ(get_earliest_start_ms(event), join_times.at(member));
        join_times.erase(member);
      } else {
        ASSERT_EQ(get_earliest_start_ms(event), events.at({event.call_id, 1}).time_ms);
      }
      previous = &event;
    }
    EXPECT_THAT(join_times, IsEmpty());
    EXPECT_TRUE(previous != nullptr && previous->type == Type::kCallEnded);
  }

  // Expects that joins which only their proposer accepted before an outage are dated after it. The
  // proposer restarts `restart_delay` into the outage. Without `has_exact_dates`, that holds for
  // the later bound of each join.
  void check_joins_during_outages(std::optional<Duration> restart_delay,
                                  bool keeps_replica_isolated = false,
                                  bool has_exact_dates = true) {
    for (int index = 0; index < 10; ++index) {
      const std::string call_name = std::to_string(index);
      TestClient& alice = start_join(make_token("alice", call_name));
      // The prepare has finished, and the accept reaches no peer.
      run_for(45ms);
      should_drop = [&](const MemoryNetwork::Datagram& datagram) {
        return std::ranges::any_of(nodes, [&](const TestNode& node) {
          return datagram.source == node.peer_port->address;
        });
      };
      run_for(restart_delay.value_or(4s));
      if (restart_delay) {
        kill_node(get_node(0, call_name));
        start_node(get_node(0, call_name));
      }
      alice.core->leave(network.now);
      run_for(26s);
      should_drop = nullptr;
      if (keeps_replica_isolated) isolate_host(nodes[get_node(2, call_name)].peer_port);
      const int64_t recovery_ms = get_wall_time().time_since_epoch() / 1ms;
      run_for(5s);
      if (keeps_replica_isolated) {
        heal_network();
        run_for(5s);
      }
      for (const auto& [key, event] : events) {
        if (event.call_name != call_name) continue;
        if (has_exact_dates || event.type != Type::kMemberJoined) {
          EXPECT_GE(event.time_ms, recovery_ms);
        }
        EXPECT_FALSE(has_exact_dates && event.earliest_start_ms);
        EXPECT_GE(event.start_ms.value_or(recovery_ms), recovery_ms);
      }
    }
    EXPECT_FALSE(events.empty());
    check_ended_calls();
  }

  std::map<std::pair<CallId, uint32_t>, CallEvent> events;
  std::map<std::tuple<CallId, uint32_t, uint32_t>, CallEvent> events_by_id;
  size_t delivery_count = 0;
  std::set<size_t> failing_nodes;
  // If not 0, every request of a node with this period fails.
  size_t failure_period = 0;

 private:
  TimePoint poll_time_;
  std::map<size_t, size_t> request_counts_;
};

TEST_F(EventsTest, MemberOfAnEarlierReleaseKeepsItsSidAfterATokenRefresh) {
  start_cluster(1);
  TestClient& earlier = join("alice");
  kill_node(0);
  // As release 0.6.0 stored the member.
  std::string& bytes = nodes[0].disk.entries.at("call/call");
  proto::StoredRegister stored;
  proto::CallValue value;
  ASSERT_TRUE(stored.ParseFromString(bytes) && value.ParseFromString(stored.value()));
  value.mutable_members(0)->clear_token_hash();
  value.mutable_members(0)->clear_has_unique_sid();
  stored.set_value(value.SerializeAsString());
  bytes = stored.SerializeAsString();
  start_node(0);
  run_for(5s);
  TestClient& later = join("bob");
  const RequestId refresh_id = earlier.core->refresh_token(network.now, make_token("alice"));
  ASSERT_EQ(wait_for_result(earlier, refresh_id, true).outcome, Outcome::kSaved);
  leave(earlier);
  leave(later);
  run_for(5s);
  std::vector<bool> sid_forms;
  for (const auto& [key, event] : events) {
    if (event.type == Type::kMemberLeft) sid_forms.push_back(event.has_unique_sid);
  }
  EXPECT_THAT(sid_forms, ElementsAre(false, true));
}

TEST_F(EventsTest, FastClockDuringOneCallDatesNoLaterCallOfItsName) {
  start_cluster(1);
  TestClient& earlier = join("earlier");
  nodes[0].replica->set_wall_time(network.now, get_wall_time() + 1h);
  leave(earlier);
  nodes[0].replica->set_wall_time(network.now, get_wall_time());
  TestClient& alice = join("alice");
  const CallId call_id = alice.core->get_roster().call_id;
  run_for(3s);
  leave(alice);
  run_for(1s);
  const CallEvent& left = events.at({call_id, 2});
  EXPECT_NEAR(left.time_ms - left.start_ms.value_or(0), 3000, 200);
}

TEST_F(EventsTest, ReplicaThatStartsWithAWrongClockBesideADeadNodeUsesTheMajorityTime) {
  start_cluster();
  kill_node(get_node(2));
  kill_node(get_node(0));
  start_node(get_node(0));
  nodes[get_node(0)].replica->set_wall_time(network.now, get_wall_time() - 1h);
  run_for(2s);
  const CallId call_id = join("alice").core->get_roster().call_id;
  const int64_t join_ms = get_wall_time().time_since_epoch() / 1ms;
  run_for(1s);
  EXPECT_NEAR(events.at({call_id, 1}).time_ms - join_ms, 0, 500);
}

TEST_F(EventsTest, TwoNodesThatStartTogetherKeepTheMajorityTime) {
  start_cluster();
  kill_node(get_node(2));
  for (const Duration offset : {-30min, 30min}) {
    kill_node(get_node(1));
    // The first of these processes hears no peer.
    for (int start_count = 0; start_count < 2; ++start_count) {
      kill_node(get_node(0));
      start_node(get_node(0));
      nodes[get_node(0)].replica->set_wall_time(network.now, get_wall_time() + offset);
      run_for(2s);
    }
    start_node(get_node(1));
    run_for(2s);
    TestClient& alice = join("alice");
    const int64_t join_ms = get_wall_time().time_since_epoch() / 1ms;
    run_for(1s);
    EXPECT_NEAR(events.at({alice.core->get_roster().call_id, 1}).time_ms - join_ms, 0, 500);
    leave(alice);
  }
}

TEST_F(EventsTest, JoinThatOneReplicaHeldThroughAnOutageIsDatedWhenItIsSaved) {
  start_cluster();
  check_joins_during_outages(std::nullopt);
}

TEST_F(EventsTest, JoinThatItsProposerAbandonedBeforeARestartIsDatedWhenItIsSaved) {
  start_cluster();
  check_joins_during_outages(4s, /*keeps_replica_isolated=*/true);
}

TEST_F(EventsTest, JoinWhoseProposerCrashedDuringItsRoundIsDatedWhenItIsSaved) {
  start_cluster();
  check_joins_during_outages(100ms);
}

// The isolated replica may have voted for the join, and delivered its event.
TEST_F(EventsTest, JoinWhoseDateIsUnknownEndsWithBothBoundsOfItsDuration) {
  start_cluster();
  check_joins_during_outages(100ms, /*keeps_replica_isolated=*/true, /*has_exact_dates=*/false);
}

TEST_F(EventsTest, RestartOfTheCopyingReplicaKeepsADurationBound) {
  start_cluster();
  const size_t proposer_index = get_node(0);
  const size_t copying_index = get_node(1);
  const auto has_stored_join = [&](size_t index) {
    const auto& entries = nodes[index].disk.entries;
    return entries.contains("call/call") &&
           entries.at("call/call").find("alice") != std::string::npos;
  };
  TestClient& alice = start_join(make_token("alice"));
  // The prepare has finished, and the accept reaches no peer.
  run_for(45ms);
  for (const TestNode& node : nodes) isolate_host(node.peer_port);
  run_for(100ms);
  kill_node(proposer_index);
  start_node(proposer_index);
  alice.core->leave(network.now);
  run_for(26s);
  ASSERT_TRUE(has_stored_join(proposer_index));
  ASSERT_FALSE(has_stored_join(copying_index));
  heal_network();
  isolate_host(nodes[get_node(2)].peer_port);
  const int64_t recovery_ms = get_wall_time().time_since_epoch() / 1ms;
  ASSERT_TRUE(wait_until([&] { return has_stored_join(copying_index); }, 5s));
  kill_node(copying_index);
  start_node(copying_index);
  run_for(10s);
  ASSERT_THAT(list_ends(), ElementsAre("alice left", "call left"));
  const CallEvent& left = std::next(events.begin())->second;
  EXPECT_GE(left.start_ms.value_or(0), recovery_ms);
}

TEST_F(EventsTest, SavedJoinKeepsItsTimeAfterItsVotersRestart) {
  start_cluster();
  for (const bool erases_disk : {false, true}) {
    failing_nodes = {0, 1, 2};
    isolate_host(nodes[get_node(2)].peer_port);
    TestClient& alice = join("alice");
    const CallId call_id = alice.core->get_roster().call_id;
    const int64_t join_ms = get_wall_time().time_since_epoch() / 1ms;
    kill_node(get_node(0));
    kill_node(get_node(1));
    if (erases_disk) erase_disk(get_node(1));
    run_for(30s);
    heal_network();
    failing_nodes.clear();
    start_node(get_node(0));
    start_node(get_node(1));
    run_for(10s);
    EXPECT_LE(events.at({call_id, 1}).time_ms, join_ms);
    leave(alice);
    run_for(1s);
    EXPECT_EQ(events.at({call_id, 2}).start_ms, events.at({call_id, 1}).time_ms);
  }
}

TEST_F(EventsTest, EventsAfterARestoreOfAllReplicasHaveNewIds) {
  start_cluster();
  join("alice");
  const std::vector<StoredState> backups = copy_disks();
  join("bob");
  run_for(1s);
  restore_disks_without_witness(backups);
  for (const char* identity : {"carol", "dave"}) {
    // The sequence numbers go back with the backups.
    events.clear();
    leave(join(identity));
    run_for(5s);
    restore_disks_without_witness(backups);
  }
  EXPECT_EQ(events_by_id.size(), 6);
}

TEST_F(EventsTest, RestoreRepeatsNoEndAndBoundsTheDurationsThatItHasLost) {
  start_cluster();
  TestClient& alice = join("alice");
  const CallId call_id = alice.core->get_roster().call_id;
  run_for(10s);
  failing_nodes = {0, 1, 2};
  TestClient& bob = join("bob");
  const Backup backup = take_backup();
  failing_nodes.clear();
  leave(bob);
  run_for(20s);
  restore_backup(backup, /*keeps_members=*/false);
  run_for(5s);
  EXPECT_THAT(list_ends(), ElementsAre("bob left", "alice lost", "bob lost", "call lost"));
  const CallEvent& lost = events.upper_bound({call_id, 3})->second;
  EXPECT_NEAR(lost.earliest_end_ms.value_or(0) - lost.start_ms.value_or(0), 10'000, 500);
  EXPECT_NEAR(lost.time_ms - lost.start_ms.value_or(0), 31'000, 500);

  // The same backup again repeats neither an id nor a sequence number, which poll_nodes checks.
  restore_backup(backup, /*keeps_members=*/false);
  run_for(5s);
  EXPECT_EQ(list_ends().size(), 7);
  EXPECT_EQ(count_undelivered_records(), 0);
}

TEST_F(EventsTest, KeptMemberIsLostAtAKnownTimeOnlyIfItIsHeardAfterTheRestore) {
  start_cluster();
  TestClient& alice = join("alice");
  for (const char* identity : {"bob", "carol", "dave", "eve"}) join(identity);
  const Backup backup = take_backup();
  leave(clients[1]);
  const auto kick_member = [&](const std::string& identity) {
    run_admin_request(0, {AdminRequest::Action::kKick, "call", identity});
  };
  kick_member("eve");
  run_for(5s);
  restore_backup(backup, /*keeps_members=*/true);
  leave(clients[2]);
  kick_member("eve");
  run_for(20s);
  kick_member("dave");
  run_for(2min);
  leave(alice);
  run_for(1s);
  EXPECT_THAT(list_ends(), ElementsAre("bob left", "eve left", "carol lost", "eve lost",
                                       "dave lost", "bob lost", "alice lost", "call lost"));
  std::vector<std::string> exact_ends;
  for (const auto& [key, event] : events) {
    if (event.earliest_end_ms == event.time_ms) exact_ends.push_back(event.identity);
  }
  EXPECT_THAT(exact_ends, ElementsAre("carol", "dave", "alice", ""));
}

TEST_F(EventsTest, KeptMemberThatMissedItsRemovalGetsNoSecondLeave) {
  start_cluster();
  join("alice");
  TestClient& bob = join("bob");
  const Backup backup = take_backup();
  isolate_host(bob.port);
  ASSERT_TRUE(wait_until([&] { return !list_ends().empty(); }, 3min));
  ASSERT_THAT(list_ends(), ElementsAre("bob left"));
  restore_backup(backup, /*keeps_members=*/true);
  ASSERT_FALSE(bob.removal);
  heal_network();
  run_for(20s);
  leave(bob);
  leave(join("carol"));
  run_for(1s);
  EXPECT_THAT(list_ends(), ElementsAre("bob left", "bob lost", "carol left"));
}

TEST_F(EventsTest, RecoveryOfSingleReplicasChangesNoEventIdOrMemberId) {
  start_cluster();
  const CallId call_id = join("alice").core->get_roster().call_id;
  for (size_t index = 0; index < nodes.size(); ++index) {
    cut_power(index);
    start_node(index);
    run_for(3s);
  }
  join("bob");
  run_for(1s);
  EXPECT_EQ(events.at({call_id, 2}).id_suffix, 0);
  EXPECT_EQ(events.at({call_id, 2}).member_id, MemberId{2});
}

TEST_F(EventsTest, EndedCallsArePurgedBesideADeadReplica) {
  purge_interval = 20s;
  start_cluster();
  for (int index = 0; index < 20; ++index) join("alice", std::to_string(index));
  kill_node(0);
  for (TestClient& client : clients) leave(client);
  run_for(4 * purge_interval + 5s);
  EXPECT_EQ(get_status(1).record_count + get_status(2).record_count, 0);
  check_ended_calls();
}

TEST_F(EventsTest, EachChangeIsDeliveredOnceWithoutFaults) {
  start_cluster();
  TestClient& alice = join("alice");
  const CallId call_id = alice.core->get_roster().call_id;
  run_for(7s);
  join("alice");
  leave(join("bob"));
  join("carol");
  run_admin_request(1, {AdminRequest::Action::kKick, "call", "carol"});
  TestClient& dave = join("dave");
  const membership::RosterVersion version = dave.core->get_roster().version;
  run_for(1s);
  EXPECT_EQ(count_undelivered_records(), 0);
  EXPECT_EQ(wait_for_result(dave, dave.core->read_membership(network.now)).version, version);
  run_admin_request(2, {AdminRequest::Action::kEnd, "call"});
  const CallId next_call_id = join("erin").core->get_roster().call_id;
  run_for(2min);

  EXPECT_THAT(describe_events(call_id),
              ElementsAre("alice joined", "alice replaced", "alice joined", "bob joined",
                          "bob left", "carol joined", "carol kicked", "dave joined",
                          "alice call_ended", "dave call_ended", "end"));
  EXPECT_THAT(describe_events(next_call_id), ElementsAre("erin joined"));
  EXPECT_EQ(delivery_count, events.size());
  const CallEvent& replacement = events.at({call_id, 2});
  EXPECT_NEAR(replacement.time_ms - replacement.start_ms.value_or(0), 7100, 100);
}

TEST_F(EventsTest, NothingIsStoredWithoutAWebhook) {
  webhook_nodes.clear();
  start_cluster();
  leave(join("alice"));
  EXPECT_EQ(count_undelivered_records(), 0);
}

TEST_F(EventsTest, ProposerWithoutAWebhookRecordsForAPeerThatHasOne) {
  start_cluster();
  webhook_nodes = {get_node(2)};
  reload_nodes();
  run_for(1s);
  leave(join("alice"));
  run_for(1s);
  EXPECT_EQ(events.size(), 3);
}

TEST_F(EventsTest, OtherReplicaDeliversIfThePreferredOneCannot) {
  start_cluster();
  failing_nodes = {get_node(0)};
  TestClient& alice = join("alice");
  EXPECT_TRUE(wait_until([&] { return events.size() == 1; }, 33s));
  leave(alice);
  kill_node(get_node(0));
  EXPECT_TRUE(wait_until([&] { return events.size() == 3; }, 5s));
}

TEST_F(EventsTest, OccasionalFailuresDoNotPostponeATakeover) {
  start_cluster();
  failing_nodes = {get_node(0)};
  failure_period = 5;
  const CallId call_id = join("alice").core->get_roster().call_id;
  for (int index = 0; index < 66; ++index) {
    start_join(make_token("bob", std::to_string(index)));
    run_for(500ms);
  }
  EXPECT_THAT(describe_events(call_id), ElementsAre("alice joined"));
}

TEST_F(EventsTest, OverflowDoesNotPostponeATakeover) {
  start_cluster();
  failing_nodes = {get_node(0)};
  const TimePoint start_time = network.now;
  const CallId call_id = join("alice").core->get_roster().call_id;
  run_for(20s);
  for (char name = 'a'; name < 'k'; ++name) leave(join(std::string(auth::kMaxNameSize, name)));
  EXPECT_TRUE(wait_until(
      [&] {
        return events.contains({call_id, 1});
      },
      start_time + 33s - network.now));
}

TEST_F(EventsTest, JoinThatWasOnlyAcceptedByAMinorityIsNotReported) {
  start_cluster(5);
  TestClient& alice = join("alice");
  run_for(1s);
  TestClient& bob = start_join(make_token("bob"));
  // The prepare is answered, and the accept reaches only the proposer's own disk.
  run_for(45ms);
  isolate_host(nodes[get_node(0)].peer_port);
  run_for(10ms);
  bob.port->is_stopped = true;
  run_for(10s);
  const CallId call_id = alice.core->get_roster().call_id;
  ASSERT_EQ(get_status(get_node(0)).undelivered_record_count, 1);
  leave(alice);
  heal_network();
  run_for(1min);
  EXPECT_THAT(describe_events(call_id), ElementsAre("alice joined", "alice left", "end"));
  EXPECT_EQ(count_undelivered_records(), 0);
}

TEST_F(EventsTest, HourWithoutTheReceiverBlocksNoJoinAndLosesNoEvent) {
  start_cluster();
  failing_nodes = webhook_nodes;
  const std::string call_name(auth::kMaxNameSize, 'c');
  TestClient& host = join("host", call_name);
  // Their events exceed the largest value.
  constexpr size_t kVisitCount = 120;
  for (size_t index = 0; index < kVisitCount; ++index) {
    leave(join(std::string(auth::kMaxNameSize, 'a' + index % 20), call_name));
    clients.back().port->is_stopped = true;
    if (index == kVisitCount - 1) leave(host);
    if (index % 40 == 0) leave(join("alice", std::to_string(index)));
    run_for(100ms * (index % 20));
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    run_for(20min);
    erase_disk(index);
    start_node(index);
  }
  run_for(5s);
  for (size_t index = 0; index < nodes.size(); ++index) cut_power(index);
  for (size_t index = 0; index < nodes.size(); ++index) start_node(index);
  failing_nodes.clear();
  run_for(20s);
  EXPECT_EQ(events.size(), 2 * kVisitCount + 3 + 3 * 3);
  check_ended_calls();
  EXPECT_EQ(count_undelivered_records(), 0);
  EXPECT_LE(nodes[0].replica->list_calls("", 100).size(), 4);
}

TEST_F(EventsTest, FullCallOfTheLargestMembersChangesAndEndsWhileItsEventsWait) {
  network.delay = 1ms;
  start_cluster();
  failing_nodes = webhook_nodes;
  const std::string call_name(auth::kMaxNameSize, 'c');
  membership::SourceFilter filter;
  filter.identities.assign(filter.kMaxIdentityCount,
                           std::string(filter.kMaxTotalSize / filter.kMaxIdentityCount, 'f'));
  for (int index = 0; index < 64; ++index) {
    join(std::to_string(index), call_name);
    run_admin_request(0, {AdminRequest::Action::kKick, call_name, std::to_string(index)});
  }
  // Replacements continue until the call refuses them for lack of space.
  for (size_t index = 0; index < 10 * kMaxVisibleMemberCount; ++index) {
    const std::string identity(auth::kMaxNameSize, 'a' + index % kMaxVisibleMemberCount);
    start_join(make_token(identity, call_name)).core->set_source_filter(network.now, filter);
    run_for(30ms);
  }
  run_for(3s);
  EXPECT_GT(sum_counter(&ReplicaCounters::overloaded_request_count), 0);
  EXPECT_EQ(read_identities(0, call_name).size(), kMaxVisibleMemberCount);
  EXPECT_EQ(run_admin_request(0, {AdminRequest::Action::kEnd, call_name}).status,
            AdminResult::Status::kSaved);
  failing_nodes.clear();
  run_for(5s);
  check_ended_calls();
}

class RandomEventsTest : public EventsTest, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomEventsTest, ::testing::Range(0, 12));

TEST_P(RandomEventsTest, EventsMatchTheMembersWhateverFails) {
  for (int draw = 0; draw < GetParam(); ++draw) random();
  purge_interval = 20s;
  network.delay = random.draw_duration(1ms, 100ms);
  start_cluster(GetParam() % 2 == 0 ? 3 : 5);
  should_drop = [&](const auto&) { return random.draw_below(50) == 0; };
  for (int step = 0; step < 120; ++step) {
    const std::string call_name = std::to_string(random.draw_below(2));
    start_join(make_token(std::to_string(random.draw_below(6)), call_name));
    run_for(random.draw_duration(0s, 10 * network.delay));
    if (random() % 2 == 0) clients[random.draw_below(clients.size())].core->leave(network.now);
    if (step % 40 == 10) failing_nodes = webhook_nodes;
    if (step % 40 == 39) failing_nodes.clear();
    const size_t node = random.draw_below(nodes.size());
    if (step % 4 != 0 || !get_status(node).is_safe_to_restart) continue;
    random() % 2 == 0 ? erase_disk(node) : kill_node(node);
    run_for(random.draw_duration(0s, 2s));
    start_node(node);
    run_for(1s);
  }
  should_drop = nullptr;
  run_for(10s);
  for (const char* call_name : {"0", "1"})
    run_admin_request(0, {AdminRequest::Action::kEnd, call_name});
  run_for(2min);

  check_ended_calls();
  EXPECT_EQ(count_undelivered_records(), 0);
  std::set<std::pair<CallId, MemberId>> reported_members;
  for (const auto& [key, event] : events) reported_members.emplace(event.call_id, event.member_id);
  size_t saved_count = 0;
  for (const TestClient& client : clients) {
    const std::optional<RequestResult> result = client.find_result(client.join_id);
    saved_count += result && result->outcome == Outcome::kSaved ? 1 : 0;
    const membership::Roster& roster = client.core->get_roster();
    for (const membership::Member& member : roster.members)
      EXPECT_TRUE(reported_members.contains({roster.call_id, member.id}));
  }
  EXPECT_EQ(std::ranges::count_if(
                events, [](const auto& entry) { return entry.second.type == Type::kMemberJoined; }),
            saved_count);
}

// Values reach only a minority, and are copied and dated again. poll_nodes compares all copies.
TEST_P(RandomEventsTest, CopiesAreIdenticalAcrossPartitionsAndCrashes) {
  SeededRandom faults(GetParam());
  purge_interval = 20s;
  network.delay = faults.draw_duration(1ms, 50ms);
  start_cluster(GetParam() % 2 == 0 ? 3 : 5);
  std::set<std::pair<SocketAddress, SocketAddress>> cut_links;
  should_drop = [&](const auto& datagram) {
    return cut_links.contains({datagram.source, datagram.destination});
  };
  for (int step = 0; step < 30; ++step) {
    start_join(make_token(std::to_string(faults.draw_below(6))));
    run_for(faults.draw_duration(0s, 8 * network.delay));
    cut_links.clear();
    for (const TestNode& source : nodes) {
      for (const TestNode& destination : nodes) {
        if (faults.draw_below(10) < (step % 2 == 0 ? 7 : 1))
          cut_links.emplace(source.peer_port->address, destination.peer_port->address);
      }
    }
    run_for(faults.draw_duration(0s, 200ms));
    for (size_t node = 0; node < nodes.size(); ++node) {
      const uint64_t fault = faults.draw_below(16);
      if (fault < 3) kill_node(node);
      if (fault == 3) node == get_node(0) ? erase_disk(node) : cut_power(node);
      if (!nodes[node].replica) start_node(node);
    }
    run_for(faults.draw_duration(0s, 6s));
  }
  should_drop = nullptr;
  run_for(30s);
  run_admin_request(0, {AdminRequest::Action::kEnd, "call"});
  run_for(10s);
  check_ended_calls();
}

TEST_F(EventsTest, KnownIssueMemberThatJoinedAfterTheBackupHasAnEnd) {
  start_cluster();
  const CallId call_id = join("alice").core->get_roster().call_id;
  const Backup backup = take_backup();
  join("bob");
  run_for(5s);
  ASSERT_THAT(describe_events(call_id), ElementsAre("alice joined", "bob joined"));
  restore_backup(backup, /*keeps_members=*/false);
  run_for(30s);
  ASSERT_THAT(list_ends(), ::testing::Contains("alice lost"));
  testing::expect_known_issue(
      [&] { EXPECT_THAT(list_ends(), ::testing::Contains(::testing::StartsWith("bob"))); });
}

TEST_F(EventsTest, KnownIssueCrashedMemberIsNotBilledForItsSilence) {
  start_cluster();
  join("alice");
  TestClient& bob = join("bob");
  run_for(10s);
  bob.port->is_stopped = true;
  run_for(3min);
  ASSERT_THAT(list_ends(), ElementsAre("bob left"));
  const CallEvent& event = events.rbegin()->second;
  // The interval between two polls is unknown time.
  testing::expect_known_issue([&] {
    EXPECT_LT(event.earliest_end_ms.value_or(event.time_ms) - event.start_ms.value_or(0), 30'000);
  });
}

}  // namespace
}  // namespace listcast::directory
