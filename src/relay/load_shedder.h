#pragma once

#include <optional>

#include "base/time.h"
#include "telemetry/types.h"
#include "wire/records.h"

namespace listcast::relay {

// How far a worker is behind its sockets. Its driver measures this before each batch.
struct Backlog {
  // How long the oldest unread datagram may have waited.
  Duration age{};
  // The used fraction of the fuller receive buffer.
  double buffer_fill = 0;
  // The waiting datagrams arrived before or during a pause of the process.
  bool is_stale = false;
  // They arrived while the worker sent nothing for so long that its clients may have failed over.
  bool is_starved = false;
  // Cumulative: datagrams that were malformed or not authentic.
  uint64_t invalid_datagram_count = 0;
};

// Drops video under overload, so that audio, control and liveness survive. It sheds whole tracks,
// because a decoder can use a complete track but not a thinned one. As in PIE (RFC 8033), a
// proportional-integral controller holds the queue delay at a target, after a burst allowance.
class LoadShedder {
 public:
  void set_backlog(TimePoint now, const Backlog& backlog);

  // Returns why the record must be dropped, if it must.
  std::optional<telemetry::DropReason> check_record(const wire::MediaHeader& header) const {
    if (is_stale_) return telemetry::DropReason::kExpired;
    if (header.media_class != wire::MediaClass::kVideo) return std::nullopt;
    if (is_starved_) return telemetry::DropReason::kOverload;
    if (shed_fraction_ <= 0) return std::nullopt;
    const uint64_t hash =
        (to_integer(header.call) + to_integer(header.sender)) * 0x9e3779b97f4a7c15ULL;
    if (static_cast<double>(hash >> 32) >= shed_fraction_ * 0x1p32) return std::nullopt;
    return telemetry::DropReason::kOverload;
  }

  // Whether the worker has recently shed nearly all video, or any because of a flood of invalid
  // datagrams. Its calls should then leave.
  bool is_saturated(TimePoint now) const { return now < saturation_end_; }

 private:
  void update_controller(Duration delay, Duration elapsed);

  bool is_stale_ = false;
  bool is_starved_ = false;
  bool is_flooded_ = false;
  TimePoint below_target_time_;
  TimePoint window_start_;
  Duration min_window_age_{};
  Duration used_burst_allowance_{};
  uint64_t invalid_datagram_count_ = 0;  // At window_start_
  TimePoint saturation_start_ = kNever;
  TimePoint saturation_end_ = TimePoint::min();
  // Fractions of the senders.
  double integral_term_ = 0;
  double shed_fraction_ = 0;
};

}  // namespace listcast::relay
