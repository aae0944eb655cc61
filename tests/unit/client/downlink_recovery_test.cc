// A receiver that has declined video gets it again once its downlink has room.
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

using DownlinkRecoveryTest = CallFixture;

INSTANTIATE_TEST_SUITE_P(Seeds, DownlinkRecoveryTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(DownlinkRecoveryTest, CrashedSenderGivesUpItsShare) {
  add_participants(2, 2);
  start_call();
  Participant& viewer = add_participant(0);
  viewer.downlink.bits_per_second = 2.6e6;
  viewer.core.join(now());
  run_for(6s);
  measure_for(2s);
  ASSERT_EQ(count_complete_flows(nullptr, &viewer, kVideo), 1);
  Participant& sender = participants_[count_complete_flows(&participants_[1], &viewer, kVideo)];
  for (const bool is_stopped : {true, false}) {
    sender.port.is_stopped = is_stopped;
    run_for(5s);
    measure_for(2s);
    EXPECT_EQ(count_complete_flows(nullptr, &viewer, kVideo), 1);
  }
}

TEST_P(DownlinkRecoveryTest, VideoOfAMutedCallReturnsAfterHeavyLoss) {
  add_participants(5, 2);
  join_all();
  Participant& sender = participants_[0];
  sender.start_media({1.5e6});
  sender.core.set_track_muted(now(), kAudio, true);
  run_for(4s);
  for (const double loss_ratio : {0.3, 0.0}) {
    for (size_t index = 1; index < participants_.size(); ++index)
      participants_[index].downlink.loss_ratio = loss_ratio;
    run_for(8s);
  }
  run_for(2s);
  measure_for(2s);
  EXPECT_EQ(count_complete_flows(&sender, nullptr, kVideo), 4);
}

TEST_P(DownlinkRecoveryTest, VideoIsCompleteTwoSecondsAfterHeavyLoss) {
  add_participants(6, 3);
  start_call({600e3});
  for (const double loss_ratio : {0.4, 0.0}) {
    for (Participant& participant : participants_)
      participant.uplink.loss_ratio = participant.downlink.loss_ratio = loss_ratio;
    run_for(loss_ratio > 0 ? 8s : 2s);
  }
  measure_for(1s);
  ASSERT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
}

}  // namespace
}  // namespace listcast::client
