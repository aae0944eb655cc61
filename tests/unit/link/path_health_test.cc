#include "link/path_health.h"

#include <gtest/gtest.h>

namespace listcast::link {
namespace {

PathHealth create_responsive_path() {
  PathHealth health;
  health.handle_handshake();
  return health;
}

TEST(PathHealthTest, FailedPathRecoversOnlyByANewEchoWithoutThePeersSilence) {
  for (int flags = 0; flags <= UINT8_MAX; ++flags) {
    for (const bool is_echo_new : {false, true}) {
      PathHealth health = create_responsive_path();
      health.handle_silence_timeout();
      EXPECT_TRUE(health.handle_datagram());
      const bool is_proof = is_echo_new && (flags & (kEchoFlag | kSilenceFlag)) == kEchoFlag;
      EXPECT_EQ(health.handle_feedback(flags, is_echo_new), is_proof);
      EXPECT_EQ(health.get_state() != HealthState::kDown, is_proof);
    }
  }
}

TEST(PathHealthTest, SuspicionEndsOnlyWhenBothDirectionsHaveRecovered) {
  PathHealth health = create_responsive_path();
  health.handle_overdue_datagram(/*is_lossy=*/false);
  health.handle_overdue_echo();
  EXPECT_EQ(health.get_feedback_flags(), kSuspicionFlag);
  health.handle_datagram();
  EXPECT_EQ(health.get_feedback_flags(), 0);
  health.handle_feedback(kEchoFlag | kSuspicionFlag, /*is_echo_new=*/true);
  EXPECT_EQ(health.get_state(), HealthState::kSuspect);
  health.handle_feedback(kEchoFlag, /*is_echo_new=*/true);
  EXPECT_EQ(health.get_state(), HealthState::kResponsive);
}

}  // namespace
}  // namespace listcast::link
