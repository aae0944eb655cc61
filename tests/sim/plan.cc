#include "tests/sim/plan.h"

#include "listcast/types.h"

namespace listcast::sim {
namespace {

constexpr double kMaxOneWayDelayMs = 170;
constexpr size_t kLargeSiteCount = 20;
constexpr double kLocalDelayMs = 0.25;
// Keeps a seed quick.
constexpr double kLowVideoMbps = 0.12;
constexpr Duration kFaultDuration = 12s;
// A cold directory at a 340 ms round trip recovers in about 4 s, a retried join then takes 3 s, and
// media is expected 2 s later.
constexpr Duration kSettleDuration = 10s;

// The sites lie on a line, with the first two at its ends.
void draw_sites(World& world, size_t site_count, lab::Scenario& scenario) {
  const auto extent_ms = world.draw_item<double>({5, 55, 55, kMaxOneWayDelayMs, kMaxOneWayDelayMs});
  std::vector<double> positions_ms;
  for (size_t site = 0; site < site_count; ++site) {
    scenario.sites.push_back(
        {fmt::format("s{}", site), "region", world.draw_integer(site_count == 1 ? 2 : 1, 3)});
    positions_ms.push_back(extent_ms * (site < 2 ? site : world.draw_integer(1, 99) / 100.0));
  }
  for (const double source_ms : positions_ms) {
    std::vector<double>& row = scenario.inter_site_one_way_delay_ms.emplace_back();
    for (const double destination_ms : positions_ms) {
      row.push_back(std::max(kLocalDelayMs, std::abs(source_ms - destination_ms)));
    }
  }
  const size_t replica_count = world.draw_chance(0.7) ? 3 : 5;
  for (size_t index = 0; index < replica_count; ++index) {
    scenario.replica_sites.push_back(index % site_count);
  }
}

void draw_link_class(World& world, const std::vector<double>& up_mbps,
                     const std::vector<double>& down_mbps, const std::vector<double>& loss_percents,
                     lab::HomeLinkClass& link) {
  using enum emulation::QueueDiscipline;
  link.up_mbps = world.draw_item(up_mbps);
  link.down_mbps = world.draw_item(down_mbps);
  link.loss_percent = world.draw_item(loss_percents);
  link.mean_burst_packets = world.draw_item<double>({1, 2});
  link.jitter_ms = world.draw_item<double>({0, 0, 2, 15});
  link.queue = world.draw_item<emulation::QueueDiscipline>({kFifo, kFifo, kFair, kFair, kPolicer});
  link.burst_bytes = link.queue == kPolicer ? world.draw_item<size_t>({16'000, 64'000})
                                            : world.draw_item<size_t>({1500, 1500, 6000, 32'000});
}

// One or two members send video whose copies, in most seeds, exceed their uplinks.
void draw_fallback_call(World& world, Plan& plan) {
  plan.call_count = 1;
  plan.clients.resize(world.draw_item<size_t>({3, 4, 4, 5, 6, 8}), plan.clients.front());
  const size_t video_sender_count = world.draw_integer(1, 2);
  for (size_t index = 0; index < plan.clients.size(); ++index) {
    ClientPlan& client = plan.clients[index];
    client.call = 0;
    client.sends_video = index < video_sender_count;
    client.follows_target_bit_rate = world.draw_chance(0.5);
  }
  if (auto& video = plan.scenario.media.front().video) {
    video->bit_rate_mbps = world.draw_item<double>({0.5, 0.8, 1.5});
    video->frame_size_coefficient_of_variation = 0.25;
    video->keyframe_size_ratio = 3;
  }
  plan.mean_request_interval = 100s;
}

// Steady members, with or without video, on links that carry the whole call.
void draw_disturbance_call(World& world, Plan& plan) {
  plan.call_count = 1;
  plan.clients.resize(world.draw_integer(3, 4), plan.clients.front());
  const size_t video_sender_count = world.draw_integer(0, 2);
  for (size_t index = 0; index < plan.clients.size(); ++index) {
    ClientPlan& client = plan.clients[index];
    client.call = 0;
    client.sends_audio = true;
    client.sends_video = index < video_sender_count;
    client.follows_target_bit_rate = false;
  }
  if (auto& video = plan.scenario.media.front().video) {
    video->bit_rate_mbps = 0.6;
    video->frame_size_coefficient_of_variation = 0.25;
    video->keyframe_size_ratio = 3;
  }
  for (lab::HomeLinkClass& link : plan.scenario.home_links.classes) {
    draw_link_class(world, {5, 20, 100}, {20, 100}, {0}, link);
  }
  plan.mean_request_interval = 10000h;
}

// These draws do not change the others, so that a seed that is a regression test keeps its plan.
enum class SeparateDraw : uint8_t { kDisturbance, kThreadCount, kLargeCluster };

uint64_t draw_separately(const World& world, SeparateDraw draw, uint64_t bound) {
  return emulation::FastRandom(world.get_seed(), static_cast<uint64_t>(draw)).draw_below(bound);
}

}  // namespace

std::string_view get_name(Profile profile) {
  return kProfileNames[static_cast<size_t>(profile)];
}

void Plan::set_fault_end(SimTime time) {
  fault_end = time;
  settle_end = fault_end + kSettleDuration;
  media_end = settle_end + 1s;
  scenario.duration_s = to_seconds(media_end);
}

Plan draw_plan(World& world) {
  Plan plan;
  plan.profile = world.draw_item<Profile>(
      {Profile::kMixedFaults, Profile::kMixedFaults, Profile::kMixedFaults, Profile::kRelayFaults,
       Profile::kRelayFaults, Profile::kSiteFaults, Profile::kDirectoryFaults,
       Profile::kDirectoryFaults, Profile::kRelayPairs, Profile::kFallback});
  lab::Scenario& scenario = plan.scenario;
  const bool is_large = draw_separately(world, SeparateDraw::kLargeCluster, 50) == 0;
  draw_sites(world, is_large ? kLargeSiteCount : world.draw_item<size_t>({1, 2, 3, 3, 3, 4, 5}),
             scenario);
  if (plan.profile == Profile::kSiteFaults && scenario.sites.size() < 3) {
    plan.profile = Profile::kRelayFaults;
  }
  if (draw_separately(world, SeparateDraw::kDisturbance, 8) == 0)
    plan.profile = Profile::kDisturbance;
  scenario.media.push_back({"sim",
                            lab::AudioProfile{25, {{1, 0.1}, {40, 0.3}, {90, 0.4}, {160, 0.2}}},
                            lab::VideoProfile{.bit_rate_mbps = kLowVideoMbps,
                                              .fps = 15,
                                              .frame_size_coefficient_of_variation = 0.6,
                                              .keyframe_interval_s = 3,
                                              .keyframe_size_ratio = 6,
                                              .max_packet_bytes = kMaxPayloadBytes,
                                              .min_bit_rate_mbps = kLowVideoMbps}});
  for (const double delay_ms : {1, 12, 30}) {
    scenario.home_links.classes.push_back({.up_mbps = 1e3, .down_mbps = 1e3, .delay_ms = delay_ms});
  }
  plan.uses_ipv6 = world.draw_chance(0.2);
  plan.mtu_bytes = world.draw_item<size_t>({1280, 1400, 1500});
  plan.shard_count = world.draw_integer(1, 3);
  plan.time_scale =
      !is_large && plan.profile < Profile::kFallback && world.draw_chance(0.02) ? 25 : 1;
  plan.call_count = is_large || plan.time_scale > 1 ? 1 : world.draw_integer(1, 2);
  for (uint32_t call = 0; call < plan.call_count; ++call) {
    const bool is_full = is_large || (plan.time_scale == 1 && world.draw_chance(0.02));
    for (size_t count = is_full ? lab::kMaxCallSize : world.draw_integer(2, 4); count > 0;
         --count) {
      plan.clients.push_back(
          {call, is_large ? count - 1 : world.draw_integer(0, scenario.sites.size() - 1),
           world.draw_integer(0, scenario.home_links.classes.size() - 1), world.draw_chance(0.9),
           plan.time_scale == 1 && world.draw_chance(0.25), world.draw_chance(0.8)});
    }
  }
  plan.mean_request_interval = plan.time_scale * (plan.profile == Profile::kRelayFaults
                                                      ? world.draw_item<Duration>({8s, 100s})
                                                      : world.draw_item<Duration>({500ms, 2s, 8s}));
  plan.set_fault_end(kFaultDuration * plan.time_scale);
  return plan;
}

void draw_call_conditions(World& world, Plan& plan) {
  lab::HomeLinks& links = plan.scenario.home_links;
  links.queue_limit_ms = world.draw_item<double>({50, 200, 200, 1000});
  plan.relay_thread_count =
      std::array{1, 1, 2, 3}[draw_separately(world, SeparateDraw::kThreadCount, 4)];
  if (plan.profile == Profile::kDisturbance) return draw_disturbance_call(world, plan);
  if (plan.profile == Profile::kFallback) {
    for (lab::HomeLinkClass& link : links.classes) {
      draw_link_class(world, {1, 2, 5}, {20, 100}, {0, 0, 1}, link);
    }
    return draw_fallback_call(world, plan);
  }
  plan.muted_share = world.draw_item<double>({0, 0, 0.3, 0.8});
  if (plan.profile == Profile::kDirectoryFaults || world.draw_chance(0.4)) return;
  const bool has_loss = plan.profile == Profile::kRelayFaults && world.draw_chance(0.4);
  for (lab::HomeLinkClass& link : links.classes) {
    if (plan.profile == Profile::kMixedFaults) {
      draw_link_class(world, {0.1, 0.3, 1, 5, 100}, {0.2, 1, 5, 100}, {0, 0, 1, 3, 10}, link);
      link.reorder_percent = world.draw_item<double>({0, 0, 2});
    } else {
      // These profiles have time limits, so the links carry the whole call.
      draw_link_class(world, {3, 5, 20, 100}, {20, 100},
                      has_loss ? std::vector{1.0, 2.5, 5.0} : std::vector{0.0}, link);
    }
  }
}

}  // namespace listcast::sim
