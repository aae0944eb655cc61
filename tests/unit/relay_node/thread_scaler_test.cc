#include "node/thread_scaler.h"

#include <gtest/gtest.h>

namespace listcast::node {
namespace {

// Spreads `core_count` cores of work evenly over the threads in use, and returns their number.
size_t apply_load(ThreadScaler& scaler, TimePoint& now, double core_count, Duration duration) {
  for (const TimePoint end = now + duration; now < end; now += ThreadScaler::kReportInterval) {
    const size_t thread_count = scaler.get_thread_count();
    for (size_t index = 0; index < thread_count; ++index) {
      scaler.report_load(now, index, std::min(1.0, core_count / static_cast<double>(thread_count)));
    }
  }
  return scaler.get_thread_count();
}

TEST(ThreadScalerTest, AddsThreadsQuicklyAndRemovesThemWithHysteresis) {
  ThreadScaler scaler(4);
  TimePoint now{100s};
  EXPECT_EQ(apply_load(scaler, now, 0.85, 10s), 1);
  EXPECT_EQ(apply_load(scaler, now, 3, 120ms), 4);
  EXPECT_EQ(apply_load(scaler, now, 9, 10s), 4);
  EXPECT_EQ(apply_load(scaler, now, 0.85, 10s), 2);
  EXPECT_EQ(apply_load(scaler, now, 0.5, 10s), 1);
}

}  // namespace
}  // namespace listcast::node
