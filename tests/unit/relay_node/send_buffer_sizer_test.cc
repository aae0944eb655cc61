#include "node/send_buffer_sizer.h"

#include <gtest/gtest.h>

namespace listcast::node {
namespace {

class SendBufferSizerTest : public testing::Test {
 protected:
  static constexpr Duration kSampleInterval = 200ms;

  // Both return the last size.
  int add_samples(Duration duration, SendBufferSizer::Sample sample) {
    int size = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      own_loss_count_ += sample.has_drops ? 1 : 0;
      sample.own_loss_count = own_loss_count_;
      size = sizer_.update_size(now_ += kSampleInterval, sample);
    }
    return size;
  }
  int overflow_queue(Duration duration) {
    return add_samples(duration, {.has_drops = true, .is_video_late = true});
  }

 private:
  SendBufferSizer sizer_;
  TimePoint now_{1h};
  uint64_t own_loss_count_ = 0;
};

TEST_F(SendBufferSizerTest, SizeReturnsAfterEachOverflowIfVideoIsLateBesideAnEmptyQueue) {
  for (const Duration duration : {200ms, 1000ms, 10000ms, 1000ms}) {
    EXPECT_LE(overflow_queue(duration), 32 * 1024);
    EXPECT_EQ(add_samples(3s, {.is_video_late = true}), SendBufferSizer::kMaxSize);
  }
}

TEST_F(SendBufferSizerTest, SizeStaysWhileTheInterfaceIsSaturated) {
  const int size = overflow_queue(kSampleInterval);
  EXPECT_EQ(add_samples(9s, {.queue_size = 60'000, .is_video_late = true}), size);
  EXPECT_EQ(add_samples(3s, {.is_video_late = true}), SendBufferSizer::kMaxSize);
}

TEST_F(SendBufferSizerTest, SizeThatDelaysNoVideoReturnsLaterAfterAFailedTrial) {
  const int size = overflow_queue(kSampleInterval);
  EXPECT_EQ(add_samples(9s, {}), size);
  EXPECT_EQ(add_samples(12s, {}), SendBufferSizer::kMaxSize);
  EXPECT_EQ(overflow_queue(kSampleInterval), size);
  EXPECT_EQ(add_samples(59s, {}), size);
  EXPECT_EQ(add_samples(62s, {}), SendBufferSizer::kMaxSize);
}

}  // namespace
}  // namespace listcast::node
