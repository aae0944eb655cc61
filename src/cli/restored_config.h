// The cluster file that a restore installs with its shard.
#pragma once

#include "cluster/cluster_keys.h"
#include "cluster/versioned_config.h"
#include "directory/backup_file.h"

namespace listcast::cli {

// Replaces the cluster file in `source` with the latest that it, `disks`, the running nodes or
// the operator have. That gets the directory nodes, settings and keys of `operator_file`, on which
// the nodes run. Does nothing unless `disks` has the file's shard, which is then stopped.
void update_cluster_file(directory::Backup& source, const directory::Backup& disks,
                         const cluster::VersionedConfig& operator_file,
                         const cluster::ClusterKeys& keys);

}  // namespace listcast::cli
