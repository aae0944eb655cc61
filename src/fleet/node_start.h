// Which stored cluster files a node can start with.
#pragma once

#include "cluster/cluster_keys.h"
#include "cluster/config_source.h"
#include "fleet/revision_poll.h"

namespace listcast::fleet {

// Returns why the node `name`, which has `previous`, cannot start with `next` on this machine, or
// nothing. A directory node's `keys` have to match. Its placement is not checked.
std::optional<std::string> find_start_problem(const cluster::ClusterConfig& previous,
                                              const cluster::ClusterConfig& next,
                                              const std::string& name,
                                              const cluster::ClusterKeys& keys);

// Gives `source` the latest file with which the node can start, of those that a majority of the
// directory nodes have. `poll` asks those of its cluster file. `has_database` is about a directory
// node's data directory.
void select_start_config(cluster::ConfigSource& source, const std::string& name,
                         const cluster::ClusterKeys& keys, bool has_database, RevisionPoll& poll);

}  // namespace listcast::fleet
