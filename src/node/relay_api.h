#pragma once

#include <functional>
#include <memory>

#include "admin/admin_server.h"
#include "telemetry/former_relays.h"
#include "telemetry/relay_telemetry.h"
#include "topology/topology.h"

namespace listcast::node {

// What a thread knows beyond its telemetry. Datagram counts cover both of its sockets.
struct RelayThreadStatus {
  uint64_t attachment_count = 0;
  uint64_t received_datagram_count = 0;
  uint64_t sent_datagram_count = 0;
  uint64_t send_call_count = 0;
  uint64_t segmentation_fallback_count = 0;
  bool has_all_links = true;
};

// How a relay uses its host.
struct RelayHostStatus {
  // The forwarding threads that own slots.
  size_t active_thread_count = 0;
  uint64_t slot_move_count = 0;
  // The larger of the used fractions of the processors and of the network interface.
  double utilization = 0;
  int receive_buffer_size = 0;
  // Those that the relay may use.
  double processor_count = 1;
};

using RelayThreadVisitor =
    std::function<void(const telemetry::RelayTelemetry&, const RelayThreadStatus&)>;

// How the HTTP threads reach the running relay. Every function is thread-safe.
struct RelayAccess {
  RelayId relay{};
  std::function<std::shared_ptr<const topology::Topology>()> get_topology;
  // Calls the visitor for one thread after the other, each of which is stopped meanwhile.
  std::function<void(const RelayThreadVisitor&)> visit_threads;
  std::function<bool()> is_draining;
  std::function<void()> start_drain;
  // Returns cluster::compute_fingerprint of the loaded keys.
  std::function<std::string()> get_keys_fingerprint = [] { return std::string(); };
  std::function<RelayHostStatus()> get_host_status = [] { return RelayHostStatus(); };
  std::function<telemetry::FormerRelays()> get_former_relays = [] {
    return telemetry::FormerRelays();
  };
  std::function<std::vector<telemetry::AttachmentState>(CallId)> list_attachments = [](CallId) {
    return std::vector<telemetry::AttachmentState>();
  };
  // Returns the stored cluster file that the relay follows, signed, or nothing.
  std::function<std::string()> sign_followed_config = [] { return std::string(); };
  // Calls DrainExit::postpone_exit if the relay's calls outlast its drain notice. Otherwise zero.
  std::function<Duration()> postpone_exit = [] { return Duration(); };
};

// Starts the relay's HTTP API (docs/monitoring-api.md). Destroy it before the threads stop.
std::unique_ptr<admin::AdminServer> start_relay_api(const SocketAddress& address,
                                                    std::vector<std::string> tokens,
                                                    RelayAccess access);

}  // namespace listcast::node
