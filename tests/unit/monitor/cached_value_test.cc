#include "monitor/cached_value.h"

#include <gtest/gtest.h>

#include <atomic>
#include <semaphore>
#include <thread>

namespace listcast::monitor {
namespace {

class CachedValueTest : public testing::Test {
 protected:
  int compute_value() {
    const int value = ++computation_count;
    permits.acquire();
    return value;
  }

  std::atomic<int> computation_count = 0;
  std::counting_semaphore<> permits{1};
};

TEST_F(CachedValueTest, BlockedComputationRunsOnceAndDelaysNoRequest) {
  CachedValue<int> value([this] { return compute_value(); }, 1ms, 1h);
  while (computation_count < 2) ASSERT_EQ(*value.get_value(), 1);
  for (int request = 0; request < 5; ++request) EXPECT_EQ(*value.get_value(), 1);
  EXPECT_EQ(computation_count, 2);
  permits.release(1000);
  while (*value.get_value() == 1) std::this_thread::yield();
}

TEST_F(CachedValueTest, ExpiredResultIsNotServed) {
  CachedValue<int> value([this] { return compute_value(); }, 0ms, 0ms);
  EXPECT_EQ(*value.get_value(), 1);
  const std::jthread thread([this] {
    std::this_thread::sleep_for(20ms);
    permits.release();
  });
  EXPECT_EQ(*value.get_value(), 2);
}

TEST_F(CachedValueTest, FailedComputationIsReportedAndRepeated) {
  CachedValue<int> value(
      [this] { return ++computation_count == 1 ? throw std::runtime_error("failure") : 7; }, 1h,
      1h);
  EXPECT_THROW(value.get_value(), std::runtime_error);
  EXPECT_EQ(*value.get_value(), 7);
}

}  // namespace
}  // namespace listcast::monitor
