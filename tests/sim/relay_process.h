#pragma once

#include <memory>

#include "relay/relay_core.h"
#include "telemetry/published_verdict.h"
#include "tests/sim/process.h"

namespace listcast::sim {

class RelayProcess final : public Process {
 public:
  RelayProcess(World& world, Network& network, const cluster::RelayNode& node, size_t site,
               relay::RelayConfig config);

  RelayId get_id() const { return id_; }
  // Only while it runs.
  const telemetry::RelayTelemetry& get_telemetry() const { return core_->get_telemetry(); }
  // What GET /v1/verdicts would return. Only while it runs.
  std::vector<telemetry::PublishedVerdict> list_verdicts() const;
  // Modeled from the datagrams of all its processes so far.
  Duration get_cpu_time() const { return cpu_time_; }
  // As SIGTERM does. Calls `handle_exit` once the relay has closed its sessions.
  void start_drain(std::function<void()> handle_exit);

 private:
  void create_core() override;
  void destroy_core() override { core_.reset(); }
  void handle_datagram(Datagram& datagram) override;
  void handle_timeout() override { core_->handle_timeout(read_clock()); }
  TimePoint get_next_deadline() const override { return core_->get_next_deadline(); }
  void handle_resume(Duration pause_duration) override;
  void send_datagram(uint16_t port, const SocketAddress& destination, ByteView bytes) override;
  void poll_drain(const std::function<void()>& handle_exit);

  RelayId id_;
  relay::RelayConfig config_;
  Socket client_socket_;
  Socket peer_socket_;
  std::unique_ptr<relay::RelayCore> core_;
  Duration cpu_time_{};
  bool has_backlog_ = false;
};

}  // namespace listcast::sim
