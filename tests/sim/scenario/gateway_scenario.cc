#include "tests/sim/scenario/gateway_scenario.h"

#include <nlohmann/json.hpp>

#include "tests/sim/scenario/overload_scenario.h"

namespace listcast::sim {
namespace {

using Json = nlohmann::json;

constexpr double kFaultEndS = 12;
// P6 is exercised by 10 s of loss, and allows 15 s.
constexpr double kLossEndS = 16;
// As long as a cold directory and a retried join need.
constexpr double kSettleDurationS = 10;
// A page then has a standby again, so the next fault is a single one.
constexpr double kMinFaultSpacingS = 5;
// A browser may move twice before the node restarts.
constexpr double kDrainDurationS = 6.5;

class ScenarioDrawer {
 public:
  ScenarioDrawer(uint64_t seed, std::optional<Profile> profile)
      : world_(seed, /*is_traced=*/false),
        profile_(profile >= Profile::kDrains ? *profile : draw_profile()) {}

  GatewayScenario draw_scenario() {
    const std::string name = fmt::format("gateways-{}-{}", get_name(profile_), world_.get_seed());
    scenario_ = {{"name", name},
                 {"seed", world_.get_seed()},
                 {"duration_s", end_s_},
                 {"warmup_s", 3},
                 {"environment", {{"machine_count", 1}, {"cores_per_machine", 4}}},
                 {"faults", Json::array()}};
    draw_sites();
    draw_calls();
    draw_home_links();
    draw_churn();
    draw_faults();
    std::ranges::stable_sort(scenario_["faults"].get_ref<Json::array_t&>(), {},
                             [](const Json& fault) { return fault["at_s"].get<double>(); });
    add_expectations();
    return {profile_, scenario_.dump(1)};
  }

 private:
  Profile draw_profile() {
    using enum Profile;
    return world_.draw_item<Profile>({kMixedFaults, kMixedFaults, kMixedFaults, kGatewayFaults,
                                      kGatewayFaults, kRelayFaults, kDirectoryFaults, kLinkLoss});
  }
  bool has_mixed_faults() const {
    return profile_ == Profile::kMixedFaults || profile_ == Profile::kFaultyDrains;
  }
  double draw_seconds(double low_s, double high_s) {
    return static_cast<double>(world_.draw_integer(1000 * low_s, 1000 * high_s)) / 1000;
  }
  std::string draw_site() { return world_.draw_item(sites_); }
  std::string draw_direction() { return world_.draw_chance(0.5) ? "up" : "down"; }

  // The sites lie on a line. The first is the home of every call.
  void draw_sites() {
    const auto extent_ms = world_.draw_item<size_t>({5, 30, 55});
    std::vector<double> positions_ms;
    for (size_t count = world_.draw_item<size_t>({1, 2, 2, 3}); sites_.size() < count;) {
      const size_t min_count = sites_.empty() ? 2 : 1;
      positions_ms.push_back(sites_.empty() ? 0 : world_.draw_integer(1, extent_ms));
      scenario_["sites"].push_back(
          {{"name", sites_.emplace_back(fmt::format("s{}", sites_.size()))},
           {"region", "region"},
           {"relay_count", world_.draw_integer(min_count, 3)},
           {"gateway_count", world_.draw_integer(min_count, 3)},
           {"participant_weight", 1}});
    }
    for (size_t from = 0; from < sites_.size(); ++from) {
      for (size_t to = 0; to < sites_.size(); ++to) {
        scenario_["inter_site_one_way_delay_ms"][sites_[from]][sites_[to]] =
            std::max(0.25, std::abs(positions_ms[from] - positions_ms[to]));
      }
    }
    scenario_["directory"]["replica_sites"] = sites_.size() == 3 ? sites_ : std::vector{sites_[0]};
  }

