// What the backend has set for an identity outlasts its tokens and its memberships.
#include "tests/support/livekit_token.h"
#include "tests/unit/directory/room_state_fixture.h"

namespace listcast::directory {
namespace {

class ModerationTest : public RoomStateFixture {
 protected:
  void SetUp() override {
    network.delay = 1ms;
    start_cluster();
  }

  Member rejoin_member(const std::string& token) {
    EXPECT_EQ(try_join(token), RefusalReason::kNone);
    return read_member("ann");
  }

  // Returns a token for "ann" whose `nbf` is `backdating` before the current second, or absent.
  std::string make_livekit_token(bool can_publish, std::optional<Duration> backdating,
                                 Duration lifetime = 1h) const {
    auth::TokenClaims claims{"call", "ann", {can_publish}, get_wall_time() + lifetime};
    if (backdating) claims.issue_time = get_wall_time() - *backdating;
    return testing::create_livekit_token(keys.token.front(), claims);
  }
};

TEST_F(ModerationTest, ExpiredTokenAdmitsOnlyItsOwnMemberSoonAfterALeave) {
  const std::string other_token = make_token("ann", "call", 3s);
  const std::string token = make_profile_token("ann", {}, {"Ann"}, 3s);
  const auto try_rejoin = [&](const std::string& text, uint64_t secret_id) {
    TestClient& client = add_client();
    const RequestId id = client.core->join(network.now, {.token = text,
                                                         .public_key = random.generate_key(),
                                                         .predecessor = {{secret_id, {"Host"}}}});
    return wait_for_result(client, id, true).reason;
  };
  const auto get_secret_id = [&] { return clients.back().core->get_credentials().secret_id; };
  rejoin_member(token);
  const uint64_t first_id = get_secret_id();
  run_for(5s);
  leave(clients.back());
  EXPECT_EQ(try_join(token), RefusalReason::kExpiredToken);
  EXPECT_EQ(try_rejoin(token, first_id + 2), RefusalReason::kExpiredToken);
  EXPECT_EQ(try_rejoin(other_token, first_id), RefusalReason::kExpiredToken);
  ASSERT_EQ(try_rejoin(token, first_id), RefusalReason::kNone);
  // The token does not allow updating the profile.
  EXPECT_EQ(read_member("ann").profile.name, "Ann");
  const uint64_t second_id = get_secret_id();
  TestClient& second = clients.back();
  run_for(2min);
  leave(second);
  EXPECT_EQ(try_rejoin(token, first_id), RefusalReason::kExpiredToken);
  ASSERT_EQ(try_rejoin(token, second_id), RefusalReason::kNone);
  const uint64_t third_id = get_secret_id();
  run_admin_request(0, {Action::kKick, "call", "ann"});
  EXPECT_EQ(try_rejoin(token, second_id), RefusalReason::kInvalidToken);
  EXPECT_EQ(try_rejoin(token, third_id), RefusalReason::kExpiredToken);
}

class ExpiredTokenRejoinTest : public ModerationTest {
 protected:
  void join_with_short_token() {
    token_ = make_token("ann", "call", 3s);
    rejoin_member(token_);
    ann_ = &clients.back();
    secret_id_ = ann_->core->get_credentials().secret_id;
    run_for(5s);
  }

  RefusalReason try_rejoin() {
    TestClient& client = add_client();
    const RequestId id = client.core->join(
        network.now,
        {.token = token_, .public_key = random.generate_key(), .predecessor = {{secret_id_, {}}}});
    return wait_for_result(client, id, true).reason;
  }

