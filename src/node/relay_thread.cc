#include "node/relay_thread.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include "io/clock.h"
#include "io/port_steering.h"

namespace listcast::node {
namespace {

// Bounds the time between two flushes to a few milliseconds.
constexpr int kMaxBatchCount = 32;
// The same bound for long batches.
constexpr uint64_t kMaxRoundDatagramCount = 8192;
// Much shorter than telemetry's sampling interval, so that a sample sees the drops that explain its
// links' loss.
constexpr Duration kDropCountInterval = 20ms;
// A wakeup costs several times as much as the keepalive that causes it. The resulting delay of up
// to 20 ms is well within the margin of a client's probe.
constexpr double kIdleWakeupsPerSecond = 50;
constexpr double kIdleWakeupBurstSize = 200;
// On a saturated host, a wakeup takes this many tokens. The delay is then up to 30 ms.
constexpr double kMaxIdleWakeupCost = 1.5;
constexpr double kMaxSaturatedSleepRatio = 0.03;
// A burst that a thread works off within the hold time makes it fall less far behind.
constexpr Duration kMinLagGrowth = 8ms;

io::PortSharing get_port_sharing(const relay::CoreGroup& group) {
  return group.get_core_count() == 0 ? io::PortSharing::kFirst : io::PortSharing::kAdditional;
}

}  // namespace

RelayThread::RelayThread(const cluster::RelayNode& node, const relay::RelayConfig& config,
                         const std::shared_ptr<relay::CoreGroup>& group, InterfaceState& interfaces,
                         LoadHandler report_load)
    : interfaces_(interfaces),
      report_load_(std::move(report_load)),
      wakeup_(io::check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      client_socket_(node.client_address, get_port_sharing(*group),
                     group->get_attribution()->send_drops),
      peer_socket_(node.peer_address, get_port_sharing(*group),
                   group->get_attribution()->send_drops),
      report_time_(io::read_clock()),
      idle_wakeup_limit_(kIdleWakeupsPerSecond, kIdleWakeupBurstSize),
      thread_([this] { run_thread(); }) {
  // The core joins the group, so it comes after everything that can fail.
  core_.emplace(io::read_clock(), relay::RelayOptions{node.id, io::read_wall_clock, group}, config,
                client_socket_, peer_socket_, random_);
}

RelayThread::~RelayThread() {
  stop_forwarding();
  core_->close_sessions(io::read_clock());
}

void RelayThread::stop_forwarding() {
  is_running_ = false;
  if (start_lock_) start_lock_.unlock();
  wake_thread();
  if (thread_.joinable()) thread_.join();
}

// A waiter holds the entry mutex, so a saturated thread cannot take the core back before it.
std::unique_lock<std::mutex> RelayThread::lock_core() {
  const std::lock_guard entry_lock(entry_mutex_);
  return std::unique_lock(core_mutex_);
}

RelayThreadStatus RelayThread::get_status() const {
  RelayThreadStatus status{.attachment_count = core_->get_attachment_count()};
  status.has_all_links =
      std::ranges::all_of(core_->get_routes().get_links(), &relay::LinkState::is_responsive);
  for (const RelaySocket* socket : {&client_socket_, &peer_socket_}) {
    const io::UdpSocketStatistics& statistics = socket->get_socket().get_statistics();
    status.received_datagram_count += statistics.received_datagram_count;
    status.sent_datagram_count += statistics.sent_datagram_count;
    status.send_call_count += statistics.send_call_count;
    status.segmentation_fallback_count += statistics.segmentation_fallback_count;
  }
  return status;
}

void RelayThread::wake_thread() const {
  eventfd_write(wakeup_.get(), 1);
}

void RelayThread::notify_of_message() const {
  if (!is_ticking_) wake_thread();
}

bool RelayThread::steer_slots(const std::array<uint8_t, relay::kSlotCount>& owners) const {
  return io::steer_by_payload_byte(client_socket_.get_socket(), link::kSlotOffset, owners) &&
         io::steer_by_payload_byte(peer_socket_.get_socket(), link::kSlotOffset, owners);
}

void RelayThread::run_thread() {
  prctl(PR_SET_NAME, "relay-forward");
  while (is_running_) {
    const TimePoint round_start = io::read_clock();
    const Schedule schedule = run_round();
    if (schedule.has_unread_input) continue;
    if (schedule.tick > 0ns) {
      wait_for_tick(round_start, schedule.tick);
    } else {
      wait_for_events(schedule);
    }
  }
}

// Under a CPU quota a round can take 300 ms, so the offers that a load causes leave in its own.
RelayThread::Schedule RelayThread::run_round() {
  std::unique_lock lock = lock_core();
  const bool has_unread_datagrams = !exchange_datagrams();
  TimePoint now = io::read_clock();
  if (now >= drop_count_time_) count_kernel_drops(now);
  if (is_report_due(now, has_unread_datagrams)) {
    const std::optional<relay::Load> load = report_load(now, lock);
    now = io::read_clock();
    if (load) core_->set_load(now, *load);
  }
  send_due_records(now);
  // A message that arrives after this either wakes the thread or is seen by get_next_deadline.
  is_ticking_ = core_->get_tick() > 0ns;
  note_blocked_sockets();
  return {core_->get_next_deadline(), core_->get_tick(),
          has_unread_datagrams || core_->has_waiting_video(), core_->has_live_tracks(now)};
}

bool RelayThread::exchange_datagrams() {
  struct Input {
    RelaySocket& socket;
    void (relay::RelayCore::*handle_batches)(TimePoint, std::span<const ReceivedBatch>);
    bool is_empty = false;
    Duration age{};
  };
  std::array inputs{Input{client_socket_, &relay::RelayCore::handle_client_batches},
                    Input{peer_socket_, &relay::RelayCore::handle_peer_batches}};
  Duration send_delay{};
  for (Input& input : inputs) {
    input.socket.set_queue_drop_reporting(interfaces_.reported_batch_size);
    input.socket.set_transmit_confirmation(interfaces_.confirmed_batch_size);
    if (!input.socket.has_waiting_datagrams()) continue;
    const TimePoint now = io::read_clock();
    input.socket.flush_send_queue(now);
    send_delay = std::max(send_delay, input.socket.get_send_queue_delay(now));
  }

  size_t datagram_count = 0;
  for (int batch_index = 0; batch_index < kMaxBatchCount && datagram_count < kMaxRoundDatagramCount;
       ++batch_index) {
    for (Input& input : inputs) {
      if (input.is_empty) continue;
      const TimePoint now = io::read_clock();
      const std::span<const ReceivedBatch> batches = input.socket.receive_batch();
      input.is_empty = batches.size() < io::UdpSocket::kReceiveBatchSize;
      if (batches.empty()) continue;
      input.age = batches.front().read_delay;
      core_->set_backlog(now, {std::max(inputs[0].age, inputs[1].age) + send_delay,
                               std::max(client_socket_.get_socket().get_buffer_fill(),
                                        peer_socket_.get_socket().get_buffer_fill()),
                               send_delay});
      for (const ReceivedBatch& batch : batches) {
        datagram_count += count_datagrams(batch.bytes, batch.datagram_size);
      }
      (*core_.*input.handle_batches)(now, batches);
    }
    if (!inputs[0].is_empty || !inputs[1].is_empty) continue;
    if (datagram_count == 0)
      core_->set_backlog(io::read_clock(), {.age = send_delay, .send_delay = send_delay});
    unread_age_ = 0ns;
    return true;
  }
  unread_age_ = 0ns;
  for (const Input& input : inputs) {
    if (!input.is_empty) unread_age_ = std::max(unread_age_, input.age);
  }
  return false;
}

void RelayThread::send_due_records(TimePoint now) {
  batch_sender_.set_zero_copy(interfaces_.sends_without_copies);
  for (RelaySocket* socket : {&client_socket_, &peer_socket_})
    socket->set_batch_sender(&batch_sender_);
  core_->handle_timeout(now);
  batch_sender_.send_batches();
  for (RelaySocket* socket : {&client_socket_, &peer_socket_}) socket->set_batch_sender(nullptr);
}

void RelayThread::note_blocked_sockets() {
  is_blocked_ = {client_socket_.has_waiting_datagrams(), peer_socket_.has_waiting_datagrams()};
}

void RelayThread::count_kernel_drops(TimePoint now) {
  using enum telemetry::DropReason;
  drop_count_time_ = now + kDropCountInterval;
  telemetry::RelayTelemetry& telemetry = core_->get_telemetry();
  for (const auto& [socket, overflow_reason] : {std::pair(&client_socket_, kClientSocketOverflow),
                                                std::pair(&peer_socket_, kPeerSocketOverflow)}) {
    const SocketDropCounts counts = socket->take_drop_counts();
    telemetry.count_kernel_drops(now, overflow_reason, counts.receive.overflow_count);
    telemetry.count_kernel_drops(now, kSendFailure, counts.send_failure_count);
    telemetry.count_kernel_drops(now, kInterfaceSendOverflow, counts.queue_drop_count);
    telemetry.count_dropped(kMalformed, counts.receive.corrupt_count);
    socket->set_send_buffer_size(now, interfaces_.send_buffer_size);
    interfaces_.unconfirmed_batch_count += counts.unconfirmed_batch_count;
  }
  if (core_->is_video_late()) interfaces_.is_video_late = true;
}

Duration RelayThread::get_lag(TimePoint now) const {
  return unread_age_ + core_->get_video_delay(now);
}

bool RelayThread::is_report_due(TimePoint now, bool has_unread_datagrams) const {
  const bool is_falling_behind = get_lag(now) >= report_lag_ + kMinLagGrowth ||
                                 (was_saturated_ && sleep_duration_ == 0ns &&
                                  (has_unread_datagrams || core_->has_waiting_video()));
  return now >= report_time_ + (is_falling_behind ? SlotBalancer::kSaturatedReportInterval
                                                  : SlotBalancer::kReportInterval);
}

// What a thread sends to neighbors follows its calls, not the slots of the peer sessions.
std::optional<relay::Load> RelayThread::report_load(TimePoint now,
                                                    std::unique_lock<std::mutex>& core_lock) {
  for (SlotWork* counts : {&client_socket_.get_received_counts(), &client_socket_.get_sent_counts(),
                           &peer_socket_.get_received_counts()}) {
    std::ranges::transform(slot_work_, std::exchange(*counts, {}), slot_work_.begin(), std::plus());
  }
  const Duration cpu_time = io::read_thread_cpu_time();
  const double elapsed_seconds = to_seconds(now - report_time_);
  const Duration lag = get_lag(now);
  const ThreadLoad load{
      .utilization = std::min(to_seconds(cpu_time - report_cpu_time_) / elapsed_seconds, 1.0),
      .is_saturated = to_seconds(sleep_duration_) < kMaxSaturatedSleepRatio * elapsed_seconds,
      .is_behind = core_->is_overloaded(now),
      .demand = lag >= report_lag_ + kMinLagGrowth
                    ? estimate_demand(cpu_time - report_cpu_time_,
                                      now - unread_age_ - report_arrival_time_,
                                      core_->get_work().compute_demand_ratio(report_work_))
                    : 0};
  // The threads that take slots inherit this.
  if (load.demand > 1) core_->start_holding();
  const bool has_live_tracks = core_->has_live_tracks(now);
  core_lock.unlock();
  const std::optional<double> relay_utilization =
      report_load_(now, load, slot_work_, has_live_tracks);
  core_lock = lock_core();
  if (!relay_utilization) return std::nullopt;
  was_saturated_ = load.is_saturated;
  report_cpu_time_ = cpu_time;
  report_time_ = now;
  report_lag_ = get_lag(now);
  report_arrival_time_ = now - unread_age_;
  report_work_ = core_->get_work();
  sleep_duration_ = 0ns;
  slot_work_ = {};
  return relay::Load{load.utilization, *relay_utilization, load.is_saturated,
                     has_live_tracks ? interfaces_.cpu_utilization.load() : 0};
}

// Ticks lie on a fixed grid, so that late wakeups do not add up during a hold.
void RelayThread::wait_for_tick(TimePoint round_start, Duration tick) {
  const TimePoint deadline =
      round_start - (round_start.time_since_epoch() + tick_phase_) % tick + tick;
  // A small receive buffer does not hold the keyframes of one tick.
  const bool wakes_on_input = get_receive_buffer_size() < RelaySocket::kReceiveBufferSize / 8;
  while (io::read_clock() < deadline && poll_sockets(deadline, wakes_on_input)) {
    const std::unique_lock lock = lock_core();
    exchange_datagrams();
    note_blocked_sockets();
  }
}

void RelayThread::wait_for_events(const Schedule& schedule) {
  if (!schedule.has_live_tracks) {
    const TimePoint now = io::read_clock();
    const TimePoint poll_time = std::max(now, idle_wakeup_limit_.get_available_time(1));
    idle_wakeup_limit_.consume(poll_time,
                               std::max(1.0, kMaxIdleWakeupCost * interfaces_.cpu_utilization));
    std::this_thread::sleep_for(poll_time - now);
    sleep_duration_ += io::read_clock() - now;
  }
  poll_sockets(schedule.deadline, /*wakes_on_input=*/true);
}

// With ppoll rather than epoll, a datagram that arrives between two ticks finds no wait queue to
// notify.
bool RelayThread::poll_sockets(TimePoint deadline, bool wakes_on_input) {
  const auto describe_socket = [&](const RelaySocket& socket, bool is_blocked) {
    const auto events =
        static_cast<int16_t>((wakes_on_input ? POLLIN : 0) | (is_blocked ? POLLOUT : 0));
    return pollfd{events != 0 ? socket.get_socket().get_descriptor() : -1, events};
  };
  std::array descriptors{describe_socket(client_socket_, is_blocked_[0]),
                         describe_socket(peer_socket_, is_blocked_[1]),
                         pollfd{wakeup_.get(), POLLIN}};
  const TimePoint now = io::read_clock();
  const Duration timeout = deadline > now ? deadline - now : 0ns;
  const timespec time{timeout / 1s, (timeout % 1s).count()};
  ppoll(descriptors.data(), descriptors.size(), &time, nullptr);
  sleep_duration_ += io::read_clock() - now;
  if (eventfd_t value = 0; descriptors[2].revents != 0) eventfd_read(wakeup_.get(), &value);
  return (descriptors[0].revents | descriptors[1].revents) != 0;
}

}  // namespace listcast::node
