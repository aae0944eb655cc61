#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"
#include "link/path_mtu.h"

namespace listcast::link {

// Keeps the bytes of every 2 s below a rate, also when that rate is learned only after a burst has
// exceeded it. A token bucket cannot: it neither remembers the burst nor bounds a window exactly.
class MeanRateLimiter {
 public:
  static constexpr Duration kWindow = 2s;

  // In bits per second; 0 is no limit. `reserved_rate` is what will be sent without asking.
  void set_limit(TimePoint now, double rate, double reserved_rate) {
    advance_time(now);
    slot_limit_ = rate / 8 * to_seconds(kSlotDuration);
    slot_reserve_ = std::min(reserved_rate / 8 * to_seconds(kSlotDuration), slot_limit_);
    update_allowance();
  }
  bool is_limiting() const { return slot_limit_ > 0; }

  void count_bytes(TimePoint now, size_t size) {
    advance_time(now);
    sizes_[0] += static_cast<uint32_t>(size);
    allowance_ -= static_cast<double>(size);
  }
  // What was sent before `time` no longer counts.
  void forget_bytes(TimePoint time) {
    for (size_t index = 0; index < sizes_.size(); ++index) {
      if (slot_end_ - static_cast<int64_t>(index) * kSlotDuration <= time) sizes_[index] = 0;
    }
  }
  // Both require is_limiting().
  double get_allowance(TimePoint now) {
    advance_time(now);
    return allowance_;
  }
  TimePoint get_release_time() const { return allowance_ < 0 ? slot_end_ : TimePoint::min(); }

 private:
  static constexpr Duration kSlotDuration = 20ms;

  void advance_time(TimePoint now) {
    if (now < slot_end_) return;
    const int64_t count = (now - slot_end_) / kSlotDuration + 1;
    slot_end_ += count * kSlotDuration;
    std::fill(sizes_.begin(), std::shift_right(sizes_.begin(), sizes_.end(), count), 0);
    if (is_limiting()) update_allowance();
  }
  // Every window that includes the current slot must fit, with the reserve for its future slots,
  // and with the record that any allowance admits.
  void update_allowance() {
    double size = slot_reserve_ * static_cast<double>(sizes_.size());
    double max_size = 0;
    for (const uint32_t slot_size : sizes_) {
      max_size = std::max(max_size, size + slot_size);
      size += slot_size - slot_reserve_;
    }
    allowance_ =
        slot_limit_ * static_cast<double>(sizes_.size() - 1) - max_size - 2 * PathMtu::kMaxMtu;
  }

  // Newest first. One more slot covers a window that starts within one.
  std::array<uint32_t, kWindow / kSlotDuration + 1> sizes_{};
  TimePoint slot_end_;
  // In bytes.
  double slot_limit_ = 0;
  double slot_reserve_ = 0;
  double allowance_ = 0;
};

}  // namespace listcast::link
