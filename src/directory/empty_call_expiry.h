#pragma once

#include <absl/container/flat_hash_map.h>

#include "directory/proposer.h"

namespace listcast::directory {

// Ends each created call that has stayed empty until its CallValue.scheduled_end_ms.
class EmptyCallExpiry {
 public:
  EmptyCallExpiry(NodeContext& context, Proposer& proposer);

  // The register may have a new value.
  void handle_value(Shard& shard, const std::string& call_name);
  void handle_timeout();
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  void schedule_check(const std::string& call_name, TimePoint time);

  NodeContext& context_;
  Proposer& proposer_;
  // The time of each call's only timer that counts.
  absl::flat_hash_map<std::string, TimePoint> check_times_;
  TimerQueue<std::string> timers_;
};

}  // namespace listcast::directory
