// Requests to the directory's ConfigService. All functions block.
#pragma once

#include "admin/admin_client.h"
#include "cluster/cluster_keys.h"
#include "fleet/config_codec.h"
#include "fleet/config_protocol.h"
#include "fleet/registration.h"

namespace listcast::fleet {

// Returns the admin addresses of the directory nodes that store the file, in the order in which
// changes try them, and then those of the others, which may store it if `config` is old.
std::vector<SocketAddress> list_config_nodes(const cluster::ClusterConfig& config);

// Throws admin::HttpError.
RevisionReport fetch_revision(const SocketAddress& node);

struct NodeRevision {
  SocketAddress node;
  RevisionReport report;
};

// Waits for all of `nodes`. See RevisionPoll.
std::vector<NodeRevision> fetch_revisions(const std::vector<SocketAddress>& nodes);

// See open_signed_config for `current` and `keys`. Throws admin::HttpError or cluster::ConfigError.
ServedConfig fetch_config(const SocketAddress& node, const cluster::ClusterConfig* current,
                          const cluster::ClusterKeys& keys);

// Returns the latest stored file that a directory node of `current` has, or nothing if none knows
// of any. Throws admin::HttpError if none answers, or cluster::ConfigError.
std::optional<cluster::VersionedConfig> fetch_stored_config(const cluster::ClusterConfig& current,
                                                            const cluster::ClusterKeys& keys);

// Returns the latest stored file that some relays of `config` follow, or nothing.
std::optional<cluster::VersionedConfig> fetch_followed_config(const cluster::ClusterConfig& config,
                                                              const cluster::ClusterKeys& keys);

// Is asked before each request, and returns the time at which the sender gives up.
using DeadlineSource = std::function<TimePoint()>;

// These return the cluster's file once a majority has saved the change. They try each directory
// node once. They throw cluster::ConfigError for a refusal, and admin::HttpError otherwise.
cluster::VersionedConfig submit_registration(const cluster::ClusterConfig& current,
                                             const cluster::ClusterKeys& keys,
                                             const Registration& registration,
                                             const DeadlineSource& get_deadline = {});
cluster::VersionedConfig submit_deregistration(const cluster::ClusterConfig& current,
                                               const cluster::ClusterKeys& keys,
                                               const Registration& registration,
                                               const DeadlineSource& get_deadline = {});

struct FileChange {
  ServedConfig base;
  cluster::ClusterConfig config;
  // The edited file that `config` includes.
  std::vector<cluster::ConfigVersion> merged_files;
};

// Goes to the directory nodes of `current`. The error has kConflictCode unless the base is stored.
cluster::VersionedConfig submit_file(const cluster::ClusterConfig& current,
                                     const cluster::ClusterKeys& keys, const FileChange& change,
                                     const DeadlineSource& get_deadline = {});

}  // namespace listcast::fleet
