#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/token_bucket.h"
#include "node/relay_api.h"
#include "node/relay_socket.h"
#include "node/send_buffer_sizer.h"
#include "node/slot_balancer.h"
#include "relay/relay_core.h"

namespace listcast::node {

// What the main thread has learned about the host, for the forwarding threads.
struct InterfaceState {
  std::atomic<double> utilization = 0;
  // See Load::host_utilization.
  std::atomic<double> cpu_utilization = 0;
  std::atomic<int> send_buffer_size = SendBufferSizer::kMaxSize;
  // See InterfaceSample.
  std::atomic<size_t> reported_batch_size = 0;
  std::atomic<size_t> confirmed_batch_size = 0;
  std::atomic<bool> sends_without_copies = false;
  // The threads add to it, for the next InterfaceMonitor::take_sample.
  std::atomic<uint64_t> unconfirmed_batch_count = 0;
  // The threads set it, for the next SendBufferSizer::Sample.
  std::atomic<bool> is_video_late = false;
};

// One forwarding thread of a relay, with its RelayCore and its socket on each of the two ports.
class RelayThread {
 public:
  // Takes the thread's load and work, and whether it has live tracks. Returns
  // Load::relay_utilization, or nothing to get the report again later. It runs on the thread, with
  // the core unlocked.
  using LoadHandler =
      std::function<std::optional<double>(TimePoint, const ThreadLoad&, const SlotWork&, bool)>;

  // Throws std::system_error. The thread forwards nothing before start_forwarding.
  RelayThread(const cluster::RelayNode& node, const relay::RelayConfig& config,
              const std::shared_ptr<relay::CoreGroup>& group, InterfaceState& interfaces,
              LoadHandler report_load);
  // Closes all sessions.
  ~RelayThread();

  void start_forwarding() { start_lock_.unlock(); }
  // Waits for the thread's end.
  void stop_forwarding();

  // Stops the thread between two rounds, for as long as the lock is held.
  std::unique_lock<std::mutex> lock_core();
  // Requires lock_core. Call wake_thread after changing the core.
  relay::RelayCore& get_core() { return *core_; }
  RelayThreadStatus get_status() const;

  void wake_thread() const;
  // The same, unless the thread wakes once per tick anyway.
  void notify_of_message() const;
  // Returns false if the kernel refuses.
  bool steer_slots(const std::array<uint8_t, relay::kSlotCount>& owners) const;
  int get_receive_buffer_size() const {
    return client_socket_.get_socket().get_receive_buffer_size();
  }

 private:
  // When the next round is due.
  struct Schedule {
    // At this time, or when a socket becomes readable.
    TimePoint deadline;
    // If this is not zero, once per tick instead.
    Duration tick{};
    // At once, because datagrams or video are waiting.
    bool has_unread_input = false;
    bool has_live_tracks = false;
  };

  void run_thread();
  Schedule run_round();
  // Returns false if datagrams remain unread.
  bool exchange_datagrams();
  void send_due_records(TimePoint now);
  void count_kernel_drops(TimePoint now);
  void note_blocked_sockets();
  // How long ago the oldest input arrived that has not been forwarded, as of the last read.
  Duration get_lag(TimePoint now) const;
  bool is_report_due(TimePoint now, bool has_unread_datagrams) const;
  // Releases `core_lock` meanwhile, because slots may move. Returns nothing if the pool is busy.
  std::optional<relay::Load> report_load(TimePoint now, std::unique_lock<std::mutex>& core_lock);
  void wait_for_tick(TimePoint round_start, Duration tick);
  void wait_for_events(const Schedule& schedule);
  // Sleeps until `deadline`, a wakeup, room for waiting datagrams or, if `wakes_on_input`, input.
  // Returns whether a socket is ready.
  bool poll_sockets(TimePoint deadline, bool wakes_on_input);

  InterfaceState& interfaces_;
  const LoadHandler report_load_;
  const io::FileDescriptor wakeup_;
  std::atomic<bool> is_running_ = true;
  std::atomic<bool> is_ticking_ = false;

  std::mutex entry_mutex_;
  std::mutex core_mutex_;  // Guards the next block
  std::unique_lock<std::mutex> start_lock_{core_mutex_};
  SystemRandom random_;
  RelaySocket client_socket_;
  RelaySocket peer_socket_;
  std::optional<relay::RelayCore> core_;

  // Only this thread uses it, so what others send with the core leaves at once.
  BatchSender batch_sender_;
  // Whether datagrams wait for the client socket and for the peer socket.
  std::array<bool, 2> is_blocked_{};
  TimePoint drop_count_time_;
  TimePoint report_time_;
  Duration report_cpu_time_{};  // At report_time_
  Duration report_lag_{};       // At report_time_
  // The same: when the last datagram that had been read arrived, and the core's work.
  TimePoint report_arrival_time_ = report_time_;
  relay::WorkCounts report_work_;
  Duration unread_age_{};       // Of the last batch, if more were waiting
  Duration sleep_duration_{};   // Since report_time_
  SlotWork slot_work_{};        // Since report_time_
  bool was_saturated_ = false;  // In the previous report
  // Keeps the threads of a host from sending at the same time.
  const Duration tick_phase_ = random_.draw_duration(0s, 1s);
  TokenBucket idle_wakeup_limit_;
  std::thread thread_;
};

}  // namespace listcast::node
