#include "telemetry/link_avoidance.h"

#include <gtest/gtest.h>

namespace listcast::telemetry {
namespace {

// Returns the time until a link that sheds more than it loses is avoided, or nothing within 30 s.
std::optional<Duration> run_shedding_link(Duration loss_interval) {
  LinkAvoidance avoidance;
  LossWindow outbound;
  LossWindow shedding;
  for (Duration time = 0s; time < 30s; time += kSampleInterval) {
    const TimePoint now = TimePoint(1h) + time;
    outbound.add(now, 200, time % loss_interval == 0s ? 100 : 0);
    shedding.add(now, 1000, 800);
    avoidance.update_state(now, outbound, shedding);
    if (avoidance.is_avoided()) return time;
  }
  return std::nullopt;
}

TEST(LinkAvoidanceTest, AvoidsALinkWhoseLossContinuesAlthoughItSheds) {
  EXPECT_EQ(run_shedding_link(/*loss_interval=*/kSampleInterval), 3s);
}

TEST(LinkAvoidanceTest, KeepsALinkWhoseLossPausesWhenItSheds) {
  EXPECT_EQ(run_shedding_link(/*loss_interval=*/2s), std::nullopt);
}

}  // namespace
}  // namespace listcast::telemetry
