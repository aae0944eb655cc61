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

TEST(ControlChannelTest, SilentPeerGetsEachRosterBrieflyAndAgainAsSoonAsItAnswers) {
  ControlChannel channel;
  TimePoint now{1000s};
  proto::ControlMessage answer;
  answer.set_state_version(1);
  answer.set_state("state");
  channel.handle_message(now, answer);
  const auto count_rosters = [&](Duration duration) {
    int count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      const auto transmission = channel.poll_transmission(now);
      count += transmission && transmission->needs_roster ? 1 : 0;
    }
    return count;
  };
  channel.set_roster_version(now, 1);
  EXPECT_GE(count_rosters(6s), 5);
  EXPECT_EQ(count_rosters(20s), 0);
  channel.set_roster_version(now, 2);
  EXPECT_GE(count_rosters(2s), 2);
  EXPECT_EQ(count_rosters(20s), 0);
  channel.handle_message(now, answer);
  EXPECT_EQ(count_rosters(10ms), 1);
}

TEST(ControlChannelTest, RepeatedNoticesOfOneMoveCauseOneNewVersion) {
  ControlChannel channel;
  const TimePoint now{1000s};
  channel.set_state(now, "state", /*reports_failover=*/false);
  proto::ControlMessage notice;
  notice.set_state_version(uint64_t{1} << kEpochShift);
  for (int count = 0; count < 3; ++count) channel.handle_message(now, notice);
  EXPECT_EQ(channel.get_announced_epoch(), 1);
  EXPECT_EQ(channel.get_state_version(), 2);
}

}  // namespace
}  // namespace listcast::client
