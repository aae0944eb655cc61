#include "tests/sim/scenario/overload_scenario.h"

#include <nlohmann/json.hpp>

namespace listcast::sim {
namespace {

using Json = nlohmann::json;

constexpr std::array<const char*, 3> kSites{"a", "b", "c"};
// The capacity is a multiple of the load in the 2 s before this time.
constexpr double kLimitStartS = 3;
constexpr double kDisturbanceStartS = 6;
constexpr double kAudioRecoveryDurationS = 5;
constexpr double kVideoRecoveryDurationS = 10;
constexpr double kCheckDurationS = 5;

enum class Resource : uint8_t { kNetwork, kSiteLinks, kRelayCpus };
constexpr std::array<const char*, 3> kResourceNames{"network", "site_links", "relay_cpus"};
enum class Disturbance : uint8_t { kDip, kKill, kPause, kLoss };
constexpr std::array<const char*, 4> kDisturbanceNames{"dip", "kill", "pause", "loss"};

class OverloadDrawer {
 public:
  explicit OverloadDrawer(uint64_t seed) : world_(seed, /*is_traced=*/false) {}

  GatewayScenario draw_scenario() {
    scenario_ = {
        {"name", fmt::format("overload-{}", world_.get_seed())},
        {"purpose",
         fmt::format("{} of {} s with {} at {}% load, WebRTC share {}, {}",
                     kDisturbanceNames[static_cast<size_t>(disturbance_)],
                     end_s_ - kDisturbanceStartS, kResourceNames[static_cast<size_t>(resource_)],
                     load_percent_, webrtc_share_, has_video_ ? "with video" : "audio only")},
        {"seed", world_.get_seed()},
        {"duration_s", end_s_ + kCheckDurationS +
                           (has_video_ ? kVideoRecoveryDurationS : kAudioRecoveryDurationS)},
        {"warmup_s", 3},
        {"environment", {{"machine_count", 1}, {"cores_per_machine", 4}}},
        {"directory", {{"replica_sites", kSites}}},
        {"churn", {{"events", Json::array()}, {"phases", Json::array()}}},
        {"faults", Json::array()}};
    draw_network();
    draw_calls();
    limit_resource(kLimitStartS, 100.0 / load_percent_);
    add_disturbance();
    add_expectations();
    result_.json_text = scenario_.dump(1);
    return result_;
  }

 private:
  void draw_network() {
    const auto delay_ms = world_.draw_item<double>({3, 10, 40});
    for (const char* site : kSites) {
      scenario_["sites"].push_back({{"name", site},
                                    {"region", "region"},
                                    {"relay_count", 2},
                                    {"gateway_count", webrtc_share_ > 0 ? 2 : 0},
                                    {"participant_weight", 1}});
      for (const char* other : kSites)
        scenario_["inter_site_one_way_delay_ms"][site][other] = site == other ? 0.25 : delay_ms;
    }
    scenario_["home_links"] = {{"queue_limit_ms", world_.draw_item<int>({50, 100, 200})}};
    scenario_["home_links"]["classes"].push_back({{"name", "fast"},
                                                  {"share", 1},
                                                  {"up_mbps", 500},
                                                  {"down_mbps", 500},
                                                  {"delay_ms", world_.draw_item<int>({4, 15})}});
  }

  // The video has small keyframes, so that it fits 85% load without a disturbance.
  void draw_calls() {
    Json audio{{"pps", 50}, {"payload_bytes_distribution", {{"75", 0.5}, {"120", 0.5}}}};
    scenario_["media"]["audio"] = {{"audio", audio}, {"video", nullptr}};
    scenario_["media"]["video"] = {{"audio", audio},
                                   {"video",
                                    {{"bit_rate_mbps", 0.15},
                                     {"fps", 15},
                                     {"frame_size_coefficient_of_variation", 0.2},
                                     {"keyframe_interval_s", 4},
                                     {"keyframe_size_ratio", 2},
                                     {"keyframe_on_join", false},
                                     {"max_packet_bytes", 1200},
                                     {"pacing_rate_multiple", 2.5}}}};
    audio["pps"] = 0;
    scenario_["media"]["muted"] = {{"audio", audio}, {"video", nullptr}};
    // With fewer calls, some pair of sites would have no media to derive a rate from.
    add_calls("active", resource_ == Resource::kSiteLinks ? 6 : 3,
              has_video_ ? Json{{"audio", 0.5}, {"video", 0.5}} : Json{{"audio", 1}});
    if (world_.draw_chance(0.5)) add_calls("muted", 5, {{"muted", 1}});
  }