  // The first call has only browsers, so that every target matches.
  void draw_calls() {
    const Json audio{{"pps", 25}, {"payload_bytes_distribution", {{"40", 0.4}, {"120", 0.6}}}};
    scenario_["media"] = {{"audio", {{"audio", audio}, {"video", nullptr}}},
                          {"video",
                           {{"audio", audio},
                            {"video",
                             {{"bit_rate_mbps", world_.draw_item<double>({0.12, 0.12, 0.4})},
                              {"fps", 15},
                              {"frame_size_coefficient_of_variation", 0.5},
                              {"keyframe_interval_s", world_.draw_item<double>({3, 30})},
                              {"keyframe_size_ratio", 4},
                              {"keyframe_on_join", false},
                              {"max_packet_bytes", 1200},
                              {"pacing_rate_multiple", 2.5}}}}}};
    const size_t count = world_.draw_integer(1, 2);
    for (size_t index = 0; index < count; ++index) {
      const size_t size = world_.draw_chance(0.02) ? lab::kMaxCallSize : world_.draw_integer(3, 5);
      // A link to a relay carries only the media of calls that leave their gateway.
      const bool has_sdk_members = index > 0 || profile_ == Profile::kLinkLoss;
      scenario_["calls"].push_back(
          {{"name", fmt::format("g{}", index)},
           {"count", 1},
           {"size_distribution", {{std::to_string(size), 1}}},
           {"site_locality", {{world_.draw_chance(0.4) ? "single_site" : "global", 1}}},
           {"media_shares", {{"audio", 0.6}, {"video", 0.4}}},
           {"home_site", sites_[0]},
           {"webrtc_share", has_sdk_members ? 0.6 : 1}});
    }
  }

  void draw_home_links() {
    for (const int delay_ms : {2, 15}) {
      scenario_["home_links"]["classes"].push_back(
          {{"name", fmt::format("delay{}", delay_ms)},
           {"share", 0.5},
           {"up_mbps", 20},
           {"down_mbps", 100},
           {"delay_ms", delay_ms},
           {"jitter_ms", world_.draw_item<double>({0, 0, 2, 10})},
           {"reorder_percent", has_mixed_faults() ? world_.draw_item<double>({0, 0, 2}) : 0}});
    }
  }

  void draw_churn() {
    const auto rate = profile_ == Profile::kLinkLoss ? 0 : world_.draw_item<double>({0, 0.3, 1});
    scenario_["churn"] = {{"events", Json::array()},
                          {"phases",
                           {{{"from_s", 0},
                             {"to_s", fault_end_s_},
                             {"joins_per_s", rate / 2},
                             {"leaves_per_s", rate / 2},
                             {"source_specific_leaves_per_s", rate},
                             {"source_specific_joins_per_s", rate}}}}};
    for (size_t count = rate > 0 ? world_.draw_integer(0, 2) : 0; count > 0; --count) {
      scenario_["churn"]["events"].push_back({{"at_s", draw_seconds(0, fault_end_s_ - 1)},
                                              {"operation", "leave_and_rejoin"},
                                              {"interval_ms", world_.draw_item<int>({0, 50, 900})},
                                              {"target", create_participant_target()}});
    }
  }

  static Json create_participant_target() { return {{"type", "participants"}, {"count", 1}}; }

  Json draw_node_target(const std::string& type) {
    return {{"type", type},
            {"site", world_.draw_chance(0.7) ? sites_[0] : draw_site()},
            {"select", "busiest"}};
  }

  void add_fault(Json fault) {
    const std::string id = fmt::format("f{}", scenario_["faults"].size());
    fault["at_s"] = start_s_;
    fault["id"] = id;
    scenario_["faults"].push_back(std::move(fault));
    scenario_["faults"].push_back(
        {{"at_s", stop_s_}, {"action", "heal"}, {"target", {{"fault", id}}}});
  }

  void stop_target(const Json& target) {
    if (world_.draw_chance(0.3)) return add_fault({{"action", "pause"}, {"target", target}});
    add_fault({{"action", "kill"}, {"silent", world_.draw_chance(0.5)}, {"target", target}});
  }

