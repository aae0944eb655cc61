// The outcomes of a member's requests that meet the end of its membership, and its reason.
#include "tests/unit/directory/room_state_fixture.h"

namespace listcast::directory {
namespace {

class MemberOutcomeTest : public RoomStateFixture {
 protected:
  TestClient& join_member(const std::string& identity, const Grants& grants) {
    EXPECT_EQ(try_join(make_profile_token(identity, grants)), RefusalReason::kNone);
    return clients.back();
  }

  void kick_member(const std::string& identity) {
    EXPECT_EQ(run_admin_request(0, {Action::kKick, "call", identity}).status, Status::kSaved);
  }
};

TEST_F(MemberOutcomeTest, RefreshOfAForgottenMemberIsUnconfirmed) {
  purge_interval = 20s;
  start_cluster(3, 3, 1);
  for (const Duration lifetime : {Duration(1h), Duration(5s)}) {
    TestClient& ann = join("ann");
    isolate_host(ann.port);
    const RequestId id = ann.core->refresh_token(network.now, make_token("ann", "call", lifetime));
    run_admin_request(0, {Action::kEnd, "call"});
    run_for(4 * purge_interval);
    ASSERT_EQ(get_status(0).record_count, 0);
    heal_network();
    EXPECT_EQ(wait_for_result(ann, id, true).outcome, Outcome::kUnconfirmed);
  }
}

TEST_F(MemberOutcomeTest, CancellationThatLeavesTheEarlierMemberIsRefused) {
  start_cluster();
  join("ann");
  TestClient& rejoin = start_join(make_token("ann", "call", -1s));
  // The join is sent, and not answered yet.
  run_for(5 * network.delay / 2);
  EXPECT_EQ(wait_for_result(rejoin, rejoin.core->leave(network.now), true).reason,
            RefusalReason::kExpiredToken);
  EXPECT_EQ(rejoin.find_result(rejoin.join_id).value().outcome, Outcome::kRefused);
  EXPECT_THAT(read_identities(0), ElementsAre("ann"));
}

TEST_F(MemberOutcomeTest, RefreshChangesHiddenIfASlotIsFree) {
  start_cluster();
  for (size_t index = 0; index < kMaxHiddenMemberCount; ++index)
    join_member("bot" + std::to_string(index), kHidden);
  TestClient& ann = join("ann");
  const auto refresh_token = [&](TestClient& client, const std::string& token) {
    return wait_for_result(client, client.core->refresh_token(network.now, token), true).reason;
  };
  EXPECT_EQ(refresh_token(ann, make_profile_token("ann", kHidden)), RefusalReason::kCallFull);
  EXPECT_EQ(read_member("ann").grants, Grants{});
  EXPECT_EQ(refresh_token(clients[0], make_token("bot0")), RefusalReason::kNone);
  EXPECT_EQ(read_member("bot0").grants, Grants{});
  EXPECT_EQ(refresh_token(ann, make_profile_token("ann", kHidden)), RefusalReason::kNone);
  EXPECT_EQ(read_member("ann").grants, kHidden);
}

TEST_F(MemberOutcomeTest, ProfileUpdateWithALostAnswerHasItsTrueOutcomeAfterALeaveOrAKick) {
  start_cluster();
  join("host");
  for (const bool is_applied : {true, false}) {
    for (const bool is_kick : {true, false}) {
      TestClient& ann = join_member("ann", {.can_update_profile = true});
      should_drop = [&](const MemoryNetwork::Datagram& datagram) {
        return (is_applied ? datagram.destination : datagram.source) == ann.port->address;
      };
      const RequestId id = ann.core->update_profile(network.now, {"Ann"});
      const RequestId held_id = ann.core->update_profile(network.now, {"Anne"});
      run_for(100ms);
      ASSERT_EQ(read_member("ann").profile.name, is_applied ? "Ann" : "");
      if (is_kick) kick_member("ann");
      should_drop = nullptr;
      if (!is_kick) ann.core->leave(network.now);
      EXPECT_EQ(wait_for_result(ann, id, true).outcome,
                is_applied ? Outcome::kSaved : Outcome::kRefused);
      EXPECT_EQ(wait_for_result(ann, held_id, true).outcome, Outcome::kRefused);
    }
  }
}

TEST_F(MemberOutcomeTest, RequestsOfAMemberThatOnlyAPeerTellsOfItsRemovalAreUnconfirmed) {
  start_cluster();
  TestClient& host = join("host");
  TestClient& ann = join_member("ann", {.can_update_profile = true});
  isolate_host(ann.port);
  join("ann");
  const RequestId filter_id = ann.core->set_source_filter(network.now, {.identities = {"host"}});
  const RequestId profile_id = ann.core->update_profile(network.now, {"Ann"});
  run_for(100ms);
  ann.core->accept_removal_proof(network.now, as_bytes(host.core->get_removal_proof()));
  EXPECT_EQ(wait_for_result(ann, filter_id, true).outcome, Outcome::kUnconfirmed);
  EXPECT_EQ(wait_for_result(ann, profile_id, true).outcome, Outcome::kUnconfirmed);
}

TEST_F(MemberOutcomeTest, LaterRosterStillProvesTheReasonOfARemoval) {
  start_cluster();
  TestClient& host = join("host");
  TestClient& ann = join("ann");
  TestClient& bob = join("bob");
  isolate_host(ann.port);
  isolate_host(bob.port);
  leave(join("ann"));
  kick_member("bob");
  update_call(Action::kUpdateCall, {"next topic"});
  run_for(100ms);
  ann.core->accept_removal_proof(network.now, as_bytes(host.core->get_removal_proof()));
  bob.core->accept_signed_roster(network.now, host.core->get_signed_roster());
  run_for(0s);
  EXPECT_EQ(ann.removal, RemovalReason::kReplaced);
  EXPECT_EQ(bob.removal, RemovalReason::kKicked);
}

}  // namespace
}  // namespace listcast::directory
