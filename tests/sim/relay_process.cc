#include "tests/sim/relay_process.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "tests/sim/published_verdicts.h"

namespace listcast::sim {
namespace {

constexpr Duration kDrainPollInterval = 10ms;
// Received or sent. With it, one core carries about 300 participants of the reference workload.
constexpr Duration kCpuTimePerDatagram = 2500ns;
// About those of the real driver.
constexpr size_t kReceiveBufferDatagramCount = 16384;
constexpr size_t kMaxRoundDatagramCount = 1024;
constexpr Duration kLoadPeriod = 100ms;
constexpr Duration kMaxSlotMoveInterval = 2s;

}  // namespace

RelayProcess::RelayProcess(World& world, Network& network, const cluster::RelayNode& node,
                           size_t site, relay::RelayConfig config, size_t thread_count)
    : Process(world, network, node.name, site),
      id_(node.id),
      config_(std::move(config)),
      thread_count_(thread_count),
      client_socket_(*this, node.client_address.advertised.port),
      peer_socket_(*this, node.peer_address.advertised.port) {}

void RelayProcess::create_core() {
  group_ = std::make_shared<relay::CoreGroup>(id_);
  const relay::RelayOptions options{id_, [this] { return read_wall_clock(); }, group_};
  while (threads_.size() < thread_count_) {
    Thread& thread = threads_.emplace_back();
    thread.busy_end_time = thread.load_period_start = read_clock();
    running_thread_index_ = threads_.size() - 1;
    thread.core = std::make_unique<relay::RelayCore>(read_clock(), options, config_, client_socket_,
                                                     peer_socket_, get_world().get_random());
  }
  if (thread_count_ > 1) move_random_slots();
}

// Far more often than the real balancer, so that moves coincide with faults.
void RelayProcess::move_random_slots() {
  World& world = get_world();
  const size_t source = world.draw_integer(0, thread_count_ - 1);
  const size_t target = (source + world.draw_integer(1, thread_count_ - 1)) % thread_count_;
  relay::SlotSet slots;
  for (size_t slot = 0; slot < relay::kSlotCount; ++slot) {
    slots[slot] =
        slot != relay::kControlSlot && group_->get_owner(slot) == source && world.draw_chance(0.7);
  }
  if (slots.any()) {
    world.print_trace("{} moves {} slots from thread {} to {}", get_name(), slots.count(), source,
                      target);
    threads_[source].core->transfer_slots(read_clock(), slots, *threads_[target].core);
  }
  post_input(world.draw_duration(0s, kMaxSlotMoveInterval), [this] { move_random_slots(); });
}

void RelayProcess::handle_datagram(Datagram& datagram) {
  charge_datagram();
  relay::RelayCore& core = *threads_[running_thread_index_].core;
  if (datagram.destination_port == client_socket_.get_port()) {
    core.handle_client_datagram(read_clock(), datagram.source, datagram.bytes);
  } else if (datagram.destination_port == peer_socket_.get_port()) {
    core.handle_peer_datagram(read_clock(), datagram.source, datagram.bytes);
  }
}

// The kernel steers by slot.
void RelayProcess::receive_datagram(Datagram datagram) {
  if (threads_.empty()) return;
  Thread& thread = threads_[datagram.bytes.size() > link::kSlotOffset
                                ? group_->get_owner(datagram.bytes[link::kSlotOffset])
                                : 0];
  if (thread.receive_buffer.size() == kReceiveBufferDatagramCount) {
    ++overflow_count_;
    drop_time_ = get_world().get_time();
    ++thread.unreported_overflow_counts[datagram.destination_port == peer_socket_.get_port()];
    return;
  }
  thread.receive_buffer.emplace_back(read_clock(), std::move(datagram));
  if (thread.receive_buffer.size() == 1) update_timer();
}

void RelayProcess::handle_timeout() {
  for (size_t index = 0; index < threads_.size(); ++index) {
    if (threads_[index].get_next_deadline() <= read_clock()) run_round(index);
  }
}

void RelayProcess::run_round(size_t thread_index) {
  running_thread_index_ = thread_index;
  Thread& thread = threads_[thread_index];
  auto& buffer = thread.receive_buffer;
  const TimePoint now = read_clock();
  if (now >= thread.load_period_start + kLoadPeriod) report_load(thread);
  // A real thread reads throughout a long round, so the time that it took is no stall.
  thread.core->set_backlog(buffer.empty() ? now : thread.busy_end_time, {});
  for (size_t count = 0; count < kMaxRoundDatagramCount && !buffer.empty(); ++count) {
    auto& [arrival_time, datagram] = buffer.front();
    thread.core->set_backlog(now, {now - arrival_time, static_cast<double>(buffer.size()) /
                                                           kReceiveBufferDatagramCount});
    handle_datagram(datagram);
    buffer.pop_front();
  }
  for (const bool is_peer : {false, true}) {
    using enum telemetry::DropReason;
    if (const uint64_t count = std::exchange(thread.unreported_overflow_counts[is_peer], 0)) {
      thread.core->get_telemetry().count_dropped(
          is_peer ? kPeerSocketOverflow : kClientSocketOverflow, count);
    }
  }
  thread.core->handle_timeout(now);
  const telemetry::RelayTelemetry& telemetry = thread.core->get_telemetry();
  const uint64_t shed_count = telemetry.get_drop_count(telemetry::DropReason::kOverload) +
                              telemetry.get_drop_count(telemetry::DropReason::kExpired);
  const uint64_t queue_overflow_count =
      telemetry.get_drop_count(telemetry::DropReason::kQueueOverflow);
  if (queue_overflow_count > std::exchange(thread.queue_overflow_count, queue_overflow_count) ||
      shed_count > thread.shed_count) {
    drop_time_ = get_world().get_time();
  }
  shed_count_ += shed_count - std::exchange(thread.shed_count, shed_count);
  // Reading every session in every round would be slow.
  const uint64_t congestion_count =
      telemetry.get_drop_count(telemetry::DropReason::kDownlinkCongestion);
  if (std::exchange(thread.downlink_congestion_count, congestion_count) != congestion_count) {
    record_queue_drops(*thread.core);
  }
}

void RelayProcess::record_queue_drops(const relay::RelayCore& core) {
  core.get_attachments().visit_sessions(
      [&](const telemetry::Hop& client, const link::Session& session) {
        ClientQueue& queue = client_queues_[client];
        if (std::exchange(queue.session_id, session.get_id()) != session.get_id())
          queue.drop_count = 0;
        const uint64_t count = session.get_statistics().dropped_record_count;
        const uint64_t increment = count - std::exchange(queue.drop_count, count);
        if (increment > 0) queue.drops.emplace_back(get_world().get_time(), increment);
      });
}

uint64_t RelayProcess::count_queue_drops(const telemetry::Hop& client, SimTime time) const {
  const auto queue = client_queues_.find(client);
  if (queue == client_queues_.end()) return 0;
  uint64_t total_count = 0;
  for (const auto& [drop_time, count] : queue->second.drops) {
    if (drop_time >= time) total_count += count;
  }
  return total_count;
}

TimePoint RelayProcess::Thread::get_next_deadline() const {
  if (!receive_buffer.empty() || core->has_waiting_video()) return busy_end_time;
  return std::max(busy_end_time,
                  std::min(core->get_next_deadline(), load_period_start + kLoadPeriod));
}

TimePoint RelayProcess::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Thread& thread : threads_) deadline = std::min(deadline, thread.get_next_deadline());
  return deadline;
}

