// Messages between a page and its gateway that TCP delivers late.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "tests/support/known_issue.h"
#include "tests/support/webrtc_offer.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace listcast::gateway {
namespace {

using nlohmann::json;
using WebSocket = std::shared_ptr<testing::MemoryWebSocket>;

class StalledWebSocketTest : public GatewayFixture {
 protected:
  StalledWebSocketTest() {
    send_message(websocket_, {{"type", "join"}, {"token", create_token("ann")}});
  }

  void send_message(const WebSocket& websocket, const json& message) {
    websocket->to_gateway.push_back(message.dump());
    run_for(1s);
  }

  // Returns null if there is none.
  static json find_last_message(const WebSocket& websocket, const std::string& type) {
    json result;
    for (const std::string& text : websocket->to_browser) {
      if (json message = json::parse(text); message["type"] == type) result = std::move(message);
    }
    return result;
  }

  const WebSocket websocket_ = gateways_[0].open_websocket();
};

INSTANTIATE_TEST_SUITE_P(Seeds, StalledWebSocketTest, ::testing::Values(1));

TEST_P(StalledWebSocketTest, AbandonedResumptionDoesNotSupersedeALaterOne) {
  const json record = find_last_message(websocket_, "resumption").at("record");
  const WebSocket abandoned = gateways_[1].open_websocket();
  const WebSocket current = gateways_[1].open_websocket();
  send_message(current, {{"type", "resume"}, {"record", record}, {"attempt", 2}});
  ASSERT_FALSE(find_last_message(current, "joined").is_null());
  send_message(abandoned, {{"type", "resume"}, {"record", record}, {"attempt", 1}});
  EXPECT_FALSE(current->is_closed);
  EXPECT_EQ(find_last_message(abandoned, "error")["code"], "superseded");
}

TEST_P(StalledWebSocketTest, KnownIssueKickIsReportedAfterTheDirectoryHasForgottenIt) {
  const json resumption = {{"type", "resume"},
                           {"record", find_last_message(websocket_, "resumption").at("record")}};
  const std::string call_name = find_last_message(websocket_, "joined").at("call");
  const auto kick_member = [&](const std::string& identity) {
    replica_->submit_admin_request(now(),
                                   {directory::AdminRequest::Action::kKick, call_name, identity},
                                   [](const directory::AdminResult& /*result*/) {});
    run_for(1s);
  };
  const auto replace_guest = [&](int index) {
    const std::string identity = "guest " + std::to_string(index);
    send_message(gateways_[0].open_websocket(),
                 {{"type", "join"}, {"token", create_token(identity)}});
    kick_member(identity);
  };
  const auto resume_member = [&] {
    const WebSocket websocket = gateways_[1].open_websocket();
    send_message(websocket, resumption);
    return find_last_message(websocket, "error").at("code");
  };
  kick_member("ann");
  for (int index = 0; index < 4; ++index) replace_guest(index);
  run_for(3min);
  ASSERT_EQ(resume_member(), "removed");
  run_for(membership::kPurgeInterval);
  replace_guest(4);
  const json code = resume_member();
  testing::expect_known_issue([&] { EXPECT_EQ(code, "removed"); });
}

// The page publishes a camera, which another member observes.
class UnseenMuteTest : public StalledWebSocketTest {
 protected:
  UnseenMuteTest() { receiver_.core.join(now()); }

  // Sends the state of a page that has read all reports on `websocket`.
  void apply_participants(const WebSocket& websocket, const json& muted_labels = json::array()) {
    send_message(websocket, {{"type", "state"},
                             {"version", ++state_version_},
                             {"roster_version",
                              find_last_message(websocket, "participants").at("roster_version")},
                             {"muted_labels", muted_labels}});
  }

  void publish_camera(const WebSocket& websocket) {
    apply_participants(websocket);
    send_message(websocket, {{"type", "offer"},
                             {"sdp", testing::kWebRtcOffer},
                             {"subscriptions", json::array()},
                             {"publications", {{{"mid", "0"}, {"label", "camera"}}}}});
    ASSERT_EQ(find_last_message(websocket, "error"), nullptr);
  }

  bool is_muted() const {
    return receiver_.track_events.at(receiver_.track_events.size() - 1).second.is_muted;
  }

  bool is_muted_after(const directory::MemberUpdate& update) {
    replica_->submit_admin_request(now(),
                                   {directory::AdminRequest::Action::kUpdateMember,
                                    receiver_.core.get_call_name(),
                                    "ann",
                                    {update}},
                                   [](const directory::AdminResult& result) {
                                     EXPECT_EQ(result.status,
                                               directory::AdminResult::Status::kSaved);
                                   });
    run_for(1s);
    return is_muted();
  }

  client::Participant& receiver_ = add_participant(0);
  int state_version_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, UnseenMuteTest, ::testing::Values(1));

TEST_P(UnseenMuteTest, LiftedMuteThatThePageHasNotSeenLeavesItsCameraOff) {
  publish_camera(websocket_);
  ASSERT_TRUE(is_muted_after({.muted_sources = to_mask(TrackSource::kCamera)}));
  EXPECT_TRUE(is_muted_after({.unmuted_sources = kAllSources}));
  ASSERT_FALSE(websocket_->is_closed);
  // The page may read only the last report.
  EXPECT_EQ(find_last_message(websocket_, "participants")["muted_sources"],
            json::array({"camera"}));
  apply_participants(websocket_, json::array({"camera"}));
  EXPECT_FALSE(find_last_message(websocket_, "participants").contains("muted_sources"));
  EXPECT_TRUE(is_muted());
  apply_participants(websocket_);
  EXPECT_FALSE(is_muted());
}

TEST_P(UnseenMuteTest, KnownIssueLiftedMuteThatThePageHasNotSeenOutlastsItsGateway) {
  publish_camera(websocket_);
  const json record = find_last_message(websocket_, "resumption").at("record");
  ASSERT_TRUE(is_muted_after({.muted_sources = to_mask(TrackSource::kCamera)}));
  ASSERT_TRUE(is_muted_after({.unmuted_sources = kAllSources}));
  gateways_[0].kill();
  const WebSocket next_websocket = gateways_[1].open_websocket();
  send_message(next_websocket, {{"type", "resume"}, {"record", record}});
  ASSERT_FALSE(find_last_message(next_websocket, "joined").is_null());
  // A page turns off the devices of these sources.
  const bool has_learned_mute =
      find_last_message(next_websocket, "participants").contains("muted_sources");
  publish_camera(next_websocket);
  testing::expect_known_issue([&] { EXPECT_TRUE(has_learned_mute || is_muted()); });
}

}  // namespace
}  // namespace listcast::gateway
