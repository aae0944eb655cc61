#pragma once

#include <algorithm>

#include "base/time.h"

namespace listcast::node {

// Sizes a relay's kernel send buffers so that its batches fit the interface queue. A socket is
// charged for its datagrams until they leave that queue, so a small buffer turns an overflow, which
// is silent, into backpressure. TCP Small Queues works the same way.
class SendBufferSizer {
 public:
  static constexpr int kMaxSize = 4 * 1024 * 1024;

  // Takes whether an interface has dropped outbound packets since the previous call, and returns
  // the size for SO_SNDBUF.
  int update_size(TimePoint now, bool has_drops) {
    if (has_drops) {
      size_ = std::clamp(size_ / 2, kMinSize, kSizeAfterFirstDrop);
      change_time_ = now;
    } else if (now >= change_time_ + kGrowthInterval) {
      size_ = std::min(size_ + size_ / 4, kMaxSize);
      change_time_ = now;
    }
    return size_;
  }

 private:
  // The kernel doubles these: about ten datagrams, and one batch of the maximum size.
  static constexpr int kMinSize = 8 * 1024;
  static constexpr int kSizeAfterFirstDrop = 32 * 1024;
  // The drops may have been another process's, so the limit is relaxed again.
  static constexpr Duration kGrowthInterval = 60s;

  int size_ = kMaxSize;
  TimePoint change_time_;
};

}  // namespace listcast::node
