// The recent revisions of a stored file, for a node that has skipped the base of its copy.
#pragma once

#include <optional>

#include "cluster/versioned_config.h"

namespace listcast::cluster {

// Appends the undo records that lead from `file` to `previous`, and drops the oldest revisions.
void record_revision(const ClusterConfig& previous, VersionedConfig& file);
// Returns nothing unless the undo records of `file` lead to a content with exactly that digest.
std::optional<ClusterConfig> find_earlier_config(const VersionedConfig& file,
                                                 const ConfigVersion& version);

}  // namespace listcast::cluster
