// A backend's request whose value another proposer has adopted takes effect once.
#include "tests/unit/directory/room_state_fixture.h"

namespace listcast::directory {
namespace {

class BackendRetryTest : public RoomStateFixture {
 protected:
  // Submits `request` at node 0, which hears no vote of its accept. Node 1 adopts the value and
  // saves 40 updates and `later_request`. Returns the result that node 0 then reports.
  AdminResult run_overtaken_request(const AdminRequest& request,
                                    const AdminRequest& later_request) {
    std::optional<AdminResult> result;
    nodes[0].replica->submit_admin_request(network.now, request,
                                           [&](const AdminResult& answer) { result = answer; });
    run_for(2 * network.delay + 1ms);
    should_drop = [&](const MemoryNetwork::Datagram& datagram) {
      return datagram.destination == nodes[0].peer_port->address;
    };
    run_for(2 * network.delay);
    run_admin_request(1, later_request);
    for (int index = 0; index < 40; ++index) {
      nodes[1].replica->submit_admin_request(
          network.now, {Action::kUpdateCall, "call", "", {.call = {.max_member_count = 9}}},
          [](const AdminResult&) {});
    }
    show_call(1);
    EXPECT_FALSE(result);
    should_drop = nullptr;
    EXPECT_TRUE(wait_until([&] { return result.has_value(); }, 5s));
    return result.value_or(AdminResult{Status::kUnknown});
  }

  void SetUp() override {
    network.delay = 5ms;
    start_cluster();
    join("host");
  }
};

TEST_F(BackendRetryTest, UnmuteDoesNotUndoALaterMute) {
  join("ann");
  update_member("ann", {.muted_sources = kMicrophone});
  const AdminResult result = run_overtaken_request(
      {Action::kUpdateMember, "call", "ann", {{.unmuted_sources = kMicrophone}}},
      {Action::kUpdateMember, "call", "ann", {{.muted_sources = kMicrophone}}});
  EXPECT_EQ(result.status, Status::kSaved);
  EXPECT_EQ(read_member("ann").muted_sources, kMicrophone);
}

TEST_F(BackendRetryTest, UpdateOfAMemberThatIsThenKickedIsSaved) {
  join("ann");
  EXPECT_EQ(run_overtaken_request({Action::kUpdateMember, "call", "ann", {{.profile = {"Ann"}}}},
                                  {Action::kKick, "call", "ann"})
                .status,
            Status::kSaved);
}

TEST_F(BackendRetryTest, KickOfANonMemberRevokesNoLaterToken) {
  const std::string token = auth::create_token(
      keys.token.front(), {"call", "ann", {}, get_wall_time() + 1h, get_wall_time() + 20ms});
  EXPECT_EQ(run_overtaken_request({Action::kKick, "call", "ann"}, {Action::kShow, "call"}).status,
            Status::kNotFound);
  EXPECT_EQ(try_join(token), RefusalReason::kNone);
}

TEST_F(BackendRetryTest, KickReportsAWholeSecondToken) {
  const WallTime issue_time = std::chrono::floor<std::chrono::seconds>(get_wall_time());
  try_join(
      auth::create_token(keys.token.front(), {"call", "ann", {}, issue_time + 1h, issue_time}));
  EXPECT_TRUE(run_overtaken_request({Action::kKick, "call", "ann"}, {Action::kShow, "call"})
                  .has_whole_second_token);
}

// Each request writes a value that no other one does. Once a commit has replaced such a value, no
// later commit may have it.
TEST_F(BackendRetryTest, NoWriteOfCompetingProposersIsRepeated) {
  network.delay = 50ms;
  run_for(10s);
  should_drop = [&](const auto&) { return random.draw_below(20) == 0; };
  std::map<membership::RosterVersion, Profile> profiles;
  for (int index = 0; index < 4000; ++index) {
    const ProfileUpdate update{.attributes = {{std::to_string(index % 50), std::to_string(index)}}};
    nodes[random.draw_below(nodes.size())].replica->submit_admin_request(
        network.now, {Action::kUpdateMember, "call", "host", {{.profile = update}}},
        [&](const AdminResult& result) {
          if (result.status == Status::kSaved)
            profiles[result.roster.version] = result.roster.members.front().profile;
        });
    run_for(5ms);
  }
  run_for(5s);
  EXPECT_GT(profiles.size(), 20);
  std::set<std::string> seen_values;
  Profile previous;
  for (const auto& [version, profile] : profiles) {
    for (const auto& [key, value] : profile.attributes) {
      ASSERT_TRUE(previous.attributes[key] == value || seen_values.insert(value).second)
          << "version " << version << " repeats write " << value;
    }
    previous = profile;
  }
}

}  // namespace
}  // namespace listcast::directory
