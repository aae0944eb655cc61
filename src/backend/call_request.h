#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/admin_client.h"
#include "cluster/cluster_config.h"
#include "directory/replica.h"

namespace listcast::backend {

// Longer than a replica takes to give up on a majority, so that its verdict arrives.
inline constexpr std::chrono::milliseconds kCallRequestTimeout = 6s;

// Covers each of the two round trips of a health check, at 340 ms.
inline constexpr std::chrono::milliseconds kHealthCheckTimeout = 1s;

// Reaches the directory nodes' admin API.
struct DirectoryAdmin {
  // For the requests of a directory node. See ReplicaStatus for the flag.
  static DirectoryAdmin from_node(const directory::ReplicaOptions& node,
                                  bool is_admin_token_disputed);

  admin::AdminClient make_client(size_t node_index, std::chrono::milliseconds timeout) const;
  // Throws http::HttpError unless the node's main loop answers within a second. A node that is not
  // ready may still serve some shards.
  bool check_readiness(size_t node_index) const;

  std::shared_ptr<const cluster::ClusterConfig> cluster;
  std::string token;
  // The node that is asked first if it holds the call, or empty.
  std::string nearest_node;
};

// Sends `request` to a replica of the call that is able to serve it, and returns the roster. Throws
// http::HttpError: 400, 404, 409, 401 if most replicas refuse the token, 503 if it was not applied
// for another reason, or 504 if its outcome is unknown.
nlohmann::json send_call_request(const DirectoryAdmin& directory,
                                 const directory::AdminRequest& request);

// The same, with the roster in full. It needs release 0.6.0 on the replica.
membership::Roster fetch_roster(const DirectoryAdmin& directory,
                                const directory::AdminRequest& request);

// LiveKit's tokens have their issue time in whole seconds. This returns once one that is minted now
// counts as later than a kick that has just been saved.
void wait_for_next_issue_time();

}  // namespace listcast::backend
