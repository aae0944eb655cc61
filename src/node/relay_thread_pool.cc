#include "node/relay_thread_pool.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "io/clock.h"
#include "io/cpu_affinity.h"

namespace listcast::node {
namespace {

// A drop is known well before a session's counters confirm the loss.
constexpr Duration kInterfaceSampleInterval = 200ms;
// The same for keepalives. The drops of an idle time must not count as those of the next call.
constexpr Duration kIdleInterfaceSampleInterval = 800ms;
// An operator may change the affinity or the CPU quota of a running relay.
constexpr Duration kProcessorCountInterval = 1s;
constexpr Duration kCollapseInterval = 1s;
// Below this, neither the processor count nor the page size is of consequence.
constexpr double kIdleUtilization = 0.02;

}  // namespace

RelayThreadPool::RelayThreadPool(cluster::RelayNode node, relay::RelayConfig config,
                                 std::function<void()> request_interface_sample)
    : node_(std::move(node)),
      request_interface_sample_(std::move(request_interface_sample)),
      // A thread that is still being added reads its mailbox when it starts.
      group_(std::make_shared<relay::CoreGroup>(node_.id,
                                                [this](size_t index) {
                                                  if (index < thread_count_)
                                                    threads_[index]->notify_of_message();
                                                })),
      interface_monitor_(node_.client_address.get_listen_address()),
      config_(std::move(config)),
      max_thread_count_(config_.topology->get_config().relay.max_thread_count),
      balancer_(max_thread_count_) {
  sample_interfaces();
  if (!interface_monitor_.is_available()) {
    spdlog::warn("netlink is unavailable, so links will be blamed for an interface's silent drops");
  }
  const std::lock_guard lock(mutex_);
  add_thread();
  if (const int size = threads_[0]->get_receive_buffer_size();
      size < RelaySocket::kReceiveBufferSize) {
    spdlog::warn(
        "the receive buffer has {} bytes, so keyframe bursts may overflow it; set "
        "net.core.rmem_max to {}",
        size, RelaySocket::kReceiveBufferSize);
  }
}

// Threads use each other, so none is destroyed while another runs. The lock keeps them from adding
// more.
RelayThreadPool::~RelayThreadPool() {
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < thread_count_; ++index) threads_[index]->stop_forwarding();
  thread_count_ = 0;
}

void RelayThreadPool::add_thread() {
  const size_t index = thread_count_;
  threads_[index] =
      std::make_unique<RelayThread>(node_, config_, group_, interfaces_,
                                    [this, index](TimePoint now, const ThreadLoad& load,
                                                  const SlotWork& work, bool has_live_tracks) {
                                      return report_load(now, index, load, work, has_live_tracks);
                                    });
  if (is_draining_) threads_[index]->get_core().start_drain(io::read_clock());
  ++thread_count_;
  threads_[index]->start_forwarding();
}

void RelayThreadPool::visit_threads(const std::function<void(RelayThread&)>& visitor) {
  for (size_t index = 0; index < thread_count_; ++index) {
    const std::unique_lock lock = threads_[index]->lock_core();
    visitor(*threads_[index]);
  }
}

void RelayThreadPool::apply_config(const relay::RelayConfig& config) {
  const std::lock_guard lock(mutex_);
  config_ = config;
  visit_threads([&](RelayThread& thread) {
    thread.get_core().apply_config(io::read_clock(), config);
    thread.wake_thread();
  });
}

void RelayThreadPool::start_drain() {
  const std::lock_guard lock(mutex_);
  is_draining_ = true;
  visit_threads([](RelayThread& thread) {
    thread.get_core().start_drain(io::read_clock());
    thread.wake_thread();
  });
}

bool RelayThreadPool::is_drained() {
  bool is_drained = true;
  visit_threads(
      [&](RelayThread& thread) { is_drained &= thread.get_core().is_drained(io::read_clock()); });
  return is_drained;
}

void RelayThreadPool::sample_interfaces() {
  is_interface_sample_requested_ = false;
  const TimePoint now = io::read_clock();
  telemetry::SharedAttribution& shared = *group_->get_attribution();
  if (interface_monitor_.has_visited_all_peers()) peer_addresses_ = shared.list_peer_addresses();
  const InterfaceSample sample = interface_monitor_.take_sample(
      now, peer_addresses_, interfaces_.unconfirmed_batch_count.exchange(0));
  interfaces_.utilization = std::min(sample.utilization, 1.0);
  interfaces_.reported_batch_size = sample.reported_batch_size;
  interfaces_.confirmed_batch_size = sample.confirmed_batch_size;
  interfaces_.sends_without_copies = sample.sends_without_copies;
  sample_idle_cpus(now);
  if (now >= collapse_time_ && is_loaded_.exchange(false)) {
    collapse_time_ = now + kCollapseInterval;
    memory_collapser_.collapse_new_memory();
  }
  shared.add_interface_drops(now, sample.receive_drop_count, sample.send_drop_count);
  const std::lock_guard lock(shared.mutex);
  interfaces_.send_buffer_size = send_buffer_sizer_.update_size(
      now, {sample.has_send_drops, shared.attribution.get_interface_send_loss_count(),
            sample.queue_size, interfaces_.is_video_late.exchange(false)});
}

