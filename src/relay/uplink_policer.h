#pragma once

#include <array>

#include "base/token_bucket.h"
#include "wire/records.h"

namespace listcast::relay {

// Limits and weighs what one attachment sends, per media class.
class UplinkPolicer {
 public:
  // The interval at which the owner calls decay_weights.
  static constexpr Duration kDecayInterval = 500ms;

  UplinkPolicer();

  // Sets the weight of `record`, and returns whether it is within its limit.
  bool admit_record(TimePoint now, wire::MediaRecord& record);
  // Padding that the client requests counts as its video.
  bool admit_padding(TimePoint now, size_t size);
  void decay_weights();

  // The copies that the attachment has requested, decayed by decay_count.
  uint32_t get_copy_count() const;
  static void decay_count(uint32_t& count);
  // Returns the rate of a decayed `count` that began `age` ago.
  static double compute_rate(uint32_t count, Duration age);

 private:
  struct ClassState {
    TokenBucket limiter;
    // Decays exponentially.
    uint32_t copy_count = 0;
    // The time that `copy_count` covers by the next decay.
    float averaged_seconds = 0;
    uint8_t weight = 0;
  };

  std::array<ClassState, 3> classes_;  // Indexed by MediaClass
  TokenBucket notice_limiter_;
};

}  // namespace listcast::relay
