#include "telemetry/link_avoidance.h"

#include <gtest/gtest.h>

namespace listcast::telemetry {
namespace {

// Returns the time until a link that sheds more than it loses is avoided, or nothing within 30 s.
std::optional<Duration> run_shedding_link(Duration loss_interval, Duration queue_delay = 0s) {
  LinkAvoidance avoidance;
  LossWindow outbound;
  LossWindow shedding;
  for (Duration time = 0s; time < 30s; time += kSampleInterval) {
    const TimePoint now = TimePoint(1h) + time;
    outbound.add(now, 200, time % loss_interval == 0s ? 100 : 0);
    shedding.add(now, 1000, 800);
    avoidance.add_queue_delay(now, queue_delay);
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

TEST(LinkAvoidanceTest, KeepsALinkThatShedsAndLosesBehindAQueue) {
  EXPECT_EQ(run_shedding_link(/*loss_interval=*/kSampleInterval, /*queue_delay=*/50ms),
            std::nullopt);
}

}  // namespace
}  // namespace listcast::telemetry