void RelayThreadPool::sample_idle_cpus(TimePoint now) {
  const Duration idle_time = io::read_idle_cpu_time();
  const double idle_cpu_count = to_seconds(idle_time - std::exchange(idle_cpu_time_, idle_time)) /
                                to_seconds(now - std::exchange(idle_sample_time_, now));
  has_idle_cpu_ = idle_cpu_count > 0.5;
  interfaces_.cpu_utilization =
      idle_time == 0ns ? 0
                       : 1 - idle_cpu_count / static_cast<double>(io::list_allowed_cpus().size());
}

std::optional<double> RelayThreadPool::report_load(TimePoint now, size_t thread_index,
                                                   const ThreadLoad& load, const SlotWork& work,
                                                   bool has_live_tracks) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return std::nullopt;
  if (load.utilization > kIdleUtilization) {
    is_loaded_ = true;
    if (now >= processor_count_time_) count_processors(now);
  }
  balancer_.set_has_idle_cpu(has_idle_cpu_);
  for (const SlotMove& move : balancer_.report_load(now, thread_index, load, work)) {
    // After a thread has failed to start, the later targets do not exist.
    if (move.target <= thread_count_) move_slots(move);
  }
  if (now >= interface_sample_time_ +
                 (has_live_tracks ? kInterfaceSampleInterval : kIdleInterfaceSampleInterval) &&
      !is_interface_sample_requested_.exchange(true)) {
    interface_sample_time_ = now;
    request_interface_sample_();
  }
  return compute_utilization();
}

void RelayThreadPool::move_slots(SlotMove move) {
  const std::lock_guard lock(mutex_);
  for (size_t slot = 0; slot < relay::kSlotCount; ++slot) {
    if (balancer_.get_owners()[slot] != move.source) move.slots.reset(slot);
  }
  if (move.target == thread_count_) {
    // A thread has its own queues and never ends, so only a current count may add one.
    count_processors(io::read_clock());
    if (static_cast<double>(move.target) >= processor_count_) return;
  }
  try {
    if (move.target == thread_count_) add_thread();
  } catch (const std::system_error& error) {
    spdlog::error("the relay stays at {} thread(s): {}", move.target, error.what());
    max_thread_count_ = move.target;
    return count_processors(io::read_clock());
  }
  RelayThread& source = *threads_[move.source];
  RelayThread& target = *threads_[move.target];
  {
    // One order for all pairs, although `mutex_` already excludes a deadlock.
    const std::unique_lock first_lock = threads_[std::min(move.source, move.target)]->lock_core();
    const std::unique_lock second_lock = threads_[std::max(move.source, move.target)]->lock_core();
    source.get_core().transfer_slots(io::read_clock(), move.slots, target.get_core());
  }
  source.wake_thread();
  target.wake_thread();
  balancer_.apply_move(io::read_clock(), move);
  ++slot_move_count_;
  spdlog::debug("moved {} slots from thread {} to thread {}", move.slots.count(), move.source,
                move.target);
  if (!source.steer_slots(balancer_.get_owners())) {
    spdlog::warn("SO_ATTACH_REUSEPORT_CBPF failed, so threads pass datagrams to each other: {}",
                 std::generic_category().message(errno));
  }
}

void RelayThreadPool::count_processors(TimePoint now) {
  processor_count_time_ = now + kProcessorCountInterval;
  processor_count_ =
      std::min(io::count_usable_processors(), static_cast<double>(max_thread_count_));
  balancer_.set_thread_limit(static_cast<size_t>(std::ceil(processor_count_)));
}

double RelayThreadPool::compute_utilization() const {
  return std::max(balancer_.get_relay_utilization(processor_count_),
                  interfaces_.utilization.load());
}

RelayHostStatus RelayThreadPool::get_host_status() {
  const std::lock_guard lock(mutex_);
  // An idle thread does not count them.
  if (const TimePoint now = io::read_clock(); now >= processor_count_time_) count_processors(now);
  return {.active_thread_count = balancer_.count_used_threads(),
          .slot_move_count = slot_move_count_,
          .utilization = compute_utilization(),
          .receive_buffer_size = threads_[0]->get_receive_buffer_size(),
          .processor_count = processor_count_};
}

}  // namespace listcast::node
