#include "client/common/control_channel.h"

#include <gtest/gtest.h>

namespace listcast::client {
namespace {

TEST(ControlChannelTest, OscillatingStateIsSentAtABoundedRateAndAFailoverAtOnce) {
  ControlChannel channel;
  TimePoint now{1000s};
  int message_count = 0;
  for (int step = 0; step < 10'000; ++step, now += 1ms) {
    channel.set_state(now, std::to_string(step), /*reports_failover=*/false);
    message_count += channel.poll_transmission(now).has_value() ? 1 : 0;
  }
  EXPECT_GT(message_count, 40);
  EXPECT_LT(message_count, 120);
  EXPECT_LE(channel.get_next_deadline(), now + 200ms);
  channel.set_state(now, "failover", /*reports_failover=*/true);
  EXPECT_TRUE(channel.poll_transmission(now).has_value());
}

}  // namespace
}  // namespace listcast::client