void RelayProcess::charge_datagram() {
  Thread& thread = threads_[running_thread_index_];
  const Duration duration = from_seconds(to_seconds(kCpuTimePerDatagram) / core_count_);
  cpu_time_ += kCpuTimePerDatagram;
  thread.busy_duration += duration;
  thread.busy_end_time = std::max(thread.busy_end_time, read_clock()) + duration;
  record_progress();
}

void RelayProcess::report_load(Thread& thread) {
  const TimePoint now = read_clock();
  const double utilization =
      std::min(1.0, background_utilization_ +
                        to_seconds(std::exchange(thread.busy_duration, {})) /
                            to_seconds(now - std::exchange(thread.load_period_start, now)));
  thread.core->set_load(now, {utilization, utilization});
}

void RelayProcess::set_background_utilization(double utilization) {
  get_world().print_trace("{} has a background utilization of {}", get_name(), utilization);
  background_utilization_ = utilization;
}

void RelayProcess::send_datagram(uint16_t port, const SocketAddress& destination, ByteView bytes) {
  charge_datagram();
  Process::send_datagram(port, destination, bytes);
}

std::vector<telemetry::PublishedVerdict> RelayProcess::list_verdicts() const {
  return publish_verdicts({*config_.topology, read_clock(), read_wall_clock()},
                          get_telemetry().list_verdicts(read_clock()));
}

void RelayProcess::start_drain(std::function<void()> handle_exit) {
  get_world().print_trace("{} drains", get_name());
  post_input(0s, [this, handle_exit = std::move(handle_exit)] {
    for (const Thread& thread : threads_) thread.core->start_drain(read_clock());
    poll_drain(handle_exit);
  });
}

void RelayProcess::poll_drain(const std::function<void()>& handle_exit) {
  if (!std::ranges::all_of(
          threads_, [&](const Thread& thread) { return thread.core->is_drained(read_clock()); })) {
    return post_input(kDrainPollInterval, [this, handle_exit] { poll_drain(handle_exit); });
  }
  for (const Thread& thread : threads_) thread.core->close_sessions(read_clock());
  handle_exit();
}

}  // namespace listcast::sim
