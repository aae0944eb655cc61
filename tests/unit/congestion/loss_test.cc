#include <gtest/gtest.h>

#include <random>

#include "congestion/congestion_controller.h"

namespace listcast::congestion {
namespace {

// Sends audio and a video of 200 kbps for 20 s. `is_lost(time, size)` is the link. Returns the time
// until the rate falls below 400 kbps, if it does.
std::optional<Duration> measure_time_until_limit(auto is_lost) {
  CongestionController controller(Side::kSender);
  controller.set_demand({200e3});
  for (int frame = 0; frame < 500; ++frame) {
    const Duration send_time = 1h + frame * 40ms;
    const TimePoint now(send_time + 20ms);
    for (int index = 0; index <= (frame % 75 == 0 ? 12 : frame % 2); ++index) {
      PacketFeedback packet{send_time, send_time, index == 0 ? 150U : 1280U};
      if (is_lost(send_time, packet.size)) packet.arrival_time.reset();
      controller.add_packet(now, 0, packet);
    }
    controller.update_rate(now, 20ms);
    if (controller.get_rate().value_or(1e6) < 400e3) return frame * 40ms;
  }
  return std::nullopt;
}

TEST(ThinFlowLossTest, RandomLossRarelySetsALimit) {
  int limited_count = 0;
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    std::mt19937_64 random(seed);
    bool is_losing = false;
    // 5%, in bursts of two on average.
    const auto is_lost = [&](Duration /*time*/, uint32_t /*size*/) {
      return is_losing = random() % 1000 < (is_losing ? 500 : 26);
    };
    limited_count += measure_time_until_limit(is_lost) ? 1 : 0;
  }
  EXPECT_LE(limited_count, 10);
}

TEST(ThinFlowLossTest, PolicerSetsALimit) {
  double token_bytes = 0;
  Duration previous_time{};
  const auto is_lost = [&](Duration time, uint32_t size) {
    const double seconds = to_seconds(time - std::exchange(previous_time, time));
    token_bytes = std::min(token_bytes + seconds * 150e3 / 8, 3000.0);
    if (token_bytes < size) return true;
    token_bytes -= size;
    return false;
  };
  EXPECT_LT(measure_time_until_limit(is_lost).value_or(1h), 12s);
}

}  // namespace
}  // namespace listcast::congestion
