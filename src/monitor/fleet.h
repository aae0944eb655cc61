#pragma once

#include <map>
#include <memory>
#include <set>

#include "admin/periodic_task.h"
#include "monitor/cluster_access.h"
#include "monitor/event_key.h"
#include "monitor/relay_poller.h"

namespace listcast::monitor {

// The current state of all relays and gateways of one cluster file. Each is polled by its own
// thread, so a dead site delays no other node's verdicts. Thread-safe.
class Fleet {
 public:
  // Continues the polls and keeps the observations of `previous`, the fleet before a reload. If it
  // throws, `previous` is unchanged.
  Fleet(ClusterAccess access, Duration poll_interval, const Fleet* previous = nullptr);
  ~Fleet();

  const ClusterAccess& get_access() const { return access_; }
  const RelayPoller& get_poller(const std::string& relay_name) const {
    return nodes_.at(relay_name)->poller;
  }

  // Returns the active verdicts: relays and relay links before home links, then by falling loss.
  nlohmann::json list_verdicts() const;
  // Returns the sender and the receiver of each link that list_verdicts names as `unreachable`.
  std::set<std::pair<std::string, std::string>> list_dead_links() const;
  // Returns how many home-link verdicts list_verdicts leaves out, the mildest of each relay.
  size_t count_omitted_verdicts() const;
  // Returns the nodes that may run, but whose events up to `until` this monitor cannot read: the
  // relays that a neighbor hears, also if the cluster file lacks them, and the gateways that have
  // not failed. If no relay answers, they count like gateways.
  std::vector<std::string> list_unread_nodes(double until) const;
  // Whether so many relays are unread that any failed poll may be this monitor's fault.
  bool has_path_fault() const;
  // Whether half of the relays fail their polls. Their failure looks like a cut of this monitor.
  bool may_be_cut_off() const;
  // Returns, for each node that answers, the period in which it has done so without a pause.
  std::map<std::string, Period> list_answer_periods() const;
  // Returns the events to store since the previous call. Only one thread calls it.
  nlohmann::json take_events();
  // Describes the events that take_events has returned. The same thread calls it.
  ReadPositions list_read_positions() const;
  // Returns the calls that have come to a relay since the previous call.
  std::vector<CallId> take_new_calls();

 private:
  struct Node {
    RelayPoller poller;
    std::optional<admin::PeriodicTask> task;
  };
  struct RemovedNode {
    std::shared_ptr<Node> node;
    TimePoint removal_time;
  };
  // The latest report of each episode whose cause is undecided, by key and start second.
  using EventMap = std::map<std::pair<std::string, int64_t>, nlohmann::json>;

  void start_polls(Duration poll_interval, const Fleet* previous);
  void remove_nodes(const Fleet& previous);
  // Returns a reachable relay in the site of a removed one, and one in another site.
  std::vector<admin::AdminClient> list_witnesses(const Fleet& previous,
                                                 const std::string& removed_name) const;
  // Also finds a removed node.
  RelayPoller* find_poller(const std::string& name) const;
  void update_verdict_limits();
  // Makes the silences undecided again whose relay's failure one of `events` refutes.
  void review_explained_silences(const nlohmann::json& events);
  // Returns the cause of a relay link's congestion, and nothing for other events.
  std::optional<Cause> explain_congestion(const nlohmann::json& event) const;
  // For a relay's `event` about the attachment of a browser's member, names the gateway link and
  // returns kOther, or returns that the gateway is or may be the cause. Otherwise returns nothing.
  std::optional<Cause> explain_browser_event(nlohmann::json& event) const;
  Cause explain_gateway_isolation(const nlohmann::json& event) const;

  ClusterAccess access_;
  std::shared_ptr<SharedObservations> shared_;
  std::shared_ptr<EventMap> undecided_events_;
  // The silent links that a relay's failure explains, while that can still be refuted.
  std::shared_ptr<EventMap> explained_silences_;
  std::map<std::string, std::shared_ptr<Node>> nodes_;
  std::map<std::string, RemovedNode> removed_nodes_;
  std::optional<admin::PeriodicTask> limit_task_;
};

}  // namespace listcast::monitor
