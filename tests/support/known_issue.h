// Marks a GoogleTest case as the demonstration of an open bug (docs/known-issues.md).
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>

namespace listcast::testing {

// Runs `check`, whose assertions state the correct behavior, and fails unless one of them fails.
// Assertions on the test's preconditions belong outside `check`.
inline void expect_known_issue(const std::function<void()>& check) {
  ::testing::TestPartResultArray results;
  {
    const ::testing::ScopedFakeTestPartResultReporter reporter(&results);
    check();
  }
  int failure_count = 0;
  for (int index = 0; index < results.size(); ++index)
    failure_count += results.GetTestPartResult(index).failed() ? 1 : 0;
  EXPECT_GT(failure_count, 0)
      << "The known issue no longer shows: remove expect_known_issue and its known-issues row";
}

}  // namespace listcast::testing
