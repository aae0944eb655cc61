// The signaling of a session, against scripted gateways that never connect its media.
#include "lab/browser/session.h"

#include <gmock/gmock.h>

namespace listcast::browser {
namespace {

using nlohmann::json;
using ::testing::ElementsAre;

struct Connection {
  void add_message(const json& message) {
    events.push_back({WebSocketEvent::Kind::kMessage, message.dump()});
  }

  std::string url;
  std::deque<WebSocketEvent> events{{WebSocketEvent::Kind::kOpen}};
  std::vector<json> requests;
};

class FakeWebSocket final : public WebSocket {
 public:
  explicit FakeWebSocket(Connection& connection) : connection_(connection) {}

  void send_text(std::string text) override { connection_.requests.push_back(json::parse(text)); }
  std::optional<WebSocketEvent> take_event() override {
    if (connection_.events.empty()) return {};
    WebSocketEvent event = connection_.events.front();
    connection_.events.pop_front();
    return event;
  }

 private:
  Connection& connection_;
};

class UnusedPort final : public UdpPort {
  uint16_t get_number() const override { return 0; }
  void send_datagram_batch(const SocketAddress&, ByteView, size_t) override {}
};

// The gateways "a" and "b" share a site, and "c" has another.
json describe_gateways(const std::string& type, const std::string& sender) {
  json message{{"type", type},
               {"gateway", sender},
               {"member_id", 4},
               {"call_id", "1f"},
               {"roster_version", 9}};
  for (const std::string name : {"c", "b", "a"}) {
    message["gateways"].push_back(
        {{"name", name}, {"url", name}, {"site", name == "c" ? "far" : "near"}});
  }
  return message;
}

class SessionTest : public ::testing::Test, public Network, public SessionListener {
 protected:
  std::unique_ptr<WebSocket> open_websocket(const std::string& url) override {
    return std::make_unique<FakeWebSocket>(connections.emplace_back(Connection{url}));
  }
  std::unique_ptr<UdpPort> open_udp_port() override { return std::make_unique<UnusedPort>(); }
  void handle_packet(const ReceivedPacket& /*packet*/) override {}
  void handle_keyframe_request() override {}
  void handle_joined(const Membership& membership) override {
    call_ids.push_back(membership.call_id);
  }
  void handle_end(const std::string& code) override { end_code = code; }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;)
      session.handle_timeout(now += 10ms);
  }

  void accept_join(Connection& connection) {
    connection.add_message(describe_gateways("joined", connection.url));
    connection.add_message({{"type", "resumption"}, {"record", "first"}});
    advance_time(200ms);
  }

  void refuse_request(Connection& connection) {
    connection.add_message(describe_gateways("gateways", connection.url));
    connection.add_message(
        {{"type", "error"}, {"code", "gateway_full"}, {"fatal", true}, {"retry_after_ms", 2000}});
    advance_time(10ms);
  }

  std::string list_opened_urls() const {
    std::string urls;
    for (const Connection& connection : connections) urls += connection.url;
    return urls;
  }

  TimePoint now{1h};
  std::deque<Connection> connections;
  std::vector<uint64_t> call_ids;
  std::string end_code;
  SeededRandom random{1};
  Page page{*this, random};
  Session session{now, page, {{"a", "c"}, "token"}, *this};
};

TEST_F(SessionTest, CancelsAJoinAtASilentGatewayAndGivesItAFullTimeoutLast) {
  advance_time(900ms);
  EXPECT_EQ(list_opened_urls(), "a");
  advance_time(200ms);
  ASSERT_EQ(list_opened_urls(), "ac");
  EXPECT_EQ(connections[0].requests.back()["type"], "leave");
  EXPECT_EQ(connections[1].requests.front()["join_count"], 2);
  advance_time(4800ms);
  EXPECT_EQ(list_opened_urls(), "ac");
  advance_time(5200ms);
  EXPECT_EQ(list_opened_urls(), "aca");
  EXPECT_EQ(end_code, "outcome_unknown");
}

TEST_F(SessionTest, JoinsAtTheFirstGatewayWhoseSocketOpens) {
  connections[0].events.clear();
  advance_time(500ms);
  ASSERT_EQ(list_opened_urls(), "ac");
  EXPECT_TRUE(connections[0].requests.empty());
  EXPECT_EQ(connections[1].requests.front()["type"], "join");
}

TEST_F(SessionTest, FollowsARedirectWithinTheSite) {
  connections[0].add_message(describe_gateways("redirect", "a"));
  advance_time(50ms);
  ASSERT_EQ(list_opened_urls(), "ab");
  EXPECT_EQ(connections[1].requests.front()["accepts_redirect"], false);
}

TEST_F(SessionTest, TriesAnnouncedGatewaysAndThenWaitsForTheRetryTime) {
  for (int count = 0; count < 3; ++count) refuse_request(connections.back());
  advance_time(1800ms);
  EXPECT_EQ(list_opened_urls(), "acb");
  advance_time(300ms);
  ASSERT_EQ(list_opened_urls(), "acba");
  accept_join(connections.back());
  EXPECT_THAT(call_ids, ElementsAre(0x1f));
}

TEST_F(SessionTest, ResumesOnItsStandbyAsTheSameMembership) {
  accept_join(connections[0]);
  ASSERT_EQ(list_opened_urls(), "ab");
  EXPECT_EQ(connections[1].requests.front(),
            (json{{"type", "standby"}, {"record", "first"}, {"urgent", false}}));
  connections[0].events.push_back({WebSocketEvent::Kind::kClose});
  advance_time(10ms);
  EXPECT_THAT(connections[1].requests,
              testing::Contains(json{
                  {"type", "resume"}, {"record", "first"}, {"attempt", 1}, {"failover", true}}));
  accept_join(connections[1]);
  advance_time(1s);
  EXPECT_EQ(list_opened_urls(), "abc");
  EXPECT_EQ(call_ids.size(), 1);
}

TEST_F(SessionTest, LeavesThroughAnotherGatewayIfItsOwnIsSilent) {
  accept_join(connections[0]);
  session.leave_call(now);
  advance_time(3100ms);
  ASSERT_EQ(list_opened_urls(), "abb");
  EXPECT_THAT(connections[2].requests,
              ElementsAre(json{{"type", "leave"}, {"record", "first"}, {"attempt", 2}}));
  EXPECT_EQ(end_code, "");
  connections[2].add_message({{"type", "left"}});
  advance_time(10ms);
  EXPECT_EQ(end_code, "left");
}

}  // namespace
}  // namespace listcast::browser
