#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "base/ids.h"
#include "base/time.h"
#include "monitor/cluster_access.h"
#include "monitor/member_names.h"

namespace listcast::monitor {

// Asks the directory for the names of the calls that relays report, while it still knows them.
// Its request rate does not depend on how many calls are affected. Thread-safe.
class CallResolver {
 public:
  // The interval between two calls of resolve_batch.
  static constexpr Duration kInterval = 1s;

  // The calls of events come first, and are looked up again for their later members.
  void request_event_calls(TimePoint now, const nlohmann::json& events);
  void request_calls(TimePoint now, const std::vector<CallId>& calls);
  // Sends at most one request to each directory node, and passes each answer's calls on. Returns
  // the ids of the events' calls that a majority of the directory does not know.
  std::vector<std::string> resolve_batch(
      TimePoint now, const ClusterAccess& access,
      const std::function<void(const nlohmann::json& calls)>& handle_calls);
  // Forgets the calls that nothing has requested for long.
  void remove_idle_calls(TimePoint now);
  // Adds the known call names and member identities to an array of events.
  void add_names(nlohmann::json& events) const;
  // Erases the `unreachable` verdicts on the home links of members that have left.
  void erase_former_member_silences(nlohmann::json& verdicts) const;

 private:
  struct Entry {
    TimePoint request_time;
    // The earliest time of the next lookup. A first event resets it, and so comes first. So does
    // a member that no earlier event has named, and each silence of a member, which may have left.
    TimePoint lookup_time;
    bool is_requested = false;
    bool has_events = false;
    // Each with the start of its silence in Unix seconds, or 0.
    std::set<std::pair<uint32_t, int64_t>> event_members;
    std::optional<CallNames> names;
  };

  std::vector<std::string> select_batch(TimePoint now);
  // Moves those of the `former_members` of `call` that an event names to its `members`.
  void add_former_event_members(nlohmann::json& call);
  const CallNames* find_names(const std::string& call_id) const;

  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;  // By call_id
};

}  // namespace listcast::monitor
