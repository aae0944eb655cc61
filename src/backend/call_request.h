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

// Set in the admin API's answer to a kick if AdminResult::has_whole_second_token is. Its value is
// `token_backdating` in seconds, or `true` from release 0.6.0.
inline constexpr const char* kWholeSecondTokenField = "has_whole_second_token";

// A kick for a backend whose tokens have their issue time in whole seconds, as LiveKit's do, and
// `backdating` early. It returns or throws once a token that is minted then counts as later.
// send_call_request does that if the member's token shows the need.
void kick_with_whole_second_tokens(const DirectoryAdmin& directory, const std::string& call_name,
                                   const std::string& identity, Duration backdating);

inline constexpr const char* kTokenCheckPath = "/v1/token-check";

// Asks a replica of the token's call. Throws like send_call_request.
bool is_token_revoked(const DirectoryAdmin& directory, const auth::TokenClaims& claims);

// Throws http::HttpError unless `response` has a success status and a protobuf `Message`.
template <typename Message>
Message parse_response(const http::HttpResponse& response) {
  admin::check_status(response);
  Message message;
  if (!message.ParseFromString(response.body))
    throw http::HttpError(502, "the response is malformed");
  return message;
}

}  // namespace listcast::backend
