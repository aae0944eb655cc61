#include "node/relay_worker.h"

#include "io/clock.h"

namespace listcast::node {
namespace {

// Holds simultaneous keyframes of every sender, or 100 ms of a saturated worker's input.
constexpr io::UdpSocketOptions kSocketOptions{.buffer_size = 16 * 1024 * 1024,
                                              .receives_batches = true};
// Bounds the time between two flushes to a few milliseconds.
constexpr int kMaxBatchCount = 32;
// The same bound for long batches.
constexpr uint64_t kMaxRoundDatagramCount = 8192;
// Much shorter than telemetry's sampling interval, so that a sample sees the overflow that
// explains its links' loss.
constexpr Duration kDropCountInterval = 20ms;

SocketAddress get_worker_address(const cluster::NodeAddress& address, uint16_t worker_index) {
  const SocketAddress listen_address = address.get_listen_address();
  return listen_address.with_port(listen_address.port + worker_index);
}

}  // namespace

RelayWorker::RelayWorker(const cluster::RelayNode& node, uint16_t worker_index,
                         const relay::RelayConfig& config,
                         std::shared_ptr<relay::LoadLedger> ledger,
                         std::function<void()> handle_drained)
    : client_socket_(get_worker_address(node.client_address, worker_index), kSocketOptions),
      peer_socket_(get_worker_address(node.peer_address, worker_index), kSocketOptions),
      core_(io::read_clock(), {node.id, worker_index, io::read_wall_clock, std::move(ledger)},
            config, client_socket_, peer_socket_, random_),
      handle_drained_(std::move(handle_drained)) {}

RelayWorker::~RelayWorker() {
  core_.close_sessions(io::read_clock());
}

// A waiter holds the entry mutex, so a saturated thread cannot take the core back before it.
std::unique_lock<std::mutex> RelayWorker::lock_core() {
  const std::lock_guard entry_lock(entry_mutex_);
  return std::unique_lock(core_mutex_);
}

void RelayWorker::apply_config(const relay::RelayConfig& config) {
  const std::unique_lock lock = lock_core();
  core_.apply_config(io::read_clock(), config);
}

void RelayWorker::set_load(const relay::Load& load) {
  const std::unique_lock lock = lock_core();
  core_.set_load(io::read_clock(), load);
}

void RelayWorker::start_drain() {
  const std::unique_lock lock = lock_core();
  core_.start_drain(io::read_clock());
}

void RelayWorker::visit_core(const RelayWorkerVisitor& visitor) {
  const std::unique_lock lock = lock_core();
  RelayWorkerStatus status{.attachment_count = core_.get_attachment_count()};
  for (const io::UdpSocket* socket : {&client_socket_, &peer_socket_}) {
    const io::UdpSocketStatistics& statistics = socket->get_statistics();
    status.received_datagram_count += statistics.received_datagram_count;
    status.sent_datagram_count += statistics.sent_datagram_count;
    status.send_call_count += statistics.send_call_count;
    status.segmentation_fallback_count += statistics.segmentation_fallback_count;
  }
  visitor(core_.get_telemetry(), status);
}

RelayWorker::Schedule RelayWorker::run_once(TimePoint due_time) {
  const std::unique_lock lock = lock_core();
  read_time_ = std::max(read_time_, due_time);
  if (!has_unread_input_) backlog_start_ = read_time_;
  has_unread_input_ = !receive_datagrams();

  const TimePoint now = io::read_clock();
  if (now >= drop_count_time_) {
    count_socket_drops();
    drop_count_time_ = now + kDropCountInterval;
  }
  core_.handle_timeout(now);
  if (handle_drained_ && core_.is_drained(now)) std::exchange(handle_drained_, nullptr)();
  return {core_.get_next_deadline(), core_.get_tick(),
          has_unread_input_ || core_.has_waiting_video(), core_.has_live_tracks(now)};
}

bool RelayWorker::receive_datagrams() {
  bool has_client_input = true;
  bool has_peer_input = true;
  const auto count_datagrams = [this] {
    return client_socket_.get_statistics().received_datagram_count +
           peer_socket_.get_statistics().received_datagram_count;
  };
  const uint64_t datagram_limit = count_datagrams() + kMaxRoundDatagramCount;
  for (int batch_index = 0; batch_index < kMaxBatchCount && count_datagrams() < datagram_limit;
       ++batch_index) {
    const TimePoint now = io::read_clock();
    update_backlog(now, batch_index > 0);
    const auto receive_batch = [&](io::UdpSocket& socket, auto handle_batches) {
      const std::span<const ReceivedBatch> batches = socket.receive_batch();
      (core_.*handle_batches)(now, batches);
      return batches.size() == io::UdpSocket::kReceiveBatchSize;
    };
    has_client_input =
        has_client_input && receive_batch(client_socket_, &relay::RelayCore::handle_client_batches);
    has_peer_input =
        has_peer_input && receive_batch(peer_socket_, &relay::RelayCore::handle_peer_batches);
    if (!has_client_input && !has_peer_input) return true;
  }
  return false;
}

void RelayWorker::update_backlog(TimePoint now, bool has_full_batch) {
  read_time_ = now;
  const double buffer_fill = has_full_batch ? std::max(client_socket_.read_receive_buffer().fill,
                                                       peer_socket_.read_receive_buffer().fill)
                                            : 0;
  core_.set_backlog(now, {now - backlog_start_, buffer_fill});
}

void RelayWorker::count_socket_drops() {
  const auto count_increase = [&](telemetry::DropReason reason, auto& previous, auto current) {
    core_.get_telemetry().count_dropped(reason, current - std::exchange(previous, current));
  };
  count_increase(telemetry::DropReason::kClientSocketOverflow, client_overflow_count_,
                 client_socket_.read_receive_buffer().overflow_count);
  count_increase(telemetry::DropReason::kPeerSocketOverflow, peer_overflow_count_,
                 peer_socket_.read_receive_buffer().overflow_count);
  count_increase(telemetry::DropReason::kSendFailure, send_failure_count_,
                 client_socket_.get_statistics().send_failure_count +
                     peer_socket_.get_statistics().send_failure_count);
}

}  // namespace listcast::node
