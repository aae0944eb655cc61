#include "relay/advertisement_schedule.h"

#include <gtest/gtest.h>

namespace listcast::relay {
namespace {

TEST(AdvertisementScheduleTest, LimitsFlappingLinksAndKeepsAReserveForMedia) {
  AdvertisementSchedule schedule;
  const TimePoint start{100s};
  TimePoint now = start;
  int send_count = 0;
  for (; now < start + 10s; now += 1ms) {
    schedule.handle_change(now, /*is_urgent=*/false);
    if (now < schedule.get_deadline()) continue;
    schedule.record_send(now);
    ++send_count;
  }
  EXPECT_GE(send_count, 20);
  EXPECT_LE(send_count, 23);
  schedule.handle_change(now, /*is_urgent=*/true);
  EXPECT_LE(schedule.get_deadline(), now + 20ms);
}

TEST(AdvertisementScheduleTest, RepeatsAtGrowingIntervals) {
  AdvertisementSchedule schedule;
  EXPECT_EQ(schedule.get_deadline(), kNever);
  TimePoint now{100s};
  schedule.handle_change(now, /*is_urgent=*/false);
  for (const Duration interval : {0ms, 200ms, 800ms, 3200ms, 12800ms, 12800ms}) {
    now += interval;
    EXPECT_EQ(schedule.get_deadline(), now);
    schedule.record_send(now);
  }
}

}  // namespace
}  // namespace listcast::relay
