#pragma once

#include <optional>

#include "base/time.h"
#include "telemetry/types.h"
#include "wire/records.h"

namespace listcast::relay {

// How far a worker is behind its sockets. Its driver measures this before each batch.
struct Backlog {
  // The time since the sockets were last empty, not counting planned sleep.
  Duration age{};
  // The used fraction of the fuller receive buffer.
  double buffer_fill = 0;
  // The waiting datagrams arrived before or during a pause of the process.
  bool is_stale = false;
};

// Drops video under overload, so that audio, control and liveness survive. It sheds whole tracks,
// because a decoder can use a complete track but not a thinned one.
class LoadShedder {
 public:
  void set_backlog(TimePoint now, const Backlog& backlog);

  // Returns why the record must be dropped, if it must.
  std::optional<telemetry::DropReason> check_record(const wire::MediaHeader& header) const {
    if (backlog_.is_stale) return telemetry::DropReason::kExpired;
    if (shed_level_ == 0 || header.media_class != wire::MediaClass::kVideo) return std::nullopt;
    const uint64_t hash =
        (to_integer(header.call) + to_integer(header.sender)) * 0x9e3779b97f4a7c15ULL;
    if (static_cast<int>(hash >> 58) >= shed_level_) return std::nullopt;
    return telemetry::DropReason::kOverload;
  }

 private:
  Backlog backlog_;
  TimePoint window_start_;
  Duration min_window_age_{};
  Duration max_window_age_{};
  int standing_window_count_ = 0;
  TimePoint overload_end_ = TimePoint::min();
  // Of 64 groups of senders, how many are shed because of standing delay, and how many right now.
  int steady_level_ = 0;
  int shed_level_ = 0;
};

}  // namespace listcast::relay
