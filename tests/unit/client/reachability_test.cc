#include "client/paths/reachability.h"

#include <gtest/gtest.h>

namespace listcast::client {
namespace {

using enum Reachability;

constexpr TimePoint kStart{1000s};

Reachability classify_silent_path(const PendingAnswer& pending, Duration elapsed) {
  return classify_path(kStart + elapsed, pending, link::HealthState::kDown,
                       /*was_established=*/true);
}

TEST(ReachabilityTest, SilenceOfEveryPathIsNoFailureForASecond) {
  const PendingAnswer pending(kStart);
  EXPECT_EQ(classify_silent_path(pending, 999ms), kSilent);
  EXPECT_EQ(classify_silent_path(pending, 1s), kDown);
}

TEST(ReachabilityTest, AnswerOfAnotherPathMakesSilenceAFailureAfterTheExtraRoundTrip) {
  PendingAnswer pending(kStart);
  pending.handle_other_answer(kStart + 20ms, kStart, 100ms);
  EXPECT_EQ(classify_silent_path(pending, 120ms), kSilent);
  EXPECT_EQ(classify_silent_path(pending, 140ms), kDown);
}

TEST(ReachabilityTest, AnswerToAnOlderDatagramShowsAQueueAndExtendsTheTimeout) {
  PendingAnswer pending(kStart);
  pending.handle_other_answer(kStart + 900ms, kStart - 1ms, 0ms);
  EXPECT_EQ(classify_silent_path(pending, 1500ms), kSilent);
}

}  // namespace
}  // namespace listcast::client
