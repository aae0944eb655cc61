#include "tests/sim/fallback_check.h"

namespace listcast::sim {
namespace {

// A sender learns its uplink's rate only by exceeding it.
constexpr Duration kRateConvergenceTime = 2s;
// A capacity probe has to empty the link's token bucket, which holds up to half a second of a slow
// uplink's rate. The limit over 2 s therefore applies only from the uplink rate that C5 names.
constexpr double kMinPeakCheckedMbps = 5;
constexpr double kMaxLoadRatio = 1.1;
constexpr double kMinAudioRatio = 0.98;

lab::Window get_converged_window(const Plan& plan) {
  return {to_seconds(plan.single_fault_start + kRateConvergenceTime), to_seconds(plan.fault_end)};
}

}  // namespace

void add_fallback_expectations(Plan& plan) {
  using enum lab::Metric;
  using enum lab::Comparison;
  const lab::Window window = get_converged_window(plan);
  std::vector<lab::Expectation>& expect = plan.scenario.expect;
  expect.push_back({"C5", kUplinkOfferedLoadRatioMax, kReport, 0, window});
  expect.push_back(
      {"C5", kDeliveryRatio, kAtLeast, kMinAudioRatio, window, {.stream = lab::Stream::kAudio}});
  const std::vector<lab::HomeLinkClass>& classes = plan.scenario.home_links.classes;
  for (size_t index = 0; index < classes.size(); ++index) {
    const lab::HomeLinkClass& link = classes[index];
    if (link.up_mbps < kMinPeakCheckedMbps) continue;
    const double bucket_ratio = 8e-6 * link.burst_bytes.value_or(0) / (2 * link.up_mbps);
    expect.push_back({"C5",
                      kUplinkOfferedLoadRatioMax,
                      kAtMost,
                      kMaxLoadRatio + bucket_ratio,
                      window,
                      {.home_link_classes = {index}}});
  }
}

void check_mean_uplink_loads(World& world, const Plan& plan) {
  const lab::Window window = get_converged_window(plan);
  for (uint32_t participant = 0; participant < plan.clients.size(); ++participant) {
    const lab::HomeLinkClass& link =
        plan.scenario.home_links.classes[plan.clients[participant].home_link_class];
    double byte_count = -static_cast<double>(link.burst_bytes.value_or(0));
    for (const auto& record : world.get_history().get_uplink_records().at(participant)) {
      const double time_s = to_seconds(SimTime(record.time_ns));
      if (time_s >= window.from_s && time_s < window.to_s) byte_count += record.argument;
    }
    const double ratio = 8e-6 * byte_count / (link.up_mbps * (window.to_s - window.from_s));
    if (ratio > kMaxLoadRatio) {
      world.add_failure(
          fmt::format("C5 mean_uplink_load_ratio: {:g}; participant {}", ratio, participant));
    }
  }
}

}  // namespace listcast::sim
