// What a monitor concludes from the answers of gateways.
#include <gmock/gmock.h>

#include "admin/admin_server.h"
#include "monitor/call_trace.h"
#include "monitor/relay_poller.h"
#include "monitor/wall_clock.h"
#include "tests/support/known_issue.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

// Serves the fields that the test sets. Each call has one browser.
class FakeGateway {
 public:
  FakeGateway(const std::string& name, const std::shared_ptr<SharedObservations>& shared) {
    for (const std::string key : {"verdicts", "events"}) {
      server_.add_route(admin::Method::kGet, "/v1/" + key, [=, this](const admin::HttpRequest&) {
        const std::lock_guard lock(mutex_);
        if (answer_.is_null()) throw admin::HttpError(503, "timeout");
        json answer = answer_;
        answer["time"] = read_unix_seconds();
        return admin::make_json_response(answer);
      });
    }
    server_.start();
    const cluster::NodeAddress address{SocketAddress::from_ipv4(0x7f000001, server_.get_port())};
    poller.emplace(name, /*is_gateway=*/true,
                   PollSettings{ClusterAccess{{}, "token"}.make_client(address)}, Duration{},
                   shared);
  }

  void answer_poll(const std::vector<std::string>& call_ids, double connection_age_s,
                   const json& verdicts = json::array(), bool is_draining = false) {
    json connections = json::array();
    for (const std::string& call_id : call_ids) {
      connections.push_back(
          {{"call_id", call_id}, {"member", 1}, {"age_s", connection_age_s}, {"active", true}});
    }
    set_answer({{"uptime_s", 600},
                {"draining", is_draining},
                {"exit_delay_s", is_draining && !call_ids.empty() ? 2 : 0},
                {"call_ids", call_ids},
                {"connections", connections},
                {"total_count", verdicts.size()},
                {"verdicts", verdicts},
                {"events", verdicts}});
    poller->poll_relay();
  }

  void fail_polls() {
    set_answer(nullptr);
    for (int poll = 0; poll < 2; ++poll) poller->poll_relay();
  }

  std::vector<std::string> take_outage_calls() {
    const json events = poller->take_events();
    std::vector<std::string> call_ids;
    for (const json& call : events.at(0).at("calls")) call_ids.push_back(call.at("call_id"));
    return call_ids;
  }

  std::optional<RelayPoller> poller;

 private:
  void set_answer(json answer) {
    const std::lock_guard lock(mutex_);
    answer_ = std::move(answer);
  }

  std::mutex mutex_;
  json answer_;
  admin::AdminServer server_{{.tokens = {"token"}}};
};

constexpr const char* kFirstCall = "0000000000000001";
constexpr const char* kSecondCall = "0000000000000002";
constexpr const char* kThirdCall = "0000000000000003";

class GatewayEventsTest : public ::testing::Test {
 protected:
  std::shared_ptr<SharedObservations> shared = std::make_shared<SharedObservations>();
  FakeGateway gateway{"gateway", shared};
  FakeGateway standby{"standby", shared};
};

TEST_F(GatewayEventsTest, FailureListsTheCallsThatFoundNoOtherGateway) {
  gateway.answer_poll({kFirstCall, kSecondCall}, 60);
  gateway.fail_polls();
  EXPECT_THAT(gateway.take_outage_calls(), IsEmpty());
  standby.answer_poll({kFirstCall}, 0);
  EXPECT_THAT(gateway.take_outage_calls(), UnorderedElementsAre(kFirstCall, kSecondCall));
  EXPECT_EQ(gateway.poller->list_verdicts().at(0).at("calls").size(), 2);
}

TEST_F(GatewayEventsTest, MoveOfAMinorityOfTheCallsProvesNoFailure) {
  gateway.answer_poll({kFirstCall, kSecondCall, kThirdCall}, 60);
  gateway.fail_polls();
  standby.answer_poll({kFirstCall}, 0);
  EXPECT_THAT(gateway.take_outage_calls(), UnorderedElementsAre(kFirstCall));
}

