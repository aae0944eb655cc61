#pragma once

#include "cluster/cluster_config.h"

namespace listcast::cluster {

// Returns `current` with the changes that lead from `base` to `edited`, so that an operator's file
// undoes no registration and no other operator's change. A new relay gets another id if its own may
// have been used since. The revision is raised if anything changes.
//
// Throws ConfigError if both have changed one node or setting differently, or the result is
// invalid.
ClusterConfig merge_changes(const ClusterConfig& base, const ClusterConfig& edited,
                            const ClusterConfig& current);

}  // namespace listcast::cluster
