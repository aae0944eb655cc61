#pragma once

#include <string>

#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "cluster/config_error.h"
#include "cluster/key_roles.h"

namespace listcast::cluster {

// Throws KeyError if `next` has another name, a lower revision, or another id for a relay.
void check_edit(const ClusterConfig& previous, const ClusterConfig& next);

// Each throws KeyError if its reader cannot change from `previous` to `next` while it runs.
// A directory node takes at most one step of cluster/directory_step.h.
void check_directory_reload(const ClusterConfig& previous, const ClusterConfig& next);
// The stored file can also take one step back, with a higher revision.
void check_reload(const ClusterConfig& previous, const ClusterConfig& next);
// For what a ConfigSource has selected. That orders the revisions itself, and renumbers a relay
// that was copied to the node once the directory has stored it.
void check_node_reload(const ClusterConfig& previous, const ClusterConfig& next);
// A client can also skip steps.
void check_client_reload(const ClusterConfig& previous, const ClusterConfig& next);

// Throws KeyError if `next` changes what a node reads only at its start. An empty `node_name`
// stands for every node of both files.
void check_start_settings(const ClusterConfig& previous, const ClusterConfig& next,
                          std::string_view node_name = {});

// Nodes report these as `cluster_fingerprint` and `keys_fingerprint` in /v1/status, which shows an
// operator who has loaded which file. Comments and layout do not affect them.
std::string compute_fingerprint(const ClusterConfig& config);
std::string compute_fingerprint(const ClusterKeys& keys, KeyRole role);
// Covers only the cluster's name and the directory's nodes, settings and keys.
std::string compute_directory_fingerprint(const ClusterConfig& config);

}  // namespace listcast::cluster
