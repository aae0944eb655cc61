#pragma once

#include "io/huge_pages.h"
#include "node/interface_monitor.h"
#include "node/relay_thread.h"

namespace listcast::node {

// The forwarding threads of one relay. It starts with one, and adds more when the load needs them,
// up to the number of usable processors. Every function is thread-safe.
class RelayThreadPool {
 public:
  // Binds the ports, or throws. Forwarding threads call `request_interface_sample` periodically,
  // each time after the owner has answered by calling sample_interfaces elsewhere.
  RelayThreadPool(cluster::RelayNode node, relay::RelayConfig config,
                  std::function<void()> request_interface_sample);
  ~RelayThreadPool();

  void apply_config(const relay::RelayConfig& config);
  void start_drain();
  bool is_drained();
  // May block in the kernel. One thread at a time calls it.
  void sample_interfaces();
  // The balancer calls this by itself. `move.target` is at most the current thread count. Slots
  // that `move.source` does not own are ignored.
  void move_slots(SlotMove move);

  // Calls `visitor` for one thread after the other, each of which is stopped meanwhile.
  void visit_threads(const std::function<void(RelayThread&)>& visitor);
  RelayHostStatus get_host_status();

 private:
  void add_thread();
  std::optional<double> report_load(TimePoint now, size_t thread_index, const ThreadLoad& load,
                                    const SlotWork& work, bool has_live_tracks);
  void sample_idle_cpus(TimePoint now);
  void count_processors(TimePoint now);
  double compute_utilization() const;

  const cluster::RelayNode node_;
  const std::function<void()> request_interface_sample_;
  const std::shared_ptr<relay::CoreGroup> group_;
  InterfaceMonitor interface_monitor_;
  // As of the start of its current rotation.
  std::vector<SocketAddress> peer_addresses_;
  SendBufferSizer send_buffer_sizer_;
  InterfaceState interfaces_;
  TimePoint idle_sample_time_;
  Duration idle_cpu_time_{};  // At idle_sample_time_
  std::atomic<bool> has_idle_cpu_ = false;
  // Whether a thread has had work since the last collapse, and the next one's time.
  std::atomic<bool> is_loaded_ = false;
  TimePoint collapse_time_;
  io::MemoryCollapser memory_collapser_;
  std::atomic<bool> is_interface_sample_requested_ = false;

  // Guards the members below and the addition of threads. It is taken before any core's lock.
  std::recursive_mutex mutex_;
  relay::RelayConfig config_;
  size_t max_thread_count_;
  // What the threads may use together. A CPU quota makes it fractional.
  double processor_count_ = 1;
  TimePoint processor_count_time_;
  SlotBalancer balancer_;
  uint64_t slot_move_count_ = 0;
  TimePoint interface_sample_time_;
  bool is_draining_ = false;

  std::array<std::unique_ptr<RelayThread>, cluster::kMaxThreadCount> threads_;
  std::atomic<size_t> thread_count_ = 0;
};

}  // namespace listcast::node
