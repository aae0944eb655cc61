// Translates resolved fault targets into emulator rules and history records.
#pragma once

#include "lab/history/events.h"
#include "lab/network/link_faults.h"
#include "lab/timeline/target_resolver.h"

namespace listcast::lab {

// Makes the sides disjoint: an endpoint on both stays on side a, unless side b is the leader.
// Each side is the union of its targets.
std::pair<ResolvedTarget, ResolvedTarget> separate_sides(const std::vector<ResolvedTarget>& side_a,
                                                         const std::vector<ResolvedTarget>& side_b);

// Drops everything from `sources` to `destinations`.
LinkRule create_partition_rule(const ClusterLayout& layout, size_t fault_index,
                               const ResolvedTarget& sources, const ResolvedTarget& destinations);

// For link_loss, link_delay and link_rate. Throws StepError if `target` is not a set of links.
LinkRule create_link_rule(const ClusterLayout& layout, size_t fault_index, const Fault& fault,
                          const ResolvedTarget& target);

history::Endpoints describe_endpoints(const ClusterLayout& layout, const ResolvedTarget& target);
std::vector<history::Hop> describe_hops(const ClusterLayout& layout, const ResolvedTarget& target);

}  // namespace listcast::lab
