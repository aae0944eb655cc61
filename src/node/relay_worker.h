#pragma once

#include <mutex>

#include "io/udp_socket.h"
#include "node/relay_api.h"
#include "relay/relay_core.h"

namespace listcast::node {

// One RelayCore and its sockets. It has no thread of its own, and every function is thread-safe.
class RelayWorker {
 public:
  // When the worker needs to run again.
  struct Schedule {
    // At this time, or when a socket becomes readable.
    TimePoint deadline;
    // If this is not zero, once per tick instead.
    Duration tick{};
    // Datagrams or video are waiting.
    bool has_unread_input = false;
    bool has_live_tracks = false;
  };

  // Binds the sockets, or throws. `handle_drained` is called once, from run_once.
  RelayWorker(const cluster::RelayNode& node, uint16_t worker_index,
              const relay::RelayConfig& config, std::shared_ptr<relay::LoadLedger> ledger,
              std::function<void()> handle_drained);
  // Closes all sessions.
  ~RelayWorker();

  // Reads the sockets and sends what is due. `due_time` is when the caller's last wait for a
  // readable socket should have ended: the time before it counts neither as backlog nor as a pause.
  Schedule run_once(TimePoint due_time);

  // After these two, the last Schedule is out of date.
  void apply_config(const relay::RelayConfig& config);
  void start_drain();
  void set_load(const relay::Load& load);

  void visit_core(const RelayWorkerVisitor& visitor);
  std::array<int, 2> get_descriptors() const {
    return {client_socket_.get_descriptor(), peer_socket_.get_descriptor()};
  }

 private:
  std::unique_lock<std::mutex> lock_core();
  // Returns false if datagrams remain.
  bool receive_datagrams();
  void update_backlog(TimePoint now, bool has_full_batch);
  void count_socket_drops();

  std::mutex entry_mutex_;
  std::mutex core_mutex_;
  SystemRandom random_;
  io::UdpSocket client_socket_;
  io::UdpSocket peer_socket_;
  relay::RelayCore core_;
  std::function<void()> handle_drained_;

  // The later of the last read and the due time of the next.
  TimePoint read_time_;
  // When the oldest unread datagram arrived, at the earliest.
  TimePoint backlog_start_;
  bool has_unread_input_ = false;

  TimePoint drop_count_time_;
  uint32_t client_overflow_count_ = 0;
  uint32_t peer_overflow_count_ = 0;
  uint64_t send_failure_count_ = 0;
};

}  // namespace listcast::node
