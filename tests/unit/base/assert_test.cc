#include "base/assert.h"

#include <gtest/gtest.h>

namespace listcast {
namespace {

TEST(AssertDeathTest, FalseConditionAbortsWithItsTextAndLocation) {
  const int row_count = 2;
  EXPECT_DEATH(LISTCAST_ASSERT(row_count == 3),
               "assert_test.cc:[0-9]+: assertion failed: row_count == 3");
}

TEST(AssertTest, ConditionIsEvaluatedOnce) {
  int call_count = 0;
  const auto count_call = [&] { return ++call_count; };
  LISTCAST_ASSERT(count_call() > 0);
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace listcast
