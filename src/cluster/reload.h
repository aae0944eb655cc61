#pragma once

#include <string>

#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "cluster/config_error.h"
#include "cluster/key_roles.h"

namespace listcast::cluster {

// Throws KeyError if a running cluster cannot change from `previous` to `next`, because nodes and
// clients on the two files would disagree about a call's directory replicas, or on which is newer.
void check_reload(const ClusterConfig& previous, const ClusterConfig& next);

// Nodes report these as `cluster_fingerprint` and `keys_fingerprint` in /v1/status, which shows an
// operator who has loaded which file. Comments and layout do not affect them.
std::string compute_fingerprint(const ClusterConfig& config);
std::string compute_fingerprint(const ClusterKeys& keys, KeyRole role);

}  // namespace listcast::cluster