  void add_calls(const char* name, int count, const Json& media_shares) {
    scenario_["calls"].push_back({{"name", name},
                                  {"count", count},
                                  {"size_distribution", {{"6", 1}}},
                                  {"site_locality", {{"global", 1}}},
                                  {"media_shares", media_shares},
                                  {"webrtc_share", webrtc_share_}});
  }

  static Json create_site_link(const char* from, const char* to) {
    return {{"type", "site_link"}, {"from_site", from}, {"to_site", to}};
  }

  // A fault that starts with the disturbance ends with it.
  void add_fault(double start_s, Json fault) {
    const std::string id = fmt::format("f{}", scenario_["faults"].size());
    fault["at_s"] = start_s;
    fault["id"] = id;
    scenario_["faults"].push_back(std::move(fault));
    if (start_s == kDisturbanceStartS)
      heals_.push_back({{"at_s", end_s_}, {"action", "heal"}, {"target", {{"fault", id}}}});
  }

  void limit_resource(double start_s, double multiple) {
    if (resource_ != Resource::kSiteLinks) {
      (resource_ == Resource::kNetwork ? result_.network_rates : result_.relay_cpu_rates)
          .emplace_back(start_s, multiple);
      return;
    }
    for (const char* from : kSites) {
      for (const char* to : kSites) {
        if (from == to) continue;
        add_fault(start_s, {{"action", "link_rate"},
                            {"rate_fraction", multiple},
                            {"target", create_site_link(from, to)}});
      }
    }
  }

  void add_disturbance() {
    const Json node{{"type", webrtc_share_ > 0 && world_.draw_chance(0.5) ? "gateway" : "relay"},
                    {"site", kSites[0]},
                    {"select", "busiest"}};
    switch (disturbance_) {
      case Disturbance::kDip:
        limit_resource(kDisturbanceStartS, world_.draw_item<double>({0.1, 0.3, 0.6, 0.9}));
        if (resource_ != Resource::kSiteLinks) limit_resource(end_s_, 100.0 / load_percent_);
        break;
      case Disturbance::kKill:
        add_fault(kDisturbanceStartS, {{"action", "kill"}, {"silent", true}, {"target", node}});
        break;
      case Disturbance::kPause:
        add_fault(kDisturbanceStartS, {{"action", "pause"}, {"target", node}});
        break;
      case Disturbance::kLoss:
        add_fault(kDisturbanceStartS, {{"action", "link_loss"},
                                       {"loss_percent", 30},
                                       {"target", create_site_link(kSites[0], kSites[1])}});
    }
    scenario_["faults"].insert(scenario_["faults"].end(), heals_.begin(), heals_.end());
  }

  void add_expectations() {
    const auto expect_delivery = [&](const char* stream, double recovery_duration_s) {
      scenario_["expect"].push_back(
          {{"promise", "Q5"},
           {"metric", "delivery_ratio"},
           {"operator", ">="},
           {"threshold", 0.999},
           {"filter", {{"stream", stream}}},
           {"window_s", {end_s_ + recovery_duration_s, scenario_["duration_s"]}}});
    };
    expect_delivery("audio", kAudioRecoveryDurationS);
    if (has_video_) expect_delivery("video", kVideoRecoveryDurationS);
    const auto expect_none = [&](const char* promise, const char* metric) {
      scenario_["expect"].push_back(
          {{"promise", promise}, {"metric", metric}, {"operator", "=="}, {"threshold", 0}});
    };
    expect_none("P1", "unrequested_removal_count");
    for (const char* metric : {"duplicate_count", "out_of_order_count", "unreported_gap_count",
                               "invalid_delivery_count"}) {
      expect_none("P4", metric);
    }
  }

  World world_;
  const Resource resource_ =
      world_.draw_item<Resource>({Resource::kNetwork, Resource::kSiteLinks, Resource::kRelayCpus});
  const Disturbance disturbance_ =
      world_.draw_item<Disturbance>({Disturbance::kDip, Disturbance::kDip, Disturbance::kKill,
                                     Disturbance::kPause, Disturbance::kLoss});
  const int load_percent_ = world_.draw_item<int>({50, 70, 80, 85, 85});
  const double webrtc_share_ = world_.draw_item<double>({0, 0.5, 1});
  const bool has_video_ = world_.draw_chance(0.3);
  // Of the disturbance.
  const double end_s_ = kDisturbanceStartS + static_cast<double>(world_.draw_integer(1, 10));
  Json scenario_;
  Json heals_ = Json::array();
  GatewayScenario result_{Profile::kOverload};
};

}  // namespace

GatewayScenario draw_overload_scenario(uint64_t seed) {
  return OverloadDrawer(seed).draw_scenario();
}

}  // namespace listcast::sim
