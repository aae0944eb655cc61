#pragma once

#include <list>
#include <map>
#include <memory>

#include "monitor/cluster_access.h"
#include "monitor/periodic_task.h"
#include "monitor/relay_poller.h"

namespace listcast::monitor {

// The current state of all relays and gateways of one cluster file. Each is polled by its own
// thread, so a dead site delays no other node's verdicts. Thread-safe.
class Fleet {
 public:
  Fleet(ClusterAccess access, Duration poll_interval);
  ~Fleet();

  const ClusterAccess& get_access() const { return access_; }
  const RelayPoller& get_poller(const std::string& relay_name) const {
    return *pollers_.at(relay_name);
  }

  // Returns the active verdicts: relays and relay links before home links, then by falling loss.
  nlohmann::json list_verdicts() const;
  // Returns how many home-link verdicts list_verdicts leaves out, the mildest of each relay.
  size_t count_omitted_verdicts() const;
  // Returns the events to store since the previous call. Only one thread calls it.
  nlohmann::json take_events();
  // Returns the calls that have come to a relay since the previous call.
  std::vector<CallId> take_new_calls();

 private:
  void update_verdict_limits();
  // Returns the relay that a failover or a silent link may be due to. Null for other events.
  RelayPoller* find_suspect(const nlohmann::json& event) const;
  // Returns the cause of a relay link's congestion, and nothing for other events.
  std::optional<Cause> explain_congestion(const nlohmann::json& event) const;
  // For a relay's `event` about the attachment of a browser's member, names the gateway link and
  // returns kOther, or returns that the gateway is or may be the cause. Otherwise returns nothing.
  std::optional<Cause> explain_browser_event(nlohmann::json& event) const;
  void add_moved_calls(nlohmann::json& event) const;

  ClusterAccess access_;
  BrowserIndex browsers_;
  std::map<std::string, std::unique_ptr<RelayPoller>> pollers_;
  // The latest report of each episode whose cause is undecided, by key and start second.
  std::map<std::pair<std::string, int64_t>, nlohmann::json> undecided_events_;
  std::list<PeriodicTask> tasks_;
};

}  // namespace listcast::monitor
