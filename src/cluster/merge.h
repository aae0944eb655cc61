#pragma once

#include "cluster/cluster_config.h"

namespace listcast::cluster {

// Returns `current` with the changes that lead from `base` to `edited`, so that an operator's file
// undoes no registration and no other operator's change. A new relay gets another id if its own may
// have been used since. The revision is raised if anything changes.
//
// Throws ConfigError if the result is invalid, or if both have changed one node or setting
// differently. With `reported_conflicts`, it lists those instead, and keeps them as in `current`.
ClusterConfig merge_changes(const ClusterConfig& base, const ClusterConfig& edited,
                            const ClusterConfig& current,
                            std::vector<std::string>* reported_conflicts = nullptr);

// Gives `config` the directory nodes, settings and keys of `source`, and the sites that they need.
// Validate the result afterwards.
void copy_directory(const ClusterConfig& source, ClusterConfig& config);

}  // namespace listcast::cluster
