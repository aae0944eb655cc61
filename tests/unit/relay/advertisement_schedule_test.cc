#include "relay/advertisement_schedule.h"

#include <gtest/gtest.h>

namespace listcast::relay {
namespace {

TEST(AdvertisementScheduleTest, SelectsFourFramesPerVersionAndThenOnePerRefresh) {
  AdvertisementSchedule schedule;
  TimePoint now{100s};
  const auto count_selected_frames = [&](uint32_t version, Duration duration) {
    int count = 0;
    for (const TimePoint end = now + duration; now < end; now += 45ms) {
      count += schedule.select_frame(now, version) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_selected_frames(1, 180ms), 4);
  EXPECT_EQ(count_selected_frames(1, 10s), 0);
  EXPECT_EQ(count_selected_frames(2, 10s), 4);
  EXPECT_EQ(count_selected_frames(2, 30s), 2);
}

}  // namespace
}  // namespace listcast::relay
