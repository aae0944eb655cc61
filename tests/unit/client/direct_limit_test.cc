#include "client/rate/direct_limit.h"

#include <gtest/gtest.h>

namespace listcast::client {
namespace {

TEST(DirectLimitTest, LimitOutlastsCopiesThatFillABoundWhichNoSearchHasRaised) {
  congestion::CongestionController uplink(congestion::Side::kSender);
  TimePoint now = TimePoint{} + 1h;
  // 1.92 Mbps pass without a queue.
  for (int index = 0; index < 2000; ++index, now += 5ms) {
    uplink.add_packet(now, 1, {now.time_since_epoch(), now.time_since_epoch(), 1200});
    uplink.update_rate(now, 0ms);
  }
  DirectLimit limit(uplink, 4.7e6);
  const DirectLoad load{.demand = 1.7e6, .audio_rate = 100e3, .has_copies = true};
  ASSERT_GT(uplink.get_bound().get_rate(), load.demand);
  for (int index = 0; index < 7; ++index, now += 1s) {
    limit.set_load(now, load);
    limit.update_search(now, /*spare_byte_count=*/0);
  }
  EXPECT_TRUE(limit.limits_after_copies(now, /*is_limit_reached=*/false));
}

}  // namespace
}  // namespace listcast::client
