#pragma once

#include <functional>
#include <memory>

#include "admin/admin_server.h"
#include "telemetry/relay_telemetry.h"
#include "topology/topology.h"

namespace listcast::node {

// What a worker knows beyond its telemetry. Datagram counts cover both of its sockets.
struct RelayWorkerStatus {
  uint64_t attachment_count = 0;
  uint64_t received_datagram_count = 0;
  uint64_t sent_datagram_count = 0;
  uint64_t send_call_count = 0;
  uint64_t segmentation_fallback_count = 0;
};

using RelayWorkerVisitor =
    std::function<void(const telemetry::RelayTelemetry&, const RelayWorkerStatus&)>;

// How the HTTP threads reach the running relay. Every function is thread-safe.
struct RelayAccess {
  RelayId relay{};
  std::function<std::shared_ptr<const topology::Topology>()> get_topology;
  // Calls the visitor for one worker after the other, each of which is stopped meanwhile.
  std::function<void(const RelayWorkerVisitor&)> visit_workers;
  std::function<bool()> is_draining;
  std::function<void()> start_drain;
  // Returns cluster::compute_fingerprint of the loaded keys.
  std::function<std::string()> get_keys_fingerprint = [] { return std::string(); };
};

// Starts the relay's HTTP API (docs/monitoring.md). Destroy it before the workers stop.
std::unique_ptr<admin::AdminServer> start_relay_api(const SocketAddress& address,
                                                    std::vector<std::string> tokens,
                                                    RelayAccess access);

}  // namespace listcast::node