  std::string token_;
  TestClient* ann_ = nullptr;
  uint64_t secret_id_ = 0;
};

TEST_F(ExpiredTokenRejoinTest, RejoinIsRefusedIfTheMembersDecisionsHaveEndedWithTheCall) {
  for (const bool is_muted : {false, true}) {
    TestClient& host = join("host");
    join_with_short_token();
    if (is_muted) {
      ASSERT_EQ(update_member("ann", {{.can_subscribe = false}, {}, kMicrophone}).status,
                Status::kSaved);
    }
    leave(*ann_);
    leave(host);
    join("host");
    EXPECT_EQ(try_rejoin(), is_muted ? RefusalReason::kExpiredToken : RefusalReason::kNone);
  }
}

TEST_F(ExpiredTokenRejoinTest, RejoinIsRefusedAfterTheBackendHasEndedTheCall) {
  for (const bool has_other_member : {true, false}) {
    if (has_other_member) join("host");
    join_with_short_token();
    leave(*ann_);
    run_admin_request(0, {Action::kEnd, "call"});
    EXPECT_EQ(try_rejoin(), RefusalReason::kExpiredToken) << has_other_member;
  }
}

TEST_F(ModerationTest, MuteOutlastsEveryTokenAndGrantsOnlyEarlierOnes) {
  join("host");
  const std::string earlier_token = make_token("ann");
  rejoin_member(earlier_token);
  ASSERT_EQ(update_member("ann", {{.can_subscribe = false}, {}, kMicrophone}).status,
            Status::kSaved);
  const auto expect_state = [](const Member& ann, SourceMask muted_sources, bool can_subscribe) {
    EXPECT_EQ(ann.muted_sources, muted_sources);
    EXPECT_EQ(ann.grants.can_subscribe, can_subscribe);
  };
  TestClient& ann = clients.back();
  EXPECT_EQ(wait_for_result(ann, ann.core->refresh_token(network.now, earlier_token)).outcome,
            Outcome::kSaved);
  run_for(5s);
  expect_state(read_member("ann"), kMicrophone, false);
  leave(ann);
  expect_state(rejoin_member(earlier_token), kMicrophone, false);
  expect_state(rejoin_member(make_token("ann")), kMicrophone, true);
  expect_state(rejoin_member(earlier_token), kMicrophone, false);
  run_admin_request(0, {Action::kEnd, "call"});
  expect_state(rejoin_member(earlier_token), 0, true);
}

TEST_F(ModerationTest, MemberThatIsAloneCannotLiftItsMuteByEndingTheCall) {
  join("ann");
  update_member("ann", {.muted_sources = kMicrophone});
  leave(clients.back());
  run_for(9min);
  EXPECT_EQ(rejoin_member(make_token("ann")).muted_sources, kMicrophone);
  leave(clients.back());
  run_for(10min);
  EXPECT_EQ(rejoin_member(make_token("ann")).muted_sources, 0);
}

TEST_F(ModerationTest, MuteEndsWithACallThatAnotherMemberOrTheBackendEnds) {
  for (const bool has_host : {true, false}) {
    TestClient* host = has_host ? &join("host") : nullptr;
    TestClient& ann = join("ann");
    update_member("ann", {.muted_sources = kMicrophone});
    leave(ann);
    if (has_host) {
      leave(*host);
    } else {
      EXPECT_EQ(run_admin_request(0, {Action::kEnd, "call"}).status, Status::kNotFound);
    }
    EXPECT_EQ(rejoin_member(make_token("ann")).muted_sources, 0);
  }
}

TEST_F(ModerationTest, FullCallRefusesAMuteAndForgetsNone) {
  join("host");
  TestClient& ann = join("ann");
  update_member("ann", {.muted_sources = kMicrophone});
  leave(ann);
  AdminResult result;
  int count = 0;
  for (; count < 300 && result.status == Status::kSaved; ++count) {
    TestClient& client = join(std::to_string(count));
    result = update_member(std::to_string(count), {.muted_sources = kMicrophone});
    if (result.status != Status::kSaved) continue;
    leave(client);
    client.port->is_stopped = true;
    run_for(200ms);
  }
  EXPECT_GT(count, 150);
  EXPECT_EQ(result.reason, RefusalReason::kTooLarge);
  EXPECT_EQ(rejoin_member(make_token("ann")).muted_sources, kMicrophone);
  // Lifting the mute of an absent identity makes space.
  EXPECT_EQ(update_member("0", {.unmuted_sources = kAllSources}).status, Status::kSaved);
  EXPECT_EQ(update_member(std::to_string(count - 1), {.muted_sources = kMicrophone}).status,
            Status::kSaved);
  join("0");
  EXPECT_EQ(read_member("0").muted_sources, 0);
}

TEST_F(ModerationTest, EachGrantAppliesOnlyToTheTokensBeforeItsOwnUpdate) {
  join("host");
  const Grants viewer{.can_publish = false, .can_share_address = false};
  const std::string first_viewer_token = make_profile_token("ann", viewer);
  rejoin_member(make_token("ann"));
  update_member("ann", {{.can_update_profile = true}});
  Grants expected = viewer;
  expected.can_update_profile = true;
  EXPECT_EQ(rejoin_member(first_viewer_token).grants, expected);

  update_member("ann", {{.can_publish = true}});
  const std::string second_viewer_token = make_profile_token("ann", viewer);
  run_for(1s);
  update_member("ann", {{.can_subscribe = false}});
  EXPECT_EQ(rejoin_member(second_viewer_token).grants, (Grants{false, false, false}));
  expected.can_publish = true;
  expected.can_subscribe = false;
  EXPECT_EQ(rejoin_member(first_viewer_token).grants, expected);
}

// Kotlin's SDK writes no `nbf`, Ruby's one that is 5 s early, and the others the current second.
TEST_F(ModerationTest, TokenOfUnknownOrderGetsTheMoreRestrictiveGrants) {
  for (const std::optional<Duration> backdating : {std::optional<Duration>(), {5s}, {0s}}) {
    for (const bool is_promotion : {true, false}) {
      join("host");
      run_for(1s - get_wall_time().time_since_epoch() % 1s);
      const std::string used_token = make_livekit_token(!is_promotion, backdating);
      rejoin_member(used_token);
      update_member("ann", {{.can_publish = is_promotion}});
      EXPECT_FALSE(rejoin_member(make_livekit_token(false, backdating, 2h)).grants.can_publish);
      EXPECT_EQ(rejoin_member(make_livekit_token(true, backdating, 2h)).grants.can_publish,
                is_promotion);
      EXPECT_EQ(rejoin_member(used_token).grants.can_publish, is_promotion);
      run_admin_request(0, {Action::kEnd, "call"});
    }
  }
}

TEST_F(ModerationTest, RejoinWithAnEarlierTokenKeepsTheProfileFieldsThatTheBackendHasSet) {
  const std::string token =
      make_profile_token("ann", {}, {"Ann", "first", {{"role", "host"}, {"seat", "1"}}});
  const std::string other_token =
      make_profile_token("ann", {}, {"Ann", "other", {{"seat", "2"}, {"team", "red"}}});
  rejoin_member(token);
  update_member("ann", {.profile = {"Guest", {}, {{"role", "viewer"}}}});
  update_member("ann", {.profile = {.attributes = {{"seat", ""}}}});
  const Profile expected{"Guest", "first", {{"role", "viewer"}}};
  EXPECT_EQ(rejoin_member(token).profile, expected);
  leave(clients.back());
  EXPECT_EQ(rejoin_member(token).profile, expected);
  EXPECT_EQ(rejoin_member(other_token).profile,
            (Profile{"Guest", "other", {{"role", "viewer"}, {"team", "red"}}}));
  EXPECT_EQ(rejoin_member(make_profile_token("ann", {}, {"Anne"})).profile, Profile{"Anne"});
}

TEST_F(ModerationTest, EachProfileFieldIsOrderedAgainstTokensByItself) {
  const std::string first_token = make_profile_token("ann", {}, {"Ann", "", {{"role", "host"}}});
  rejoin_member(first_token);
  update_member("ann", {.profile = {"Guest", {}, {{"role", "viewer"}}}});
  const Profile second_profile{"Anne", "token", {{"role", "guest"}}};
  const std::string second_token = make_profile_token("ann", {}, second_profile);
  update_member("ann", {.profile = {.metadata = "backend"}});
  EXPECT_EQ(rejoin_member(second_token).profile, (Profile{"Anne", "backend", {{"role", "guest"}}}));
  rejoin_member(make_profile_token("ann", {}, second_profile));
  EXPECT_EQ(rejoin_member(first_token).profile, second_profile);
}

TEST_F(ModerationTest, ProfilesOfAbsentIdentitiesBlockNoUpdate) {
  join("host");
  const Profile profile{.metadata = std::string(4000, 'm')};
  std::string token;
  for (int index = 0; index < 20; ++index) {
    const std::string identity = index < 19 ? std::to_string(index) : "ann";
    ASSERT_EQ(try_join(token = make_token(identity)), RefusalReason::kNone);
    ASSERT_EQ(update_member(identity, {.profile = {.metadata = profile.metadata}}).status,
              Status::kSaved);
    leave(clients.back());
  }
  EXPECT_EQ(rejoin_member(token).profile, profile);
}

}  // namespace
}  // namespace listcast::directory
