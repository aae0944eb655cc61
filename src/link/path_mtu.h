#pragma once

#include <span>

#include "base/time.h"

namespace listcast::link {

// Path MTU discovery without ICMP, after RFC 8899. Sizes include the IP and UDP headers.
class PathMtu {
 public:
  static constexpr size_t kBaseMtu = 1280;
  static constexpr size_t kMaxMtu = 1500;

  // Audio gains nothing from larger datagrams.
  static bool gains_from_search(bool is_priority, size_t record_size) {
    return !is_priority || record_size > kBaseMtu;
  }

  size_t get_mtu() const { return mtu_; }
  TimePoint get_deadline() const { return probe_time_; }

  // Starts a search unless one ran recently. Only sessions that carry media search.
  void handle_media(TimePoint now) {
    if (now >= next_search_time_ && probe_time_ == kNever) begin_round(now, /*verifies=*/false);
  }
  // Checks that the path still carries the current size. A path that does not loses every full
  // datagram, so each check that succeeds doubles the time until the next, unless `is_severe`.
  void handle_loss(TimePoint now, bool is_severe);
  void handle_acknowledgement(size_t size);

  // A search is optional traffic, but a check of the current size is not.
  void postpone_search(TimePoint time) {
    if (!is_verifying_) probe_time_ = std::max(probe_time_, time);
  }
  // Returns the sizes to probe now, valid until the next call.
  std::span<const size_t> select_probes(TimePoint now, Duration rtt);

 private:
  void begin_round(TimePoint now, bool verifies);

  size_t mtu_ = kBaseMtu;
  TimePoint probe_time_ = kNever;
  TimePoint next_search_time_ = TimePoint::min();
  TimePoint verification_time_ = TimePoint::min();
  uint8_t verification_count_ = 0;
  uint8_t remaining_attempt_count_ = 0;
  bool is_verifying_ = false;
};

}  // namespace listcast::link
