#pragma once

#include <list>
#include <map>

#include "monitor/cluster_access.h"
#include "monitor/periodic_task.h"
#include "monitor/relay_poller.h"

namespace listcast::monitor {

// The current state of all relays of one cluster file. Each relay is polled by its own thread, so a
// dead site delays no other relay's verdicts. Thread-safe.
class Fleet {
 public:
  Fleet(ClusterAccess access, Duration poll_interval);
  ~Fleet();

  const ClusterAccess& get_access() const { return access_; }
  const RelayPoller& get_poller(const std::string& relay_name) const {
    return pollers_.at(relay_name);
  }

  // Returns the active verdicts: relays and relay links before home links, then by falling loss.
  nlohmann::json list_verdicts() const;
  // Returns how many home-link verdicts list_verdicts leaves out, the mildest of each relay.
  size_t count_omitted_verdicts() const;
  // Returns the events to store since the previous call.
  nlohmann::json take_events();

 private:
  void update_verdict_limits();
  // A dead relay is one verdict, not one per neighbor.
  bool is_redundant(const nlohmann::json& event) const;
  void append_events(const std::string& relay_name, nlohmann::json relay_events,
                     nlohmann::json& events) const;

  ClusterAccess access_;
  std::map<std::string, RelayPoller> pollers_;
  std::list<PeriodicTask> tasks_;
};

}  // namespace listcast::monitor
