// A port of web/client/partition_search.ts.
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "lab/browser/cluster_probe.h"

namespace listcast::browser {

// Looks for a gateway that reaches the cluster while the active one does not.
class PartitionSearch {
 public:
  // `page` outlives the search. Times are those of the session's ticks.
  PartitionSearch(TimePoint now, Page& page, std::string active_url)
      : page_(page), active_url_(std::move(active_url)), start_time_(now), report_time_(now) {}

  bool is_ongoing(TimePoint now) const;
  // `report` is a `partitioned` message. `urls` are all gateways, in the order of preference.
  void add_report(TimePoint now, const nlohmann::json& report, const std::vector<std::string>& urls,
                  const std::string& record);
  void poll_probes(TimePoint now);
  // Returns the gateway to move to once, and otherwise an empty string.
  std::string take_target_url() { return std::exchange(target_url_, {}); }
  // Whether it has found a gateway that reaches the cluster while the active one does not.
  bool has_found_partition() const { return has_found_partition_; }

 private:
  // Returns whether a round is due, and then schedules the next.
  bool take_round(TimePoint now, const nlohmann::json& report);
  bool is_better_gateway(const ClusterProbe& probe) const;

  Page& page_;
  std::string active_url_;
  TimePoint start_time_;
  TimePoint report_time_;
  TimePoint round_time_;
  std::optional<TimePoint> read_time_;
  std::string record_;
  // Of a call whose members all hear each other.
  std::optional<uint64_t> roster_version_;
  // The latest gateway that has read the roster.
  std::string reader_url_;
  std::set<std::string> probed_urls_;
  // Of the current round.
  std::vector<ClusterProbe> probes_;
  std::string target_url_;
  bool has_found_partition_ = false;
};

}  // namespace listcast::browser
