#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace listcast::node {

// Sizes a relay's kernel send buffers so that its batches fit the interface queue. A socket is
// charged for its datagrams until they leave that queue, so a small buffer turns an overflow, which
// is silent, into backpressure. TCP Small Queues works the same way.
//
// A socket is also charged while the device holds its datagrams, so a small buffer limits the
// throughput of a fast interface. The queue is then empty, and the size is restored at once.
class SendBufferSizer {
 public:
  static constexpr int kMaxSize = 4 * 1024 * 1024;

  struct Sample {
    // Whether an interface has dropped outbound packets of any process since the previous sample.
    bool has_drops = false;
    // How many of the relay's own have been lost there in total, which is known up to 1 s later.
    uint64_t own_loss_count = 0;
    // The bytes that wait in the fullest interface queue.
    uint64_t queue_size = 0;
    // Whether a thread has been behind with its video, or has shed some.
    bool is_video_late = false;
  };

  // Returns the size for SO_SNDBUF.
  int update_size(TimePoint now, const Sample& sample) {
    has_drops_at_size_ |= sample.has_drops;
    if (sample.has_drops || sample.queue_size >= static_cast<uint64_t>(size_) / 2)
      queue_use_time_ = now;
    if (std::exchange(own_loss_count_, sample.own_loss_count) < sample.own_loss_count &&
        std::exchange(has_drops_at_size_, false)) {
      reduce_size(now);
    } else if (size_ < kMaxSize) {
      if (sample.is_video_late && now >= queue_use_time_ + kIdleQueueDuration)
        growth_interval_ = 0ns;
      if (now >= change_time_ + growth_interval_) increase_size(now);
    }
    return size_;
  }

 private:
  // The kernel doubles these: about ten datagrams, and one batch of the maximum size.
  static constexpr int kMinSize = 8 * 1024;
  static constexpr int kSizeAfterFirstDrop = 32 * 1024;
  // Several samples. A saturated interface has a queue in most of them.
  static constexpr Duration kIdleQueueDuration = 700ms;
  // A size that delays no video still costs processor time, so larger ones are tried. A trial
  // can cost drops, and is rarer once one has.
  static constexpr Duration kFirstTrialInterval = 10s;
  static constexpr Duration kRepeatedTrialInterval = 60s;

  void reduce_size(TimePoint now) {
    const bool has_trial_failed = now < growth_time_ + kRepeatedTrialInterval;
    growth_interval_ = has_trial_failed ? kRepeatedTrialInterval : kFirstTrialInterval;
    size_ = std::clamp(size_ / 2, kMinSize, kSizeAfterFirstDrop);
    change_time_ = now;
  }

  void increase_size(TimePoint now) {
    size_ = std::min(2 * size_, kMaxSize);
    growth_interval_ /= 2;
    change_time_ = growth_time_ = now;
  }

  int size_ = kMaxSize;
  Duration growth_interval_{};
  TimePoint change_time_;
  TimePoint growth_time_ = TimePoint::min();
  // When an interface queue last dropped packets, or held a large part of a buffer.
  TimePoint queue_use_time_;
  bool has_drops_at_size_ = false;
  uint64_t own_loss_count_ = 0;
};

}  // namespace listcast::node
