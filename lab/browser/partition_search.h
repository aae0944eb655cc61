// A port of web/client/partition_search.ts. All times are those of a session's ticks.
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "lab/browser/network.h"

namespace listcast::browser {

// Looks for a gateway that reaches the cluster while the active one does not.
class PartitionSearch {
 public:
  PartitionSearch(TimePoint now, Network& network, std::string active_url)
      : network_(network), active_url_(std::move(active_url)), start_time_(now) {}

  bool is_ongoing(TimePoint now) const;
  // Takes a `partitioned` message. `urls` are all gateways, in the order of preference.
  void add_report(TimePoint now, const std::vector<std::string>& urls, const std::string& record);
  void poll_probes(TimePoint now);
  // Returns the gateway to move to, once. Empty if there is none.
  std::string take_target_url() { return std::exchange(target_url_, {}); }

 private:
  struct Probe {
    std::string url;
    // Null once the probe has ended.
    std::unique_ptr<WebSocket> socket;
    TimePoint start_time;
    // Absent without an answer.
    std::optional<bool> reaches_cluster;
  };

  void start_probe(TimePoint now, const std::string& url);
  void poll_probe(TimePoint now, Probe& probe);

  Network& network_;
  std::string active_url_;
  std::string record_;
  std::string target_url_;
  TimePoint start_time_;
  TimePoint report_time_;
  TimePoint round_time_;
  std::set<std::string> probed_urls_;
  // Of the current round.
  std::vector<Probe> probes_;
};

}  // namespace listcast::browser
