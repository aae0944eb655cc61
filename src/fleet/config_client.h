// Requests to the directory's ConfigService. All functions block.
#pragma once

#include "admin/admin_client.h"
#include "cluster/cluster_keys.h"
#include "fleet/registration.h"

namespace listcast::fleet {

// Returns the admin addresses of the directory nodes that store the file, in the order in which
// changes try them, and then those of the others, which may store it if `config` is old.
std::vector<SocketAddress> list_config_nodes(const cluster::ClusterConfig& config);

// Returns the revision of the stored file, or 0 without one. Throws admin::HttpError.
uint32_t fetch_stored_revision(const SocketAddress& node);

// Returns the node's newest file, stored or not. See open_signed_config for `current` and `keys`.
// Throws admin::HttpError or cluster::ConfigError.
cluster::ClusterConfig fetch_config(const SocketAddress& node,
                                    const cluster::ClusterConfig* current,
                                    const cluster::ClusterKeys& keys);

// The same from the first of `nodes` that answers. There is at least one.
cluster::ClusterConfig fetch_first_config(const std::vector<SocketAddress>& nodes,
                                          const cluster::ClusterConfig* current,
                                          const cluster::ClusterKeys& keys);

// Asks the nodes that store the file, and returns the newest, or nothing if none stores any. Throws
// admin::HttpError if none answers, or cluster::ConfigError.
std::optional<cluster::ClusterConfig> fetch_stored_config(const cluster::ClusterConfig& current,
                                                          const cluster::ClusterKeys& keys);

// These return the cluster's file once a majority has saved the change. They try each directory
// node once. They throw cluster::ConfigError for a refusal, and admin::HttpError otherwise.
cluster::ClusterConfig submit_registration(const cluster::ClusterConfig& current,
                                           const cluster::ClusterKeys& keys,
                                           const Registration& registration);
cluster::ClusterConfig submit_deregistration(const cluster::ClusterConfig& current,
                                             const cluster::ClusterKeys& keys,
                                             const Registration& registration);
// The error has kConflictCode unless `current` has the cluster's revision.
cluster::ClusterConfig submit_file(const cluster::ClusterConfig& current,
                                   const cluster::ClusterKeys& keys,
                                   const cluster::ClusterConfig& next);

}  // namespace listcast::fleet
