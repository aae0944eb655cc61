#include "monitor/fleet.h"

#include <gmock/gmock.h>

#include <set>

#include "admin/admin_server.h"
#include "admin/relay_ping.h"
#include "io/clock.h"
#include "io/udp_socket.h"
#include "monitor/fleet_summary.h"
#include "monitor/wall_clock.h"
#include "telemetry/published_verdict.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;
using telemetry::HopType;
using telemetry::VerdictKind;

// Answers like a relay whose wall clock is an hour ahead, with one verdict on the link from
// `neighbor` that started 5 s ago.
class FakeRelay {
 public:
  FakeRelay(const std::string& name, const std::string& neighbor, const std::string& kind,
            const json& hop_fields = json::object())
      : name_(name) {
    for (const std::string key : {"verdicts", "events"}) {
      server_.add_route(
          admin::Method::kGet, "/v1/" + key, [=, this](const admin::HttpRequest& request) {
            if (is_stalled) throw admin::HttpError(503, "stalled");
            const uint64_t limit = request.get_integer_parameter("limit", 10'000);
            if (key == "verdicts") requested_limit = limit;
            if (request.get_integer_parameter("max_age_s", 86'400, 0) > 3600) ++full_read_count;
            const double time = read_unix_seconds() + 3600;
            json verdict = {{"kind", kind},
                            {"hop", {{"type", "relay_link"}, {"from", neighbor}, {"to", name}}},
                            {"started_at", time - 5},
                            {"last_seen_at", time},
                            {"calls", json::array()}};
            verdict["hop"].update(hop_fields);
            return admin::make_json_response({{"time", time},
                                              // Its clock has stepped back since.
                                              {"process_started_at", process_started_at_},
                                              {"uptime_s", 600},
                                              {"call_ids", {"07"}},
                                              {"total_count", total_count.load()},
                                              {key, json::array({verdict})}});
          });
    }
    server_.add_route(admin::Method::kGet, "/v1/status", [=, this](const admin::HttpRequest&) {
      if (is_status_failing) throw admin::HttpError(503, "overloaded");
      const json link = {{"neighbor", neighbor},
                         {"responsive", true},
                         {"rtt_ms", 1},
                         {"inbound", {{"sent", 200}, {"lost", 10}}}};
      return admin::make_json_response({{"draining", false},
                                        {"attachment_count", 3},
                                        {"counters", {{"received_record_count", 0}}},
                                        {"links", has_link ? json::array({link}) : json::array()}});
    });
    server_.add_route(admin::Method::kPost, admin::kPingPath,
                      [this](const admin::HttpRequest& request) {
                        was_asked_to_ping = true;
                        return admin::answer_ping_request(request);
                      });
    server_.start();
  }

  cluster::RelayNode get_node() const {
    return {.name = name_,
            .site = "site-" + name_,
            .admin_address = {SocketAddress::from_ipv4(0x7f000001, server_.get_port())}};
  }
  void accept_gateway_key() { server_.set_tokens({cluster::derive_gateway_key("token")}); }
  void refuse_requests() { server_.set_tokens({}); }

  std::atomic<bool> is_stalled = false;
  std::atomic<bool> was_asked_to_ping = false;
  std::atomic<bool> has_link = true;
  std::atomic<bool> is_status_failing = false;
  std::atomic<uint64_t> total_count = 1;
  std::atomic<uint64_t> requested_limit = 0;
  std::atomic<int> full_read_count = 0;

 private:
  std::string name_;
  const double process_started_at_ = read_unix_seconds() + 7200;
  admin::AdminServer server_{{.tokens = {"token"}}};
};

bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = io::read_clock() + 20s;
  while (!condition()) {
    if (io::read_clock() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

class FleetTest : public ::testing::Test {
 protected:
  bool has_verdict(VerdictKind kind, HopType type) const {
    return std::ranges::any_of(
        telemetry::parse_verdicts({{"verdicts", fleet.list_verdicts()}}),
        [&](const auto& verdict) { return verdict.kind == kind && verdict.hop_type == type; });
  }

  FakeRelay first{"a", "b", "unreachable"};
  FakeRelay second{"b", "a", "loss"};
  Fleet fleet{{{.sites = {{"site-a"}, {"site-b"}}, .relays = {first.get_node(), second.get_node()}},
               "token"},
              20ms};
};

TEST_F(FleetTest, ConvertsTimesToItsOwnClock) {
  ASSERT_TRUE(wait_until([&] { return has_verdict(VerdictKind::kLoss, HopType::kRelayLink); }));
  EXPECT_NEAR(fleet.list_verdicts().back()["started_at"], read_unix_seconds() - 5, 60);
}

TEST_F(FleetTest, ReportsAFailedRelayOnceAndWithdrawsItsVerdicts) {
  ASSERT_TRUE(
      wait_until([&] { return has_verdict(VerdictKind::kUnreachable, HopType::kRelayLink); }));
  second.refuse_requests();
  ASSERT_TRUE(wait_until([&] { return has_verdict(VerdictKind::kUnreachable, HopType::kRelay); }));
  EXPECT_FALSE(has_verdict(VerdictKind::kUnreachable, HopType::kRelayLink));
  EXPECT_TRUE(wait_until([&] { return fleet.list_verdicts().size() == 1; }));
  EXPECT_THAT(fleet.list_verdicts()[0].value("error", ""), ::testing::HasSubstr("bearer token"));
}

TEST_F(FleetTest, AggregatesLinksByDirection) {
  ASSERT_TRUE(wait_until([&] { return summarize_sites(fleet)["site_links"].size() == 2; }));
  const json links = list_site_links(fleet, "site-a", "site-b")["links"];
  ASSERT_EQ(links.size(), 1);
  EXPECT_EQ(links[0]["from"], "a");
  EXPECT_EQ(links[0]["loss_percent"], 5);
}

TEST_F(FleetTest, RelayWhoseStatusIsOverdueIsNotUp) {
  ASSERT_TRUE(wait_until([&] { return count_fleet_states(fleet, {})["link_counts"]["up"] == 2; }));
  second.is_status_failing = true;
  ASSERT_TRUE(wait_until([&] { return count_fleet_states(fleet, {})["relay_counts"]["up"] == 1; }));
  EXPECT_TRUE(list_site_links(fleet, "site-a", "site-b")["links"].empty());
  EXPECT_TRUE(
      wait_until([&] { return count_fleet_states(fleet, {})["link_counts"]["unknown"] == 1; }));
}

TEST_F(FleetTest, ReloadKeepsTheObservationsAndReadsNoEventAgain) {
  ASSERT_TRUE(wait_until([&] { return count_fleet_states(fleet, {})["relay_counts"]["up"] == 2; }));
  first.refuse_requests();
  ASSERT_TRUE(wait_until([&] { return has_verdict(VerdictKind::kUnreachable, HopType::kRelay); }));
  const Fleet next_fleet(fleet.get_access(), 20ms, &fleet);
  EXPECT_TRUE(next_fleet.get_poller("a").get_report().is_unreachable);
  EXPECT_GT(next_fleet.get_poller("a").get_report().last_answer_at, 0);
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(second.full_read_count, 1);
}

TEST(RemovedRelayTest, CrashAfterTheLastPollIsStoredWithItsCalls) {
  std::optional<FakeRelay> crashed_relay(std::in_place, "crashed", "running", "loss");
  const FakeRelay running_relay("running", "crashed", "loss");
  const FakeRelay remaining_relay("remaining", "running", "loss");
  // The first relay of a fleet is polled at once.
  const Fleet first_fleet({{.relays = {crashed_relay->get_node()}}, "token"}, 1h);
  const Fleet fleet({{.relays = {running_relay.get_node(), crashed_relay->get_node()}}, "token"},
                    1h, &first_fleet);
  ASSERT_TRUE(wait_until([&] { return fleet.get_poller("crashed").get_report().is_current; }));
  crashed_relay.reset();
  Fleet next_fleet({{.relays = {remaining_relay.get_node()}}, "token"}, 1h, &fleet);
  json outages = json::array();
  for (const json& event : next_fleet.take_events()) {
    if (event["kind"] == "unreachable") outages.push_back(event);
  }
  ASSERT_EQ(outages.size(), 1);
  EXPECT_EQ(outages[0]["hop"]["relay"], "crashed");
  EXPECT_EQ(outages[0]["calls"].size(), 1);
  EXPECT_EQ(outages[0]["failure"], "unconfirmed");
}

TEST(RemovedRelayTest, StallAfterTheLastPollIsStored) {
  FakeRelay stalled_relay("stalled", "remaining", "loss");
  const FakeRelay remaining_relay("remaining", "other", "loss");
  const Fleet fleet({{.relays = {stalled_relay.get_node()}}, "token"}, 1h);
  ASSERT_TRUE(wait_until([&] { return fleet.get_poller("stalled").get_report().is_current; }));
  stalled_relay.is_stalled = true;
  Fleet next_fleet({{.relays = {remaining_relay.get_node()}}, "token"}, 1h, &fleet);
  EXPECT_TRUE(std::ranges::any_of(next_fleet.take_events(), [](const json& event) {
    return event["kind"] == "unreachable" && event["calls"].size() == 1;
  }));
}

// `answers_monitor` is false if a firewall also blocks the relay's UDP port for the monitor.
void check_filtered_relay_is_no_crash(bool answers_monitor) {
  std::optional<FakeRelay> filtered_relay(std::in_place, "filtered", "remaining", "loss");
  const FakeRelay remaining_relay("remaining", "other", "loss");
  io::UdpSocket socket(SocketAddress::from_ipv4(0x7f000001, 0));
  cluster::RelayNode node = filtered_relay->get_node();
  node.client_address = {socket.get_local_address()};
  const admin::PeriodicTask responder(0s, 5ms, [&] {
    for (const ReceivedBatch& batch : socket.receive_batch()) {
      if (answers_monitor || remaining_relay.was_asked_to_ping)
        socket.send_datagram(batch.source, batch.bytes);
    }
  });
  const Fleet fleet({{.relays = {node}}, "token"}, 1h);
  ASSERT_TRUE(wait_until([&] { return fleet.get_poller("filtered").get_report().is_current; }));
  filtered_relay.reset();
  Fleet next_fleet({{.relays = {remaining_relay.get_node()}}, "token"}, 1h, &fleet);
  for (const json& event : next_fleet.take_events()) EXPECT_EQ(event["calls"], json::array());
}

TEST(RemovedRelayTest, RefusedPollsOfARelayThatAnswersOnUdpAreNoCrash) {
  check_filtered_relay_is_no_crash(/*answers_monitor=*/true);
}

TEST(RemovedRelayTest, RelayThatOnlyOtherRelaysReachIsNoCrash) {
  check_filtered_relay_is_no_crash(/*answers_monitor=*/false);
}

TEST(ClientFailoverTest, NamesARelayOnlyIfThatMemberStaysSilentThere) {
  const FakeRelay relay("relay", "other", "unreachable",
                        {{"type", "uplink"}, {"call_id", "07"}, {"member", 1}});
  RelayPoller poller("relay", /*is_gateway=*/false,
                     {ClusterAccess{{}, "token"}.make_client(relay.get_node().admin_address)}, {},
                     std::make_shared<SharedObservations>());
  const auto explain_failover = [&](int member, double age_s) {
    poller.poll_relay();
    const double time = read_unix_seconds() - age_s;
    json event = {{"kind", "failover"},
                  {"started_at", time},
                  {"last_seen_at", time},
                  {"reporting_member", member},
                  {"calls", json::array({{{"call_id", "07"}}})}};
    return poller.explain_event(event);
  };
  EXPECT_TRUE(wait_until([&] { return explain_failover(1, 4) == Cause::kRelay; }));
  EXPECT_NE(explain_failover(2, 4), Cause::kRelay);
  EXPECT_NE(explain_failover(1, 1.9), Cause::kRelay);
  EXPECT_EQ(explain_failover(1, 30), Cause::kOther);
}

TEST(IsolatedFleetTest, ListsTheRelaysWhoseEventsItCannotRead) {
  FakeRelay relay("relay", "relay", "loss");
  const double start_at = read_unix_seconds();
  Fleet fleet({{.relays = {relay.get_node()}}, "token"}, 20ms);
  ASSERT_TRUE(wait_until([&] { return !fleet.take_events().empty(); }));
  EXPECT_TRUE(fleet.list_unread_nodes(read_unix_seconds()).empty());
  relay.is_stalled = true;
  EXPECT_TRUE(wait_until([&] { return fleet.list_unread_nodes(read_unix_seconds()).size() == 1; }));
  EXPECT_TRUE(fleet.list_unread_nodes(start_at - 1).empty());
}

TEST_F(FleetTest, StoresNoLinkFromARelayThatItDoesNotPoll) {
  Fleet next_fleet({{.relays = {first.get_node()}}, "token"}, 20ms);
  ASSERT_TRUE(wait_until([&] { return next_fleet.get_poller("a").get_report().is_current; }));
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(next_fleet.take_events(), json::array());
}

TEST(GatewayFleetTest, OutageEndsWhenTheGatewayAnswersWithAKeyError) {
  std::atomic<int> status = 503;
  admin::AdminServer server({});
  server.add_public_route("/v1/verdicts", [&](const admin::HttpRequest&) -> admin::HttpResponse {
    throw admin::HttpError(status, "no verdicts");
  });
  server.start();
  const SocketAddress address = SocketAddress::from_ipv4(0x7f000001, server.get_port());
  const Fleet fleet({{.gateways = {{.name = "gateway", .admin_address = {address}}}}, "token"},
                    20ms);
  ASSERT_TRUE(wait_until([&] { return !fleet.list_verdicts().empty(); }));
  status = 401;
  EXPECT_TRUE(wait_until([&] { return fleet.list_verdicts().empty(); }));
}

TEST(GatewayFleetTest, GatewayThatRefusesTheKeyIsNotUnreachable) {
  const FakeRelay gateway("gateway", "a", "loss");
  const Fleet fleet(
      {{.gateways = {{.name = "gateway", .admin_address = gateway.get_node().admin_address}}},
       "token"},
      20ms);
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(fleet.list_verdicts(), json::array());
}

TEST(GatewayFleetTest, StoresAGatewayLinkThatARelayNamesUnlessTheGatewayWasSlow) {
  const auto make_hop = [](const char* gateway) {
    return json{{"type", "gateway_link"}, {"gateway", gateway}, {"address", "127.0.0.1:1"}};
  };
  FakeRelay slow_gateway("slow", "a", "slow");
  FakeRelay working_gateway("working", "b", "loss");
  FakeRelay refusing_gateway("refusing", "c", "loss");
  for (FakeRelay* gateway : {&slow_gateway, &working_gateway}) gateway->accept_gateway_key();
  const FakeRelay first("a", "slow", "unreachable", make_hop("slow"));
  const FakeRelay second("b", "working", "unreachable", make_hop("working"));
  const FakeRelay third("c", "refusing", "loss", make_hop("refusing"));
  cluster::ClusterConfig config;
  for (const FakeRelay* gateway : {&slow_gateway, &working_gateway, &refusing_gateway}) {
    config.gateways.push_back(
        {.name = gateway->get_node().name, .admin_address = gateway->get_node().admin_address});
  }
  const Fleet gateway_fleet({config, "token"}, 20ms);
  ASSERT_TRUE(
      wait_until([&] { return gateway_fleet.get_poller("slow").get_report().last_answer_at > 0; }));
  config.relays = {first.get_node(), second.get_node(), third.get_node()};
  Fleet fleet({config, "token"}, 20ms, &gateway_fleet);
  std::set<std::string> gateways;
  const auto add_gateways = [&](const json& events) {
    for (const json& event : events) {
      EXPECT_FALSE(event["hop"].contains("address"));
      if (event["hop"]["type"] == "gateway_link") gateways.insert(event["hop"].value("from", ""));
    }
    return gateways.size() >= 2;
  };
  ASSERT_TRUE(wait_until([&] { return add_gateways(fleet.take_events()); }));
  add_gateways(fleet.list_verdicts());
  EXPECT_THAT(gateways, ::testing::ElementsAre("refusing", "working"));
}

TEST(CongestedFleetTest, LinkToASlowRelayHasNoCongestionVerdict) {
  const FakeRelay slow_relay("slow", "a", "slow");
  const FakeRelay first("a", "slow", "congestion");
  const FakeRelay second("b", "a", "congestion");
  Fleet fleet({{.relays = {slow_relay.get_node(), first.get_node(), second.get_node()}}, "token"},
              20ms);
  std::set<std::string> senders;
  const auto add_senders = [&](const json& events) {
    for (const json& event : events) {
      if (event["kind"] == "congestion") senders.insert(event["hop"].value("from", ""));
    }
    return !senders.empty();
  };
  ASSERT_TRUE(wait_until([&] { return add_senders(fleet.take_events()); }));
  add_senders(fleet.list_verdicts());
  EXPECT_THAT(senders, ::testing::ElementsAre("a"));
}

TEST(LargeFleetTest, RaisesTheLimitOfARelayWithManyVerdicts) {
  FakeRelay lossy_relay("a", "b", "loss");
  const FakeRelay other_relay("b", "a", "loss");
  cluster::ClusterConfig config{.relays = {lossy_relay.get_node()}};
  for (int index = 1; index < 100; ++index) {
    config.relays.emplace_back(other_relay.get_node()).name += std::to_string(index);
  }
  const Fleet fleet({config, "token"}, 200ms);
  ASSERT_TRUE(wait_until([&] { return lossy_relay.requested_limit == 101; }));
  lossy_relay.total_count = 600;
  EXPECT_TRUE(wait_until([&] { return lossy_relay.requested_limit >= 600; }));
  EXPECT_EQ(other_relay.requested_limit, 101);
}

bool wait_for_unread_nodes(const Fleet& fleet, const std::vector<std::string>& expected_names) {
  return wait_until([&] { return fleet.list_unread_nodes(read_unix_seconds()) == expected_names; });
}

TEST(UnreadNodeTest, RelayThatOnlyItsNeighborKnowsIsUnread) {
  const FakeRelay relay("relay", "added", "loss");
  EXPECT_TRUE(
      wait_for_unread_nodes(Fleet({{.relays = {relay.get_node()}}, "token"}, 20ms), {"added"}));
}

TEST(UnreadNodeTest, RelayThatStartsAfterItsFirstFailedPollIsUnread) {
  FakeRelay relay("relay", "added", "loss");
  FakeRelay added_relay("added", "relay", "loss");
  relay.has_link = false;
  added_relay.is_stalled = true;
  const Fleet fleet({{.relays = {relay.get_node(), added_relay.get_node()}}, "token"}, 20ms);
  ASSERT_TRUE(wait_until([&] {
    return fleet.get_poller("relay").get_report().is_current &&
           fleet.get_poller("added").get_report().is_unreachable;
  }));
  EXPECT_TRUE(fleet.list_unread_nodes(read_unix_seconds()).empty());
  EXPECT_THAT(fleet.list_answer_periods(), ::testing::ElementsAre(::testing::Key("relay")));
  relay.has_link = true;
  EXPECT_TRUE(wait_for_unread_nodes(fleet, {"added"}));
}

TEST(UnreadNodeTest, GatewayIsUnreadWhileItRefusesTheKeyOrFailsItsPolls) {
  const FakeRelay relay("relay", "relay", "loss");
  FakeRelay gateway("gateway", "relay", "loss");
  const Fleet fleet(
      {{.relays = {relay.get_node()},
        .gateways = {{.name = "gateway", .admin_address = gateway.get_node().admin_address}}},
       "token"},
      20ms);
  EXPECT_TRUE(wait_for_unread_nodes(fleet, {"gateway"}));
  gateway.accept_gateway_key();
  EXPECT_TRUE(wait_for_unread_nodes(fleet, {}));
  gateway.is_stalled = true;
  EXPECT_TRUE(wait_for_unread_nodes(fleet, {"gateway"}));
}

TEST(UnreadNodeTest, PathIsFaultyOnlyIfHalfOfTheRelaysAreUnread) {
  FakeRelay first("a", "b", "loss");
  FakeRelay second("b", "a", "loss");
  FakeRelay third("c", "a", "loss");
  const Fleet fleet({{.relays = {first.get_node(), second.get_node(), third.get_node()}}, "token"},
                    20ms);
  first.is_stalled = true;
  ASSERT_TRUE(wait_for_unread_nodes(fleet, {"a"}));
  EXPECT_FALSE(fleet.has_path_fault());
  second.is_stalled = third.is_stalled = true;
  EXPECT_TRUE(wait_until([&] { return fleet.has_path_fault(); }));
}

TEST_F(FleetTest, FailedPollEndsTheAnswerPeriod) {
  ASSERT_TRUE(wait_until([&] { return fleet.list_answer_periods().contains("a"); }));
  const double last_answer_at = fleet.get_poller("a").get_report().last_answer_at;
  first.is_stalled = true;
  ASSERT_TRUE(wait_until([&] { return !fleet.list_answer_periods().contains("a"); }));
  first.is_stalled = false;
  ASSERT_TRUE(wait_until([&] { return fleet.list_answer_periods().contains("a"); }));
  EXPECT_GT(fleet.list_answer_periods().at("a").start, last_answer_at);
}

}  // namespace
}  // namespace listcast::monitor
