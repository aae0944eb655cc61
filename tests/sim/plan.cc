#include "tests/sim/plan.h"

namespace listcast::sim {
namespace {

constexpr double kMaxOneWayDelayMs = 170;
constexpr double kLocalDelayMs = 0.25;
constexpr Duration kFaultDuration = 12s;
// A cold directory at a 340 ms round trip recovers in about 4 s, a retried join then takes 3 s, and
// media is expected 2 s later.
constexpr Duration kSettleDuration = 10s;

// The sites lie on a line, with the first two at its ends.
void draw_sites(World& world, lab::Scenario& scenario) {
  const size_t site_count = world.draw_item<size_t>({1, 2, 3, 3, 3, 4, 5});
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

}  // namespace

std::string_view get_name(Profile profile) {
  constexpr std::string_view kNames[] = {"mixed_faults", "relay_faults", "site_faults",
                                         "directory_faults"};
  return kNames[static_cast<size_t>(profile)];
}

void Plan::set_fault_end(SimTime time) {
  fault_end = time;
  settle_end = fault_end + kSettleDuration;
  media_end = settle_end + 1s;
  scenario.duration_s = to_seconds(media_end);
}

Plan draw_plan(World& world) {
  Plan plan;
  plan.profile =
      world.draw_item<Profile>({Profile::kMixedFaults, Profile::kMixedFaults, Profile::kMixedFaults,
                                Profile::kRelayFaults, Profile::kRelayFaults, Profile::kSiteFaults,
                                Profile::kDirectoryFaults, Profile::kDirectoryFaults});
  lab::Scenario& scenario = plan.scenario;
  draw_sites(world, scenario);
  if (plan.profile == Profile::kSiteFaults && scenario.sites.size() < 3) {
    plan.profile = Profile::kRelayFaults;
  }
  if (plan.profile == Profile::kRelayFaults && world.draw_chance(0.2)) {
    plan.home_link_loss_chance = 0.05;
  }
  scenario.media.push_back({.name = "sim", .video = lab::VideoProfile{.fps = 15}});
  for (const double delay_ms : {1, 12, 30}) {
    scenario.home_links.classes.push_back({.up_mbps = 1e3,
                                           .down_mbps = 1e3,
                                           .delay_ms = delay_ms,
                                           .loss_percent = 100 * plan.home_link_loss_chance});
  }
  plan.uses_ipv6 = world.draw_chance(0.2);
  plan.mtu_bytes = world.draw_item<size_t>({1280, 1400, 1500});
  plan.shard_count = world.draw_integer(1, 3);
  plan.time_scale = world.draw_chance(0.02) ? 25 : 1;
  plan.call_count = plan.time_scale > 1 ? 1 : world.draw_integer(1, 2);
  for (uint32_t call = 0; call < plan.call_count; ++call) {
    const bool is_full = plan.time_scale == 1 && world.draw_chance(0.02);
    for (size_t count = is_full ? lab::kMaxCallSize : world.draw_integer(2, 4); count > 0;
         --count) {
      plan.clients.push_back(
          {call, world.draw_integer(0, scenario.sites.size() - 1),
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

}  // namespace listcast::sim