  void add_partition(Json side_a, Json side_b) {
    if (world_.draw_chance(0.5)) std::swap(side_a, side_b);
    add_fault({{"action", "partition"},
               {"one_way", world_.draw_chance(0.3)},
               {"target", {{"side_a", side_a}, {"side_b", side_b}}}});
  }

  void add_gateway_fault() {
    const Json gateway = draw_node_target("gateway");
    if (world_.draw_chance(0.7)) return stop_target(gateway);
    add_partition(gateway, {{"type", world_.draw_chance(0.5) ? "all_relays" : "participants"}});
  }

  void add_relay_fault() { stop_target(draw_node_target("relay")); }

  void add_directory_fault() {
    const Json replicas{{"type", "directory_replicas"},
                        {"select", world_.draw_chance(0.5) ? "all" : "leader"}};
    if (world_.draw_chance(0.7)) return stop_target(replicas);
    add_partition(replicas, draw_node_target("gateway"));
  }

  void add_site_fault() {
    const Json site{{"type", "site"}, {"site", draw_site()}};
    if (world_.draw_chance(0.5)) return stop_target(site);
    add_partition(site, {{"type", world_.draw_chance(0.5) ? "all_relays" : "participants"}});
  }

  void add_participant_fault() {
    if (world_.draw_chance(0.6)) return stop_target(create_participant_target());
    scenario_["home_links"]["nat_rebinds"].push_back(
        {{"at_s", start_s_},
         {"change", world_.draw_chance(0.5) ? "port" : "address_and_port"},
         {"target", create_participant_target()}});
  }

  Json draw_link_target() {
    if (world_.draw_chance(0.5)) {
      return {{"type", "home_link"},
              {"direction", draw_direction()},
              {"of", create_participant_target()}};
    }
    return {{"type", "gateway_link"},
            {"from_site", sites_[0]},
            {"to_site", sites_[0]},
            {"direction", draw_direction()},
            {"select", "busiest"}};
  }

  void add_link_fault() {
    if (world_.draw_chance(0.4)) {
      return add_fault({{"action", "link_delay"},
                        {"added_delay_ms", world_.draw_integer(10, 300)},
                        {"target", draw_link_target()}});
    }
    add_fault({{"action", "link_loss"},
               {"loss_percent", world_.draw_item<int>({2, 10, 40})},
               {"mean_burst_packets", world_.draw_integer(1, 3)},
               {"target", draw_link_target()}});
  }

  void draw_fault_period(double start_s) {
    start_s_ = start_s;
    const auto limit_s = world_.draw_item<double>({0.1, 1, 3, 8});
    stop_s_ = std::min(fault_end_s_, start_s + draw_seconds(0.01, limit_s));
  }

  // The browsers of a site's last gateway move to another site.
  void add_drains() {
    for (double start_s = draw_seconds(0, 2); start_s + kDrainDurationS < fault_end_s_ + 2;
         start_s += kDrainDurationS + draw_seconds(0.1, 1)) {
      stop_s_ = start_s + kDrainDurationS;
      const auto add_drain = [&](const char* type, const std::string& site) {
        start_s_ = start_s + draw_seconds(0, world_.draw_item<double>({0, 0.5}));
        add_fault({{"action", "drain"},
                   {"target", {{"type", type}, {"site", site}, {"select", "busiest"}}}});
      };
      add_drain("gateway", sites_[0]);
      if (sites_.size() > 1 && world_.draw_chance(0.5)) add_drain("gateway", draw_site());
      if (world_.draw_chance(0.5)) add_drain("relay", sites_[0]);
    }
  }

