#pragma once

#include <absl/container/flat_hash_map.h>

#include "telemetry/snapshot.h"

namespace listcast::telemetry {

// Longer than the probe interval of every track.
inline constexpr Duration kProbeEvidenceTimeout = 3s;

// The calls whose media crosses a hop, according to their probes. Forwarding never reads it.
class RecentCalls {
 public:
  void add_call(TimePoint now, CallId call) {
    if (probe_times_.size() < kMaxListedCallCount || has_call(call)) probe_times_[call] = now;
  }

  void remove_idle_calls(TimePoint now) {
    absl::erase_if(probe_times_,
                   [&](const auto& entry) { return now - entry.second > kProbeEvidenceTimeout; });
  }

  bool has_call(CallId call) const { return probe_times_.contains(call); }

  void copy_calls(CallSet& calls) const {
    for (const auto& [call, time] : probe_times_) insert_call(call, calls);
  }

 private:
  absl::flat_hash_map<CallId, TimePoint> probe_times_;
};

}  // namespace listcast::telemetry
