// Frames that wait for the sender's pacer.
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class LargeFrameTest : public CallFixture {};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeFrameTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(LargeFrameTest, FrameFromOneCallbackArrivesWhole) {
  constexpr size_t kPacketCount = 1400;
  add_participants(2, 2);
  join_all();
  Participant& sender = participants_[0];
  // The link's own queue holds a whole frame, and its delay makes the sender pace the later ones.
  sender.uplink.bits_per_second = 50e6;
  sender.uplink.queue_limit = 1s;
  sender.core.publish_track(now(), {.kind = TrackKind::kVideo});
  run_for(1s);
  for (int frame = 0; frame < 5; ++frame) {
    for (size_t index = 1; index <= kPacketCount; ++index) {
      sender.send_packet(0, 1000, {.is_keyframe = true, .is_end_of_frame = index == kPacketCount});
      // As Client::send does.
      if (index % 64 == 0) sender.core.flush(now());
    }
    for (int index = 0; index < 60; ++index) {
      run_for(33ms);
      sender.send_packet(0, 1000);
    }
  }
  run_for(2s);
  EXPECT_EQ(participants_[1].get_flow(sender, 0).deliveries.size(), 5 * (kPacketCount + 60));
}

TEST_P(LargeFrameTest, KeyframeThatTakesHalfASecondOnTheDownlinkArrives) {
  add_participants(2, 2);
  participants_[0].keyframe_size_ratio = 400;
  participants_[1].downlink.bits_per_second = 2.5e6;
  join_all();
  participants_[0].start_media({550e3});
  run_for(5s);
  measure_for(15s);
  const FlowSummary video = summarize_flow(participants_[0], participants_[1], kVideo);
  EXPECT_EQ(video.delivery_ratio, 1);
}

TEST_P(LargeFrameTest, OutageWithinAPacedFrameIsNoOverflow) {
  add_participants(2, 2);
  join_all();
  Participant& sender = participants_[0];
  sender.uplink.bits_per_second = 5e6;
  sender.core.publish_track(now(), {.kind = TrackKind::kVideo});
  run_for(1s);
  for (int frame = 0; frame < 12; ++frame) {
    for (size_t index = 1; index <= 80; ++index)
      sender.send_packet(0, 1100, {.is_keyframe = true, .is_end_of_frame = index == 80});
    run_for(50ms);
    sender.uplink.loss_ratio = frame >= 4 && frame % 2 == 0 ? 1 : 0;
    run_for(50ms);
    sender.uplink.loss_ratio = 0;
    run_for(700ms);
    EXPECT_GT(sender.core.get_statistics().uplink_estimate_bps, 3e6);
  }
}

}  // namespace
}  // namespace listcast::client
