#pragma once

#include <map>
#include <mutex>

#include "monitor/cluster_access.h"
#include "monitor/history.h"

namespace listcast::monitor {

// Asks the directory for the names of calls that appear in events, while those calls still exist.
// Its request rate does not depend on how many calls are affected. Thread-safe.
class CallResolver {
 public:
  // The interval between two calls of resolve_batch.
  static constexpr Duration kInterval = 2s;

  void request_names(TimePoint now, const nlohmann::json& events);
  // Sends at most one request to each directory node, and stores the answers.
  void resolve_batch(TimePoint now, const ClusterAccess& access, History& history);

 private:
  struct Entry {
    TimePoint request_time;
    // The earliest time of the next lookup. New calls have the default, and so come first.
    TimePoint lookup_time;
    bool is_requested = false;
  };

  std::vector<std::string> select_batch(TimePoint now);

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;  // By call_id
};

}  // namespace listcast::monitor
