#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace listcast::gateway {
namespace {

using testing::MemoryBrowser;

class GatewayCoreTest : public GatewayFixture {
 protected:
  GatewayStatus get_status(size_t index) { return gateways_[index].get_core().get_status(); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, GatewayCoreTest, ::testing::Values(1));

TEST_P(GatewayCoreTest, BrowsersExchangeMediaOnOneGatewayAndAcrossTwo) {
  const std::vector browsers{&add_browser(0), &add_browser(0), &add_browser(1)};
  run_for(4s);
  expect_complete_media(browsers);
  EXPECT_EQ(get_status(0).member_count + get_status(1).member_count, 3);
  EXPECT_EQ(get_status(0).standby_count + get_status(1).standby_count, 3);
}

TEST_P(GatewayCoreTest, BrowsersResumeAtTheirStandbyAfterAFailure) {
  const std::vector browsers{&add_browser(0), &add_browser(0), &add_browser(1)};
  run_for(4s);
  const size_t moved_count = get_status(0).member_count;
  ASSERT_GT(moved_count, 0);
  gateways_[0].kill();
  run_for(2s);
  expect_complete_media(browsers);
  EXPECT_EQ(get_status(1).member_count, 3);
  EXPECT_EQ(get_status(1).resumption_count, moved_count);
}

TEST_P(GatewayCoreTest, DrainMovesAllBrowsersAndEndsAllSessions) {
  const std::vector browsers{&add_browser(0), &add_browser(1)};
  run_for(4s);
  gateways_[0].get_core().start_drain(now());
  run_for(2s);
  expect_complete_media(browsers);
  EXPECT_EQ(gateways_[0].get_core().count_sessions(), 0);
  EXPECT_EQ(get_status(1).member_count, 2);
}

TEST_P(GatewayCoreTest, LeavesReleaseEverySessionCallAndPort) {
  run_for(1s);
  const size_t idle_port_count = gateways_[0].count_cluster_ports();
  add_browser(0, "first");
  add_browser(0, "first");
  add_browser(0, "second");
  run_for(3s);
  EXPECT_EQ(gateways_[0].get_core().count_calls(), 2);
  for (MemoryBrowser& browser : browsers_) browser.session.leave_call(now());
  run_for(6s);
  for (const MemoryBrowser& browser : browsers_) EXPECT_EQ(browser.end_code, "left");
  for (testing::MemoryGateway& gateway : gateways_) {
    EXPECT_EQ(gateway.get_core().count_sessions(), 0);
    EXPECT_EQ(gateway.get_core().count_calls(), 0);
    EXPECT_EQ(gateway.count_cluster_ports(), idle_port_count);
  }
}

TEST_P(GatewayCoreTest, KnownIssueEndReachesACallWhoseGatewayAndRelaysLackTheDirectory) {
  delivers_member_notices_ = true;
  const std::vector browsers{&add_browser(0, "ended"), &add_browser(0, "ended")};
  run_for(4s);
  ASSERT_EQ(get_status(1).standby_count, 2);
  // Only the standbys' gateway reaches the directory.
  network_.filter = [this, filter = network_.filter](const auto& datagram) {
    const uint32_t directory_host = directory_port_->address.get_ipv4();
    const std::array hosts{datagram.source.get_ipv4(), datagram.destination.get_ipv4()};
    return (std::ranges::count(hosts, directory_host) == 0 ||
            std::ranges::count(hosts, kFirstGatewayHost + 1) > 0) &&
           filter(datagram);
  };
  bool is_saved = false;
  replica_->submit_admin_request(now(), {directory::AdminRequest::Action::kEnd, "ended"},
                                 [&](const directory::AdminResult& result) {
                                   is_saved =
                                       result.status == directory::AdminResult::Status::kSaved;
                                 });
  run_for(5s);
  ASSERT_TRUE(is_saved);
  testing::expect_known_issue([&] { EXPECT_NE(browsers[0]->end_code, ""); });
}

// Joins without a message, and leaves when its WebSocket closes.
class ImplicitSignaling final : public SignalingSession {
 public:
  ImplicitSignaling(std::shared_ptr<http::WebSocket> websocket, const std::string& token)
      : SignalingSession(std::move(websocket)) {
    add_request(JoinRequest{token, 10s});
  }

  void handle_message(TimePoint, std::string_view, bool, std::string&) override {}
  void handle_event(TimePoint /*now*/, const Event& event) override {
    if (std::holds_alternative<JoinedEvent>(event)) add_request(StateRequest{.version = 7});
    if (const auto* applied = std::get_if<StateAppliedEvent>(&event))
      get_websocket().send_binary(std::to_string(applied->version));
  }
  void handle_close(TimePoint /*now*/) override { add_request(LeaveRequest{}); }
};

TEST_P(GatewayCoreTest, AnotherProtocolAddsRequestsOfItsOwn) {
  const MemoryBrowser& browser = add_browser(0);
  const auto websocket = std::make_shared<testing::MemoryWebSocket>();
  gateways_[0].open_session(websocket,
                            std::make_unique<ImplicitSignaling>(websocket, create_token("other")));
  run_for(2s);
  EXPECT_THAT(websocket->to_browser, ::testing::ElementsAre("7"));
  EXPECT_EQ(browser.session.get_room().members.size(), 1);
  websocket->close();
  run_for(1s);
  EXPECT_THAT(browser.session.get_room().members, ::testing::IsEmpty());
}

}  // namespace
}  // namespace listcast::gateway
