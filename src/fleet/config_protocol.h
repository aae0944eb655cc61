// What the directory's ConfigService and its clients share.
#pragma once

#include "cluster/versioned_config.h"

namespace listcast::fleet {

inline constexpr const char* kRevisionPath = "/v1/cluster-revision";
inline constexpr const char* kConfigPath = "/v1/cluster";
// The code of the error for a file that was derived from another one than the stored file.
inline constexpr const char* kConflictCode = "revision_conflict";
// The `base_digest` of a file that expects the directory to store none.
inline constexpr const char* kNoFileDigest = "none";

// A directory node's answer at kRevisionPath.
struct RevisionReport {
  // Of the latest file that the node knows to have been stored. The revision is 0 without one.
  cluster::ConfigVersion version;
  // Whether it has a majority. Otherwise a later file may be stored.
  bool is_confirmed = false;
  // Whether it has refused the stored file's change of the directory nodes.
  bool refuses_step = false;

  // `file` may be null. After a restore, a revision can be stored again with other content.
  bool supersedes(const cluster::VersionedConfig* file) const {
    const cluster::ConfigVersion known = file != nullptr ? file->base : cluster::ConfigVersion{};
    return version.revision > known.revision ||
           (is_confirmed && version.revision == known.revision && !version.digest.empty() &&
            version != known);
  }
};

}  // namespace listcast::fleet
