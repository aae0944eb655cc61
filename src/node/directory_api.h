#pragma once

#include <functional>
#include <memory>

#include "admin/admin_server.h"
#include "backend/call_request.h"
#include "node/directory_status.h"

namespace listcast::node {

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

// Starts a directory node's HTTP API (docs/directory-protocol.md).
std::unique_ptr<admin::AdminServer> start_directory_api(const std::string& node_name,
                                                        const SocketAddress& address,
                                                        const cluster::ClusterKeys& keys,
                                                        const DirectoryAccess& access);

}  // namespace listcast::node
