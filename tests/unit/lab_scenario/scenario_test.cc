#include "lab/scenario/scenario.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

namespace listcast::lab {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

json read_document() {
  return json::parse(std::ifstream(EVERY_KEY_PATH));
}

std::string get_error(const std::string& text) {
  try {
    parse_scenario(text);
  } catch (const ScenarioError& error) {
    return error.what();
  }
  return "no error";
}

std::string get_error(const std::string& pointer, const json& value) {
  json document = read_document();
  document[json::json_pointer(pointer)] = value;
  return get_error(document.dump());
}

TEST(ScenarioTest, ResolvesNamesAndKeepsValues) {
  const Scenario scenario = load_scenario(EVERY_KEY_PATH);
  EXPECT_EQ(scenario.inter_site_one_way_delay_ms[1][0], 6);
  EXPECT_EQ(scenario.calls[1].home_site, 2U);
  EXPECT_EQ(scenario.media[scenario.calls[1].media_shares[0].value].name, "full");
  EXPECT_EQ(scenario.home_links.classes[1].nat_filtering, NatFiltering::kEndpointIndependent);
  EXPECT_TRUE(scenario.home_links.nat_rebinds[0].changes_address);
  EXPECT_EQ(scenario.churn_events[1].sources.value_or(Target()).reference, "movers");
  EXPECT_EQ(scenario.churn_events[2].remaining_source_count, 0U);
  EXPECT_EQ(scenario.faults[2].target.select, Selection::kLeastBusyActive);
  EXPECT_THAT(scenario.faults[2].target.excluding, ElementsAre("first"));
  EXPECT_THAT(scenario.faults[5].target.sites, ElementsAre(0, 1, 2));
  EXPECT_TRUE(scenario.faults[6].one_way);
  EXPECT_EQ(scenario.faults[6].side_b[0].select, Selection::kLeader);
  EXPECT_EQ(scenario.faults[9].target.direction, Direction::kDown);
  EXPECT_EQ(scenario.faults[11].healed_fault, 6U);
  EXPECT_EQ(scenario.expect[0].window, (Window{1, 2}));
  EXPECT_THAT(scenario.expect[1].filter.faults, ElementsAre(7));
  EXPECT_EQ(get_name(scenario.expect[1].metric), "attribution_delay_max_s");
}

TEST(ScenarioTest, ParsesCallQualityKeys) {
  const Scenario scenario = load_scenario(EVERY_KEY_PATH);
  const emulation::LinkConfig link = get_link_config(scenario.home_links, 1, Direction::kUp);
  EXPECT_EQ(link.bits_per_second, 3e6);
  EXPECT_EQ(link.queue, emulation::QueueDiscipline::kPolicer);
  EXPECT_EQ(link.burst_bytes, 6000U);
  EXPECT_EQ(scenario.sites[0].relay_cores, 2U);
  EXPECT_EQ(scenario.media[0].video.value_or(VideoProfile()).min_bit_rate_mbps, 0.2);
  EXPECT_EQ(scenario.faults[12].rate_mbps, 0.6);
  EXPECT_EQ(scenario.faults[13].pause_ms, 130);
}

TEST(ScenarioTest, ParsesWebRtcKeys) {
  const Scenario scenario = load_scenario(EVERY_KEY_PATH);
  EXPECT_EQ(scenario.sites[0].gateway_count, 3U);
  EXPECT_EQ(scenario.sites[0].relays_per_machine, 1U);
  EXPECT_EQ(scenario.sites[0].gateways_per_machine, 2U);
  EXPECT_EQ(scenario.calls[1].webrtc_share, 0.5);
  EXPECT_EQ(scenario.faults[14].target.type, TargetType::kGateway);
  EXPECT_EQ(scenario.faults[15].target.type, TargetType::kGatewayLink);
  EXPECT_EQ(scenario.faults[15].target.direction, Direction::kDown);
  EXPECT_EQ(scenario.expect[0].filter.clients, ClientKind::kWebRtc);
}

TEST(ScenarioTest, AppliesReducedProfile) {
  const Scenario scenario = load_scenario(EVERY_KEY_PATH, true);
  EXPECT_EQ(scenario.calls[0].count, 4U);
  EXPECT_EQ(scenario.calls[1].count, 2U);
  EXPECT_EQ(scenario.churn_phases[0].joins_per_s, 4);
  EXPECT_EQ(scenario.environment.required_pps_per_machine, 100);
}

TEST(ScenarioTest, NamesUnknownKeyInEveryObject) {
  std::set<std::string> objects;
  const json document = read_document();
  const json leaves = document.flatten();
  for (const auto& leaf : leaves.items()) {
    for (json::json_pointer pointer(leaf.key()); !pointer.empty();) {
      pointer.pop_back();
      if (document[pointer].is_object()) objects.insert(pointer.to_string());
    }
  }
  ASSERT_GT(objects.size(), 60U);
  for (const std::string& object : objects) {
    EXPECT_THAT(get_error(object + "/surplus", 1), HasSubstr("surplus")) << object;
  }
}

TEST(ScenarioTest, NamesBadValueAndItsPath) {
  const std::tuple<std::string, json, std::string> cases[] = {
      {"/faults/0/action", "explode", "faults[0].action: unknown value \"explode\""},
      {"/faults/0/target/select", "leader", "faults[0].target.select: unknown value \"leader\""},
      {"/faults/1/target/ref", "nobody", "unknown alias \"nobody\""},
      {"/faults/11/target/fault", "absent", "unknown fault id \"absent\""},
      {"/faults/7/id", "cut", "duplicate id \"cut\""},
      {"/faults/7/loss_percent", 101, "from 0 to 100, got 101"},
      {"/faults/13/pause_ms", 151, "faults[13].pause_ms"},
      {"/home_links/classes/1/queue", "red", "unknown value \"red\""},
      {"/media/full/video/min_bit_rate_mbps", 2, "min_bit_rate_mbps"},
      {"/expect/0/metric", "speed", "expect[0].metric: unknown value \"speed\""},
      {"/expect/0/threshold", nullptr, "missing key \"threshold\""},
      {"/expect/0/window_s/1", 0, "expect[0].window_s[1]"},
      {"/calls/0/count", -1, "calls[0].count: expected an integer"},
      {"/calls/0/size_distribution/13", 0.1, "key \"13\""},
      {"/calls/1/home_site", "mars", "unknown value \"mars\""},
      {"/sites/1/name", "a", "duplicate name \"a\""},
      {"/churn/events/0/remaining_source_count", 1, "exactly one of"},
      {"/calls/1/webrtc_share", 1.5, "calls[1].webrtc_share"},
      {"/sites/0/gateway_count", 0, "need a site with a gateway_count"},
      {"/sites/0/gateways_per_machine", 0, "sites[0].gateways_per_machine"},
      {"/media/full/video/max_packet_bytes", 1201, "packets of 1201 bytes"},
      {"/faults/14/target/site", "b", "site \"b\" has no gateway"},
      {"/faults/15/target/direction", "up", "site \"b\" has no gateway"},
      {"/faults/15/target/direction", nullptr, "missing key \"direction\""},
      {"/expect/0/filter/clients", "browser", "unknown value \"browser\""},
      {"/duration_s", "long", "duration_s: expected a number"}};
  for (const auto& [pointer, value, message] : cases) {
    EXPECT_THAT(get_error(pointer, value), HasSubstr(message));
  }
  EXPECT_THAT(get_error("{"), HasSubstr("parse error"));
  EXPECT_THAT(get_error(std::string(100000, '[')), HasSubstr("nested"));
}

TEST(ScenarioTest, ParsesEveryShippedScenario) {
  size_t file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SCENARIO_DIRECTORY)) {
    if (entry.path().extension() != ".json") continue;
    EXPECT_NO_THROW(load_scenario(entry.path())) << entry.path();
    ++file_count;
  }
  EXPECT_GT(file_count, 0U);
}

}  // namespace
}  // namespace listcast::lab
