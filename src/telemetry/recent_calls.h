#pragma once

#include <absl/container/flat_hash_map.h>

#include "telemetry/snapshot.h"

namespace listcast::telemetry {

// Longer than the probe interval of every track.
inline constexpr Duration kProbeEvidenceTimeout = 3s;

// A set of calls with a timeout. By default, the calls whose media crosses a hop, according to
// their probes. Forwarding never reads it.
class RecentCalls {
 public:
  RecentCalls() = default;
  explicit RecentCalls(Duration timeout) : timeout_(timeout) {}

  void add_call(TimePoint now, CallId call) {
    if (add_times_.size() < kMaxListedCallCount || has_call(call)) add_times_[call] = now;
  }

  void add_calls(TimePoint now, const RecentCalls& other) {
    for (const auto& [call, time] : other.add_times_) add_call(now, call);
  }

  void remove_idle_calls(TimePoint now) {
    absl::erase_if(add_times_, [&](const auto& entry) { return now - entry.second > timeout_; });
  }

  bool has_call(CallId call) const { return add_times_.contains(call); }

  void copy_calls(CallSet& calls) const {
    for (const auto& [call, time] : add_times_) insert_call(call, calls);
  }

 private:
  Duration timeout_ = kProbeEvidenceTimeout;
  absl::flat_hash_map<CallId, TimePoint> add_times_;
};

}  // namespace listcast::telemetry
