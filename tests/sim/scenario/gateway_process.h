#pragma once

#include <map>

#include "gateway/gateway_core.h"
#include "telemetry/published_verdict.h"
#include "tests/sim/scenario/simulated_platform.h"

namespace listcast::sim {

// A gateway with one media thread, whose work takes no time.
class GatewayProcess final : public Process, public WebSocketServer, private gateway::Host {
 public:
  GatewayProcess(World& world, SimulatedPlatform& platform,
                 const std::shared_ptr<const gateway::GatewayConfig>& config, size_t site);
  // The other processes may no longer exist.
  ~GatewayProcess() override {
    mark_dead();
    core_.reset();
  }

  // What GET /v1/verdicts would return. Only while it runs.
  std::vector<telemetry::PublishedVerdict> list_verdicts() const;
  // As SIGTERM does. Calls `handle_exit` once it has no session, or at the drain's timeout.
  void start_drain(const std::function<void()>& handle_exit);
  void receive_datagram(Datagram datagram) override;
  void receive_event(const std::shared_ptr<WebSocketChannel>& channel,
                     browser::WebSocketEvent event) override;

 private:
  class Port;
  class JobQueue;
  class WebSocket;

  void create_core() override;
  void destroy_core() override;
  void handle_datagram(Datagram& datagram) override { read_datagram(datagram, 0s); }
  void handle_timeout() override;
  TimePoint get_next_deadline() const override;

  WallTime get_wall_time() const override { return read_wall_clock(); }
  std::unique_ptr<gateway::ClusterPort> open_cluster_port(
      bool is_dual_stack, gateway::ClusterPort::Handler handler) override;
  DatagramSink& get_browser_sink(bool /*is_tcp*/) override { return media_socket_; }
  std::unique_ptr<gateway::JobQueue> create_job_queue() override;

  void read_datagram(Datagram& datagram, Duration read_delay);
  void sample_telemetry();
  void poll_drain(TimePoint deadline, const std::function<void()>& handle_exit);

  SimulatedPlatform& platform_;
  const std::shared_ptr<const gateway::GatewayConfig> config_;
  Socket media_socket_;
  std::map<uint16_t, gateway::ClusterPort::Handler> port_handlers_;
  // The open connections, by the identifiers of their sessions.
  std::map<gateway::GatewayCore::SessionId, std::shared_ptr<WebSocketChannel>> channels_;
  gateway::GatewayCore::SessionId last_session_id_ = 0;
  std::optional<gateway::GatewayTelemetry> telemetry_;
  std::optional<gateway::GatewayCore> core_;
  TimePoint round_time_;
};

}  // namespace listcast::sim
