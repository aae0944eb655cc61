#pragma once

#include <atomic>
#include <thread>

#include "io/event_loop.h"
#include "io/udp_socket.h"
#include "node/relay_api.h"
#include "relay/relay_core.h"

namespace listcast::node {

// Runs one RelayCore on its own thread and sockets. The public functions are thread-safe.
class RelayWorker {
 public:
  // Binds the sockets, or throws. `handle_drained` is called once, on the worker's thread.
  RelayWorker(const cluster::RelayNode& node, uint16_t worker_index,
              const relay::RelayConfig& config, relay::CopyRateExchange exchange_copy_rate, std::function<void()> handle_drained);
  // Closes all sessions and joins the thread.
  ~RelayWorker();

  void reconfigure(const relay::RelayConfig& config);
  void start_drain();
  // Calls `visitor` on the worker's thread and waits for it.
  void visit(const RelayWorkerVisitor& visitor);

 private:
  void run();
  void wait_for_work();
  // Returns false if datagrams remain.
  bool receive_datagrams();
  void update_backlog(TimePoint now, bool has_full_batch);
  void count_socket_drops();

  SystemRandom random_;
  io::EventLoop loop_;
  io::UdpSocket client_socket_;
  io::UdpSocket peer_socket_;
  relay::RelayCore core_;
  std::function<void()> handle_drained_;
  bool is_running_ = true;

  // The latest time by which the loop meant to read its sockets, and when it last emptied them.
  TimePoint planned_read_time_;
  TimePoint backlog_start_;
  bool is_backlog_stale_ = false;
  TimePoint last_task_time_;

  TimePoint drop_count_time_;
  uint32_t client_overflow_count_ = 0;
  uint32_t peer_overflow_count_ = 0;
  uint64_t send_failure_count_ = 0;

  std::thread thread_;
};

}  // namespace listcast::node