  void draw_faults() {
    using Adder = void (ScenarioDrawer::*)();
    if (profile_ == Profile::kLinkLoss) {
      stop_s_ = fault_end_s_;
      return add_fault({{"action", "link_loss"},
                        {"loss_percent", world_.draw_integer(4, 8)},
                        {"target", draw_link_target()}});
    }
    if (profile_ >= Profile::kDrains) add_drains();
    if (profile_ == Profile::kDrains) return;
    if (has_mixed_faults()) {
      std::vector<Adder> adders{
          &ScenarioDrawer::add_gateway_fault,     &ScenarioDrawer::add_relay_fault,
          &ScenarioDrawer::add_directory_fault,   &ScenarioDrawer::add_site_fault,
          &ScenarioDrawer::add_participant_fault, &ScenarioDrawer::add_link_fault};
      std::ranges::shuffle(adders, world_.get_random());
      adders.resize(world_.draw_integer(1, adders.size()));
      for (size_t count = world_.draw_item<size_t>({2, 5, 10}); count > 0; --count) {
        draw_fault_period(draw_seconds(0, fault_end_s_ - 0.1));
        (this->*world_.draw_item(adders))();
      }
      return;
    }
    const Adder adder = profile_ == Profile::kGatewayFaults ? &ScenarioDrawer::add_gateway_fault
                        : profile_ == Profile::kRelayFaults ? &ScenarioDrawer::add_relay_fault
                                                            : &ScenarioDrawer::add_directory_fault;
    for (draw_fault_period(draw_seconds(0, 2)); start_s_ < stop_s_;
         draw_fault_period(stop_s_ + kMinFaultSpacingS + draw_seconds(0, 1))) {
      (this->*adder)();
    }
  }

  Json& add_expectation(const char* promise, const char* metric, const char* comparison,
                        double threshold) {
    return scenario_["expect"].emplace_back(Json{{"promise", promise},
                                                 {"metric", metric},
                                                 {"operator", comparison},
                                                 {"threshold", threshold}});
  }

  void add_expectations() {
    add_expectation("P1", "acknowledged_change_loss_count", "==", 0);
    add_expectation("P1", "unrequested_removal_count", "==", 0);
    add_expectation("P2", "membership_regression_count", "==", 0);
    add_expectation("P3", "delivery_after_leave_request_count", "==", 0);
    for (const char* metric : {"duplicate_count", "out_of_order_count", "unreported_gap_count",
                               "invalid_delivery_count"}) {
      add_expectation("P4", metric, "==", 0);
    }
    for (const char* metric : {"false_blame_count", "adjacent_link_blame_count"}) {
      add_expectation("P7", metric, "==", 0);
    }
    add_expectation("P8", "refused_join_applied_count", "==", 0);
    add_expectation("recovery", "delivery_ratio", ">=", 1)["window_s"] = {end_s_ - 1, end_s_};
    if (has_mixed_faults()) return;
    if (profile_ == Profile::kDrains) add_expectation("drains", "delivery_ratio", ">=", 1);
    if (profile_ == Profile::kLinkLoss) {
      add_expectation("P6", "attribution_delay_max_s", "<=", 15)["filter"]["faults"] = {"f0"};
      return;
    }
    add_expectation("P2", "membership_apply_max_ms", "<=", 2000);
    add_expectation(profile_ == Profile::kDirectoryFaults ? "P8" : "P5", "delivery_gap_max_ms",
                    "<=", 1000);
  }

  World world_;
  const Profile profile_;
  const double fault_end_s_ = profile_ == Profile::kLinkLoss ? kLossEndS : kFaultEndS;
  const double end_s_ = fault_end_s_ + kSettleDurationS + 1;
  std::vector<std::string> sites_;
  Json scenario_;
  // Of the fault that is added next.
  double start_s_ = 0;
  double stop_s_ = 0;
};

}  // namespace

GatewayScenario draw_gateway_scenario(uint64_t seed, std::optional<Profile> profile) {
  if (profile == Profile::kOverload) return draw_overload_scenario(seed);
  return ScenarioDrawer(seed, profile).draw_scenario();
}

}  // namespace listcast::sim
