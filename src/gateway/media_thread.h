#pragma once

#include "gateway/gateway_core.h"
#include "gateway/handshake_worker.h"
#include "gateway/ice_tcp_listener.h"
#include "io/udp_socket.h"

namespace listcast::gateway {

// Drives one GatewayCore with real sockets, the real clock and a handshake worker.
class MediaThread final : private Host {
 public:
  // Throws std::system_error if the media address cannot be used.
  explicit MediaThread(const CoreOptions& options);
  ~MediaThread() override { loop_.remove_reader(socket_.get_descriptor()); }

  // Waits for input until `deadline` at most, handles it, and runs one round.
  void run_round(TimePoint deadline);

  // Thread-safe.
  io::EventLoop& get_loop() { return loop_; }
  HandshakeWorker& get_worker() { return worker_; }

  GatewayCore& get_core() { return core_; }
  // The UDP socket of the media address.
  io::UdpSocket& get_socket() { return socket_; }
  GatewayStatus read_status();

 private:
  class SystemPort;

  WallTime get_wall_time() const override;
  std::unique_ptr<ClusterPort> open_cluster_port(bool is_dual_stack,
                                                 ClusterPort::Handler handler) override;
  DatagramSink& get_browser_sink(bool is_tcp) override;
  void remove_route(const IceRoute& route) override;
  std::unique_ptr<JobQueue> create_job_queue() override;
  size_t count_waiting_jobs(RequestClass request_class) const override;
  ThreadTimes read_thread_times() const override;

  void read_socket();
  Duration get_idle_duration() const { return sleep_duration_ + loop_.get_wait_duration(); }

  io::EventLoop loop_;
  SystemRandom random_;
  HandshakeWorker worker_;
  io::UdpSocket socket_;
  IceTcpListener tcp_listener_;
  // Of all ports to the cluster.
  uint64_t port_overflow_count_ = 0;
  TimePoint round_time_;
  Duration sleep_duration_{};
  // The start of the latest round, on a clock that stops while the thread is idle.
  TimePoint busy_time_;
  // Whether the latest round has delayed media.
  bool is_behind_ = false;
  GatewayCore core_;
};

}  // namespace listcast::gateway
