#include "rtp/temporal_filter.h"

#include <gtest/gtest.h>

#include <random>

namespace listcast::rtp {
namespace {

// libwebrtc's pattern of three layers. A frame refers to the last one of each lower layer, and to
// that of its own unless it is a switching point.
class TemporalFilterTest : public ::testing::Test {
 protected:
  // Returns whether the next frame is admitted, and expects that it is decodable then.
  bool add_frame(uint32_t frame_rate = 30) {
    const uint8_t layer = std::array{0, 2, 1, 2}.at(frame_count_ % 4);
    const bool is_switching_point = frame_count_ % 8 == 1 || frame_count_ % 8 == 2;
    Bytes payload{0x90, 0xe0, 0x80, 0, 0, 0, frame_count_ > 0};
    payload[5] = layer << 6 | is_switching_point << 5;
    ++frame_count_;
    timestamp_ += 90'000 / frame_rate;
    const bool is_admitted = filter_.admit_packet({.timestamp = timestamp_, .payload = payload});
    payload[0] = 0x80;
    EXPECT_EQ(filter_.admit_packet({.timestamp = timestamp_, .payload = payload}), is_admitted);
    if (is_admitted && layer > 0 && !is_switching_point) {
      EXPECT_TRUE(has_last_frame_[1] && has_last_frame_[layer]) << frame_count_;
    }
    if (!is_admitted) {
      EXPECT_GT(layer, 0);
    }
    return has_last_frame_.at(layer) = is_admitted;
  }

  int count_admitted_frames(uint32_t frame_rate) {
    for (int index = 0; index < 40; ++index) add_frame(frame_rate);
    int count = 0;
    for (int index = 0; index < 40; ++index) count += add_frame(frame_rate);
    return count;
  }

  TemporalFilter filter_;
  size_t frame_count_ = 0;
  uint32_t timestamp_ = UINT32_MAX - 90'000;
  std::array<bool, 3> has_last_frame_{};
};

TEST_F(TemporalFilterTest, HalvesOnlyAFastStreamAndOnlyWhileEnabled) {
  EXPECT_EQ(count_admitted_frames(30), 40);
  filter_.set_enabled(true);
  EXPECT_EQ(count_admitted_frames(30), 20);
  EXPECT_EQ(count_admitted_frames(15), 40);
  EXPECT_EQ(count_admitted_frames(20), 20);
  filter_.set_enabled(false);
  EXPECT_EQ(count_admitted_frames(30), 40);
}

TEST_F(TemporalFilterTest, EveryAdmittedFrameIsDecodableWheneverTheSettingChanges) {
  std::mt19937 random(1);
  for (int index = 0; index < 20'000; ++index) {
    if (random() % 5 == 0) filter_.set_enabled(random() % 2 == 0);
    if (random() % 50 == 0) frame_count_ = 0;
    add_frame(random() % 4 == 0 ? 10 : 60);
  }
}

}  // namespace
}  // namespace listcast::rtp