TEST_F(GatewayEventsTest, KillDuringADrainListsTheCallsThatHadNotMoved) {
  gateway.answer_poll({kFirstCall, kSecondCall}, 60, json::array(), /*is_draining=*/true);
  standby.answer_poll({kFirstCall}, 0);
  gateway.fail_polls();
  EXPECT_THAT(gateway.take_outage_calls(), ::testing::Contains(kSecondCall));
}

// The failed polls get no refused connection, and the only move precedes them by 5 s.
TEST_F(GatewayEventsTest, KnownIssueHostFailureDuringADrainListsTheCallsThatCannotMove) {
  gateway.answer_poll({kFirstCall, kSecondCall}, 60, json::array(), /*is_draining=*/true);
  standby.answer_poll({kFirstCall}, 5);
  gateway.fail_polls();
  const std::vector<std::string> call_ids = gateway.take_outage_calls();
  testing::expect_known_issue([&] { EXPECT_THAT(call_ids, ::testing::Contains(kSecondCall)); });
}

TEST_F(GatewayEventsTest, ShortStallExplainsOnlyTheStartOfALinksSilence) {
  const double stall_at = read_unix_seconds() - 14;
  const json stall = {{"kind", "slow"},
                      {"hop", {{"type", "gateway"}, {"gateway", "gateway"}}},
                      {"started_at", stall_at},
                      {"last_seen_at", stall_at + 14},
                      {"delay_ms", 150}};
  gateway.answer_poll({kFirstCall}, 60, json::array({stall}));
  const auto explain_silence = [&](double duration_s) {
    return gateway.poller->explain_link_event(
        {{"kind", "unreachable"},
         {"hop", {{"type", "gateway_link"}, {"from", "gateway"}, {"to", "relay"}}},
         {"started_at", stall_at + 1},
         {"last_seen_at", stall_at + 1 + duration_s}});
  };
  EXPECT_EQ(explain_silence(3), Cause::kRelay);
  EXPECT_EQ(explain_silence(13), Cause::kOther);
}

TEST(CallTraceTest, AsksTheGatewaysOfOtherSitesForACallThatHasMoved) {
  admin::AdminServer directory({.tokens = {"token"}});
  directory.add_route(admin::Method::kGet, "/v1/calls/call", [](const admin::HttpRequest&) {
    const json member = {{"id", 1}, {"identity", "ann"}, {"relays", {1}}};
    return admin::make_json_response(
        {{"name", "call"}, {"call_id", kFirstCall}, {"members", json::array({member})}});
  });
  directory.start();
  std::atomic<int> gateway_request_count = 0;
  admin::AdminServer relays({.tokens = {"token"}});
  admin::AdminServer gateway({.tokens = {cluster::derive_gateway_key("token")}});
  relays.add_route(admin::Method::kGet, "/v1/traces", [](const admin::HttpRequest&) {
    return admin::make_json_response({{"flows", json::array()}});
  });
  gateway.add_route(admin::Method::kGet, "/v1/traces", [&](const admin::HttpRequest&) {
    ++gateway_request_count;
    return admin::make_json_response({{"browsers", json::array()}});
  });
  relays.start();
  gateway.start();
  const auto get_address = [](const admin::AdminServer& server) {
    return cluster::NodeAddress{SocketAddress::from_ipv4(0x7f000001, server.get_port())};
  };
  cluster::ClusterConfig config{.sites = {{"first"}, {"second"}}};
  for (const cluster::Site& site : config.sites) {
    config.relays.push_back({.name = site.name,
                             .id = RelayId(config.relays.size() + 1),
                             .site = site.name,
                             .admin_address = get_address(relays)});
  }
  config.gateways.push_back(
      {.name = "gateway", .site = "second", .admin_address = get_address(gateway)});
  config.directories.push_back(
      {.name = "directory", .site = "first", .admin_address = get_address(directory)});
  trace_call({config, "token"}, "call", {});
  EXPECT_EQ(gateway_request_count, 1);
}

}  // namespace
}  // namespace listcast::monitor
