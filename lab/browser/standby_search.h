// A port of web/client/standby_search.ts. Times are those of a session's ticks.
#pragma once

#include "lab/browser/cluster_probe.h"

namespace listcast::browser {

// Probes the gateways that would be a better standby than the one that a failure has left.
class StandbySearch {
 public:
  // Both outlive the object.
  StandbySearch(Page& page, GatewayList& gateways) : page_(page), gateways_(gateways) {}

  // Called in each tick in which both connections work. Returns the better gateway once it has
  // answered, and otherwise "".
  std::string take_better_url(TimePoint now, const std::string& active_url,
                              const std::string& standby_url, const std::string& record);
  // The gateways seem to be overloaded.
  void postpone_probe(TimePoint now);
  // The session has another active gateway.
  void reset();

 private:
  void schedule_probe(TimePoint now, Duration min_delay);

  Page& page_;
  GatewayList& gateways_;
  // Since when the standby has not been of the best kind.
  TimePoint start_time_ = kNever;
  TimePoint probe_time_;
  std::optional<ClusterProbe> probe_;
};

}  // namespace listcast::browser
