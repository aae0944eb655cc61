#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "gateway/gateway_core.h"
#include "gateway/handshake_worker.h"
#include "gateway/ice_tcp_listener.h"
#include "gateway/input_queue.h"
#include "gateway/route_table.h"
#include "link/send_drop_log.h"

namespace listcast::gateway {

class MediaThreadPool;

// What a thread has measured for GatewayTelemetry.
struct ThreadSample {
  std::vector<BrowserSample> browsers;
  std::vector<RelaySessionSample> relay_sessions;
  // Without the interfaces' drops.
  GatewaySample gateway;
  uint64_t unconfirmed_batch_count = 0;
};

// Drives one GatewayCore with real sockets, the real clock and a handshake worker.
class MediaThread final : private Host {
 public:
  // Throws std::system_error if the media address cannot be used.
  MediaThread(MediaThreadPool& pool, size_t index, const CoreOptions& options,
              io::PortSharing sharing);
  ~MediaThread() override;

  void start();
  // Ends all sessions without a leave. Idempotent.
  void stop();

  // These six are thread-safe.
  void post_task(std::function<void(GatewayCore&)> task);
  void post_connection(IceTcpConnection connection);
  io::EventLoop& get_loop() { return loop_; }
  HandshakeWorker& get_worker() { return worker_; }
  // It is up to 100 ms old unless the thread has stalled.
  GatewayStatus get_status() const;
  link::SendDropLog* find_send_drop_log() override { return &send_drops_; }

  // Only the thread itself may call the following, once it has started.
  GatewayCore& get_core() { return *core_; }
  // The UDP socket of the media address.
  io::UdpSocket& get_socket() { return socket_; }
  ThreadSample take_sample(TimePoint now);
  // Configures the media socket and all ports to the cluster. See node::InterfaceSample.
  void set_batch_sizes(size_t confirmed_batch_size, size_t reported_batch_size);
  void update_status();

 private:
  class SystemPort;

  WallTime get_wall_time() const override;
  std::unique_ptr<ClusterPort> open_cluster_port(bool is_dual_stack,
                                                 ClusterPort::Handler handler) override;
  std::vector<SocketAddress> get_alternative_addresses() const override {
    return alternative_addresses_;
  }
  DatagramSink& get_browser_sink(bool is_tcp) override;
  bool add_route(const IceRoute& route) override;
  void remove_route(const IceRoute& route) override;
  bool transfer_datagram(TimePoint arrival_time, const IceRoute& route, ByteView datagram) override;
  std::unique_ptr<JobQueue> create_job_queue() override;
  size_t count_waiting_jobs(RequestClass request_class) const override;
  ThreadTimes read_thread_times() const override;
  void handle_finished_session(uint64_t session_id) override;

  void configure_socket(io::UdpSocket& socket) const;
  void set_polling(bool is_polling);
  void read_input();
  // Runs at least one of the waiting tasks, and starts none after `timeout`.
  void run_tasks(Duration timeout);
  void run_round();
  void run_round_steps(TimePoint start_time);
  void read_socket();
  // Thread-safe.
  void post_transfer(DatagramList transfer);
  void handle_transfer(const DatagramList& transfer);
  uint64_t read_overflow_count();
  Duration get_idle_duration() const { return sleep_duration_ + loop_.get_wait_duration(); }

  MediaThreadPool& pool_;
  const size_t index_;
  io::EventLoop loop_;
  SystemRandom random_;
  HandshakeWorker worker_;
  const std::vector<SocketAddress> alternative_addresses_;
  io::UdpSocket socket_;
  IceTcpConnections tcp_connections_;
  RouteTable::Cache routes_;
  // For the other threads, while this one reads its socket. Otherwise absent, so that no datagram
  // is transferred twice.
  std::optional<std::map<MediaThread*, DatagramList>> transfers_;
  // Of the transfers that wait for this thread.
  std::atomic<size_t> waiting_transfer_size_ = 0;
  std::atomic<uint64_t> transfer_overflow_count_ = 0;
  uint64_t transferred_datagram_count_ = 0;
  // Of all ports to the cluster.
  absl::flat_hash_set<io::UdpSocket*> port_sockets_;
  uint64_t port_overflow_count_ = 0;
  uint64_t port_send_failure_count_ = 0;
  link::SendDropLog send_drops_;
  size_t confirmed_batch_size_ = 0;
  size_t reported_batch_size_ = 0;
  std::deque<std::function<void(GatewayCore&)>> waiting_tasks_;
  // Of the latest round.
  Duration step_duration_{};
  TimePoint round_time_;
  // Whether rounds start at intervals and read `socket_`, which `loop_` then does not watch.
  bool is_polling_ = true;
  // When `socket_` last had a datagram.
  TimePoint input_time_;
  Duration sleep_duration_{};
  // The start of the latest round, on a clock that stops while the thread is idle.
  TimePoint busy_time_;
  // Whether the latest round has delayed media.
  bool is_behind_ = false;
  TimePoint status_time_;
  mutable std::mutex status_mutex_;
  GatewayStatus status_;
  std::unique_ptr<GatewayCore> core_;
  std::jthread thread_;
};

}  // namespace listcast::gateway
