#pragma once

#include <functional>
#include <memory>

#include "admin/admin_server.h"
#include "backend/call_request.h"
#include "backend/webhook_sender.h"
#include "directory/replica.h"

namespace listcast::node {

// What a directory process knows beyond its replica.
struct DirectoryNodeStatus {
  std::string name;
  std::string site;
  std::string cluster_fingerprint;
  std::string directory_fingerprint;
  std::string keys_fingerprint;
  // Not empty while the node is out of service because a write failed.
  std::string storage_error;
  uint64_t storage_failure_count = 0;
  // False while the database is being opened again.
  bool has_replica = false;
  // Datagrams that the kernel dropped because the socket's buffer was full.
  uint64_t client_overflow_count = 0;
  uint64_t peer_overflow_count = 0;
  directory::ReplicaStatus replica;
  backend::WebhookStatus webhook;
};

struct DirectoryCredentials {
  backend::DirectoryAdmin directory;
  cluster::ClusterKeys keys;
};

// How the HTTP threads reach the running node. All functions but the last are thread-safe.
struct DirectoryAccess {
  std::function<DirectoryNodeStatus()> get_status;
  // Calls the visitor on the replica's thread and waits. Returns false if there is no replica.
  std::function<bool(const std::function<void(directory::Replica&)>&)> visit_replica;
  std::function<DirectoryCredentials()> get_credentials;
  // Adds further routes before the server starts.
  std::function<void(admin::AdminServer&)> add_routes;
};

// Calls `access.visit_replica`, and throws HttpError 503 if there is no replica.
void visit_replica(const DirectoryAccess& access,
                   const std::function<void(directory::Replica&)>& visitor);
admin::HttpResponse make_binary_response(const google::protobuf::MessageLite& message);

// Returns a predicate, such as "is unreachable", for a peer that is not reachable or is stalled.
std::string_view describe_peer_problem(const directory::PeerStatus& peer);

// Starts a directory node's HTTP API (docs/directory.md).
std::unique_ptr<admin::AdminServer> start_directory_api(const SocketAddress& address,
                                                        const cluster::ClusterKeys& keys,
                                                        const DirectoryAccess& access);

}  // namespace listcast::node
