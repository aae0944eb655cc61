#pragma once

#include <thread>

#include "admin/metrics_writer.h"
#include "discovery/list_mirror.h"
#include "http/server.h"
#include "tunnel/tunnel_server.h"

namespace listcast::gateway {

// What a gateway offers SDK clients on its HTTP port: the node list, and tunnels. It has a thread
// of its own, which inherits the caller's signal mask. Thread-safe.
class SdkService {
 public:
  SdkService(const cluster::ClusterConfig& config, size_t max_tunnel_count);
  ~SdkService();

  // `server` stops before this service is destroyed.
  void add_routes(http::Server& server);
  // The WebSockets that the service may hold open.
  static size_t get_max_websocket_count(size_t max_tunnel_count) {
    return max_tunnel_count + tunnel::TunnelServer::kMaxUnverifiedCount + 1;
  }

  void set_config(const cluster::ClusterConfig& config);
  void start_drain();
  bool has_clients();
  void write_metrics(admin::MetricsWriter& writer);

 private:
  io::EventLoop loop_;
  tunnel::TunnelServer tunnels_;
  discovery::ListMirror mirror_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace listcast::gateway
