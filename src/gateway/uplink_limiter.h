#pragma once

#include "base/token_bucket.h"

namespace listcast::gateway {

// Bounds the work that one browser's packets cause on its thread. No relay polices those for the
// other browsers of the same gateway. The limits are those of relay::UplinkPolicer in a call of 12.
class UplinkLimiter {
 public:
  bool admit_packet(TimePoint now, bool is_video, size_t size) {
    return is_video ? video_.try_consume(now, std::max(size, kMinVideoCost))
                    : audio_.try_consume(now, std::max(size, kMinAudioCost));
  }

 private:
  // In bytes. A smaller packet costs as much.
  static constexpr size_t kMinAudioCost = 250;
  static constexpr size_t kMinVideoCost = 500;

  TokenBucket audio_{/*tokens_per_second=*/500e3, /*capacity=*/1e6};
  TokenBucket video_{/*tokens_per_second=*/4.5e6, /*capacity=*/4.5e6};
};

}  // namespace listcast::gateway
