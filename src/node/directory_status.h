// A directory node's state, as /readyz, /v1/status and /metrics report it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "admin/metrics_writer.h"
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

// Returns a predicate, such as "is unreachable", for a peer that is not reachable or is stalled.
std::string_view describe_peer_problem(const directory::PeerStatus& peer);

// Returns the problem, or nothing if the node is ready.
std::optional<std::string> check_directory_readiness(const DirectoryNodeStatus& status);
nlohmann::json format_directory_status(const DirectoryNodeStatus& status);
void write_directory_metrics(const DirectoryNodeStatus& status, admin::MetricsWriter& writer);

}  // namespace listcast::node
