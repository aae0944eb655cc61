#pragma once

#include <map>
#include <set>
#include <stdexcept>
#include <string>

#include "lab/timeline/traffic_view.h"

namespace listcast::lab {

struct ResolvedTarget {
  std::vector<EndpointIndex> nodes;
  std::vector<uint32_t> participants;
  std::vector<Link> links;
  // If set, the target is this direction of the home links of `participants`.
  std::optional<Direction> home_link_direction;
  bool is_leader = false;
};

// A step cannot run as the scenario says. The run continues, but is invalid.
class StepError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Selects the nodes, links or participants of a target from the state at the time of the call.
class TargetResolver {
 public:
  TargetResolver(const Scenario& scenario, const ClusterLayout& layout,
                 const Population& population, const TrafficView& traffic);

  // Throws StepError if nothing matches.
  ResolvedTarget resolve_target(const Target& target);

  // The nodes that are killed or paused. `select` passes over them.
  std::set<EndpointIndex> stopped_nodes;

 private:
  void index_aliases(const Target& target);
  const ResolvedTarget& resolve_alias(const std::string& alias);
  ResolvedTarget select_target(const Target& target);
  std::vector<EndpointIndex> list_nodes(
      const std::function<bool(const NodeLayout&)>& is_match) const;
  std::vector<EndpointIndex> select_servers(const Target& target);
  std::vector<Link> select_links(const Target& target) const;
  size_t select_leader_site() const;
  std::vector<uint32_t> select_participants(const Target& target);

  const ClusterLayout& layout_;
  const Population& population_;
  const TrafficView& traffic_;
  emulation::FastRandom random_;
  std::map<std::string, const Target*> definitions_;
  std::map<std::string, ResolvedTarget> results_;
  // Aliases that were used before their defining step ran. That step reuses the result.
  std::set<std::string> early_aliases_;
};

}  // namespace listcast::lab
