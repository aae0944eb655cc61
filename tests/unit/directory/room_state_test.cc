// Profiles, hidden members, the backend's mutes and grants, and created calls.
#include "listcast/types.h"
#include "membership/messages.pb.h"
#include "membership/signed_roster.h"
#include "tests/unit/directory/room_state_fixture.h"

namespace listcast::directory {
namespace {

using RoomStateTest = RoomStateFixture;

TEST_F(RoomStateTest, CallHasTwelveVisibleAndFourHiddenMembers) {
  start_cluster();
  for (size_t index = 0; index <= kMaxHiddenMemberCount; ++index) {
    EXPECT_EQ(try_join(make_profile_token("bot" + std::to_string(index), kHidden)),
              index < kMaxHiddenMemberCount ? RefusalReason::kNone : RefusalReason::kCallFull);
  }
  for (size_t index = 0; index < kMaxVisibleMemberCount; ++index) join(std::to_string(index));
  EXPECT_EQ(try_join(make_token("late")), RefusalReason::kCallFull);
  // A rejoin or an update takes a slot of its new kind.
  EXPECT_EQ(try_join(make_token("bot0")), RefusalReason::kCallFull);
  EXPECT_EQ(update_member("0", {{.is_hidden = true}}).reason, RefusalReason::kCallFull);
  EXPECT_EQ(try_join(make_profile_token("bot1", kHidden)), RefusalReason::kNone);
  run_for(1s);
  EXPECT_EQ(clients[0].list_identities().size(), kMaxCallSize);

  // A proof lacks the hidden members of a full call, which must not take that for their removal.
  update_member("0", {.profile = {"Zero"}});
  isolate_host(clients[0].port);
  update_member("0", {.profile = {"Nought"}});
  run_for(1s);
  clients[0].core->accept_removal_proof(network.now,
                                        as_bytes(clients[6].core->get_removal_proof()));
  EXPECT_TRUE(clients[0].core->is_member());
  run_admin_request(0, {Action::kKick, "call", "bot0"});
  run_for(1s);
  clients[0].core->accept_removal_proof(network.now,
                                        as_bytes(clients[6].core->get_removal_proof()));
  EXPECT_FALSE(clients[0].core->is_member());
}

TEST_F(RoomStateTest, LargestRosterFitsItsLimitAndCanStillBeModeratedAndRecovered) {
  network.delay = 1ms;
  start_cluster();
  for (int index = 0; index < 115; ++index) {
    join(std::to_string(index));
    // These leave space for the moderation of a full call.
    if (index < 64) update_member(std::to_string(index), {{.can_publish = false}, {}, kAllSources});
    run_admin_request(0, {Action::kKick, "call", std::to_string(index)});
  }
  std::vector<std::string> identities;
  for (size_t index = 0; index < kMaxCallSize; ++index) {
    identities.emplace_back(auth::kMaxNameSize, 'a' + index);
    ASSERT_EQ(try_join(make_profile_token(identities.back(),
                                          index < kMaxHiddenMemberCount ? kHidden : Grants{})),
              RefusalReason::kNone);
  }
  ProfileUpdate removals;
  for (int index = 0; index < 40; ++index) removals.attributes[std::to_string(index)] = "";
  // Halving the size fills the roster to its last byte.
  size_t refusal_count = 0;
  for (size_t size = 2048; size > 0; size /= 2) {
    for (const std::string& identity : identities) {
      const std::string metadata = read_member(identity).profile.metadata + std::string(size, 'm');
      refusal_count += update_member(identity, {.profile = {.metadata = metadata}}).reason ==
                       RefusalReason::kTooLarge;
    }
  }
  EXPECT_GT(refusal_count, 0);
  EXPECT_EQ(update_call(Action::kUpdateCall, {"metadata"}).reason, RefusalReason::kTooLarge);
  for (const std::string& identity : identities) {
    const MemberUpdate update{{true, true, 1, true, true}, removals, kAllSources};
    EXPECT_EQ(update_member(identity, update).status, Status::kSaved);
  }
  // The rest is for further departures and events.
  EXPECT_LT(nodes[0].disk.entries.at("call/call").size(), link::kMaxRecordSize - 7000);
  run_for(3s);
  const size_t roster_size = clients.back().core->get_signed_roster().size();
  EXPECT_GT(roster_size, membership::kMaxSignedRosterSize - 1500);
  EXPECT_LE(roster_size, membership::kMaxSignedRosterSize);
  const Roster roster = show_call().roster;
  EXPECT_EQ(clients.back().core->get_roster(), roster);
  erase_disk(0);
  start_node(0);
  ASSERT_TRUE(wait_until([&] { return is_available(0); }, 10s));
  EXPECT_EQ(show_call().roster, roster);
}

TEST_F(RoomStateTest, MemberUpdatesItsProfileInOrderAndOnlyWithTheGrant) {
  start_cluster();
  try_join(make_profile_token("alice", {.can_update_profile = true}, {"Alice", "m", {{"a", "1"}}}));
  TestClient& alice = clients.back();
  TestClient& bob = join("bob");
  should_drop = [&](const auto&) { return random() % 4 == 0; };
  alice.core->update_profile(network.now, {.attributes = {{"b", "2"}, {"c", "3"}}});
  const RequestId large_id =
      alice.core->update_profile(network.now, {.metadata = std::string(kMaxProfileBytes, 'm')});
  const RequestId last_id =
      alice.core->update_profile(network.now, {"Ally", {}, {{"a", ""}, {"b", "4"}}});
  EXPECT_EQ(wait_for_result(alice, last_id, true).outcome, Outcome::kSaved);
  EXPECT_EQ(alice.find_result(large_id).value().reason, RefusalReason::kTooLarge);
  EXPECT_EQ(wait_for_result(bob, bob.core->update_profile(network.now, {"Robert"}), true).reason,
            RefusalReason::kPermissionDenied);
  should_drop = nullptr;
  run_for(2s);
  EXPECT_EQ(bob.core->get_roster().members[0].profile,
            (Profile{"Ally", "m", {{"b", "4"}, {"c", "3"}}}));
  EXPECT_EQ(bob.core->get_roster().members[1].profile, Profile{});
}

TEST_F(RoomStateTest, CreatedCallKeepsItsSettingsWhileEmptyUntilItsTimeouts) {
  purge_interval = 20s;
  start_cluster();
  EXPECT_EQ(update_call(Action::kUpdateCall, {"agenda"}).status, Status::kNotFound);
  const Roster created = update_call(Action::kCreate, {"agenda", 1, 200, 10}).roster;
  run_for(190s);
  TestClient& alice = join("alice");
  EXPECT_EQ(alice.core->get_roster().call_id, created.call_id);
  EXPECT_EQ(alice.core->get_roster().settings.metadata, "agenda");
  EXPECT_EQ(try_join(make_token("bob")), RefusalReason::kCallFull);
  run_for(20s);
  leave(alice);
  run_for(8s);
  EXPECT_EQ(nodes[1].replica->list_live_calls("", 10).size(), 1);
  kill_node(0);
  run_for(6s);
  // No request has ended it.
  EXPECT_THAT(nodes[1].replica->list_live_calls("", 10), IsEmpty());
  EXPECT_EQ(join("bob").core->get_roster().settings, membership::CallSettings{});
}

TEST_F(RoomStateTest, ClockStepDoesNotShortenTheTimeoutsOfACreatedCall) {
  start_cluster();
  const auto step_clocks = [&](Duration offset) {
    for (TestNode& node : nodes) node.replica->set_wall_time(network.now, get_wall_time() + offset);
  };
  for (const bool had_member : {false, true}) {
    update_call(Action::kCreate, {"agenda", 1, 200, 200});
    if (had_member) leave(join("alice"));
    step_clocks(1h);
    run_for(100s);
    EXPECT_EQ(update_call(Action::kUpdateCall, {"minutes"}).status, Status::kSaved);
    run_for(95s);
    EXPECT_EQ(show_call().roster.settings.metadata, "minutes");
    run_for(10s);
    EXPECT_THAT(nodes[1].replica->list_live_calls("", 10), IsEmpty());
    step_clocks(0s);
    run_for(5s);
  }
}

TEST_F(RoomStateTest, EndRemovesACreatedCallWithOrWithoutMembers) {
  start_cluster();
  for (const bool has_member : {false, true}) {
    update_call(Action::kCreate, {"agenda"});
    if (has_member) join("alice");
    EXPECT_EQ(run_admin_request(0, {Action::kEnd, "call"}).status, Status::kSaved);
    EXPECT_EQ(show_call().status, Status::kNotFound);
  }
}

TEST_F(RoomStateTest, RoomStateSurvivesPowerLossAndARestoreThatKeepsMembers) {
  start_cluster();
  run_admin_request(0, {Action::kCreate, "empty", "", {.call = {"later"}}});
  try_join(make_profile_token("bot", kHidden, {"Bot"}));
  join("alice");
  update_member("alice", {{.publish_sources = kMicrophone}, {"Alice"}, kMicrophone});
  const Roster saved = update_call(Action::kUpdateCall, {"agenda"}).roster;
  const auto check_state = [&] {
    const Roster roster = show_call().roster;
    EXPECT_EQ(roster.members, saved.members);
    EXPECT_EQ(roster.settings, saved.settings);
    EXPECT_EQ(run_admin_request(0, {Action::kShow, "empty"}).roster.settings.metadata, "later");
  };
  for (size_t index = 0; index < nodes.size(); ++index) cut_power(index);
  for (size_t index = 0; index < nodes.size(); ++index) start_node(index);
  ASSERT_TRUE(wait_until([&] { return is_available(0); }, 10s));
  check_state();
  const Backup backup = take_backup();
  restore_backup(backup, /*keeps_members=*/true);
  check_state();
  restore_backup(backup, /*keeps_members=*/false);
  EXPECT_EQ(run_admin_request(0, {Action::kShow, "empty"}).status, Status::kNotFound);
}

TEST_F(RoomStateTest, BackendMessagesReachOnlyTheirRecipientOnceDespiteLoss) {
  start_cluster();
  TestClient& alice = join("alice");
  TestClient& bob = join("bob");
  run_for(2s);
  should_drop = [&](const MemoryNetwork::Datagram&) { return random.draw_below(100) < 5; };
  const std::set<MemberId> recipients = {MemberId{2}};
  std::vector<std::string> payloads;
  for (uint64_t id = 0; id < 20; ++id) {
    membership::proto::BackendMessage message;
    message.set_id(id);
    message.set_payload(payloads.emplace_back(id % 4 == 0 ? kMaxDataBytes : 1, 'a' + id));
    const auto is_confirmed = [&] {
      return std::ranges::count_if(nodes, [&](TestNode& node) {
               return node.replica->push_message(network.now, "call",
                                                 bob.core->get_roster().call_id, message,
                                                 recipients) == recipients;
             }) > 0;
    };
    ASSERT_TRUE(wait_until(is_confirmed, 2s)) << id;
  }
  run_for(2s);
  EXPECT_EQ(bob.payloads, payloads);
  EXPECT_THAT(alice.payloads, IsEmpty());
}

TEST_F(RoomStateTest, ReplicaAsksAMemberForItsTracksWithoutAWrite) {
  start_cluster();
  TestClient& alice = join("alice");
  const Roster roster = alice.core->get_roster();
  const std::vector<membership::TrackSummary> tracks = {{"microphone", false, true}};
  alice.core->set_track_source([&] { return std::vector(tracks); });
  Replica& replica = *nodes[get_node(0)].replica;
  EXPECT_THAT(replica.poll_tracks(network.now, "call", roster.call_id), IsEmpty());
  run_for(200ms);
  const MemberTracks answer = replica.poll_tracks(network.now, "call", roster.call_id)[MemberId{1}];
  EXPECT_EQ(answer.tracks, tracks);
  EXPECT_LT(answer.age, 200ms);
  EXPECT_EQ(show_call().roster.version, roster.version);
}

}  // namespace
}  // namespace listcast::directory
