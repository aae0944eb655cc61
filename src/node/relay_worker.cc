#include "node/relay_worker.h"

#include <sys/prctl.h>

#include "io/clock.h"

namespace listcast::node {
namespace {

// Holds simultaneous keyframes of every sender, or 100 ms of a saturated worker's input.
constexpr io::UdpSocketOptions kSocketOptions{.buffer_size = 16 * 1024 * 1024,
                                              .receives_trains = true};
// Bounds the time between two flushes to about a millisecond.
constexpr int kMaxBatchCount = 8;
// Media that waited through a longer pause has been replaced by failover, and is discarded.
constexpr Duration kStalePauseDuration = 400ms;
// How long a posted task waits while the worker does not sleep in the event loop.
constexpr Duration kTaskInterval = 10ms;
// Much shorter than telemetry's sampling interval, so that a sample sees the overflow that
// explains its links' loss.
constexpr Duration kDropCountInterval = 20ms;

SocketAddress get_worker_address(const cluster::NodeAddress& address, uint16_t worker_index) {
  const SocketAddress listen_address = address.get_listen_address();
  return listen_address.with_port(listen_address.port + worker_index);
}

}  // namespace

RelayWorker::RelayWorker(const cluster::RelayNode& node, uint16_t worker_index,
                         const relay::RelayConfig& config, relay::CopyRateExchange exchange_copy_rate, std::function<void()> handle_drained)
    : client_socket_(get_worker_address(node.client_address, worker_index), kSocketOptions),
      peer_socket_(get_worker_address(node.peer_address, worker_index), kSocketOptions),
      core_(io::read_clock(), {node.id, worker_index, io::read_wall_clock, std::move(exchange_copy_rate)}, config, client_socket_,
            peer_socket_, random_),
      handle_drained_(std::move(handle_drained)) {
  // The loop only waits for the sockets. run() reads them.
  loop_.add_reader(client_socket_.get_descriptor(), [] {});
  loop_.add_reader(peer_socket_.get_descriptor(), [] {});
  thread_ = std::thread(&RelayWorker::run, this);
}

RelayWorker::~RelayWorker() {
  loop_.post([this] { is_running_ = false; });
  thread_.join();
}

void RelayWorker::reconfigure(const relay::RelayConfig& config) {
  loop_.post([this, config] { core_.reconfigure(io::read_clock(), config); });
}

void RelayWorker::start_drain() {
  loop_.post([this] { core_.start_drain(io::read_clock()); });
}

void RelayWorker::visit(const RelayWorkerVisitor& visitor) {
  loop_.call([&] {
    RelayWorkerStatus status{.attachment_count = core_.get_attachment_count()};
    for (const io::UdpSocket* socket : {&client_socket_, &peer_socket_}) {
      const io::UdpSocketStatistics& statistics = socket->get_statistics();
      status.received_datagram_count += statistics.received_datagram_count;
      status.sent_datagram_count += statistics.sent_datagram_count;
      status.send_call_count += statistics.send_call_count;
      status.segmentation_fallback_count += statistics.segmentation_fallback_count;
    }
    visitor(core_.get_telemetry(), status);
  });
}

void RelayWorker::run() {
  prctl(PR_SET_NAME, "relay-worker");
  planned_read_time_ = backlog_start_ = io::read_clock();
  while (is_running_) {
    const bool is_caught_up = receive_datagrams();
    const TimePoint now = io::read_clock();
    if (now >= drop_count_time_) {
      count_socket_drops();
      drop_count_time_ = now + kDropCountInterval;
    }
    core_.handle_timeout(now);
    if (handle_drained_ && core_.is_drained(now)) std::exchange(handle_drained_, nullptr)();

    if (now >= last_task_time_ + kTaskInterval) {
      loop_.run_once(now);
      last_task_time_ = now;
    }
    if (is_caught_up && is_running_) wait_for_work();
  }
  core_.close_sessions(io::read_clock());
}

void RelayWorker::wait_for_work() {
  const TimePoint now = io::read_clock();
  const TimePoint last_read_time = planned_read_time_;
  const Duration wakeup_interval = core_.get_tick();
  if (wakeup_interval == 0ns) {
    planned_read_time_ = std::max(core_.get_next_deadline(), last_read_time);
    loop_.run_once(planned_read_time_);
    last_task_time_ = io::read_clock();
    planned_read_time_ = std::min(planned_read_time_, last_task_time_);
    if (planned_read_time_ > now) backlog_start_ = planned_read_time_;
  } else if (last_read_time + wakeup_interval > now) {
    planned_read_time_ = backlog_start_ = last_read_time + wakeup_interval;
    std::this_thread::sleep_for(planned_read_time_ - now);
  }
}

bool RelayWorker::receive_datagrams() {
  bool has_client_input = true;
  bool has_peer_input = true;
  const auto receive_batch = [](io::UdpSocket& socket, auto handle_datagram) {
    const std::span<const io::ReceivedTrain> trains = socket.receive_batch();
    for (const io::ReceivedTrain& train : trains) {
      split_train(train.bytes, train.datagram_size,
                  [&](MutableBytes datagram) { handle_datagram(train.source, datagram); });
    }
    return trains.size() == io::UdpSocket::kReceiveBatchSize;
  };
  for (int batch_index = 0; batch_index < kMaxBatchCount; ++batch_index) {
    const TimePoint now = io::read_clock();
    update_backlog(now, batch_index > 0);
    has_client_input =
        has_client_input &&
        receive_batch(client_socket_, [&](const SocketAddress& source, MutableBytes datagram) {
          core_.handle_client_datagram(now, source, datagram);
        });
    has_peer_input = has_peer_input && receive_batch(peer_socket_, [&](const SocketAddress& source,
                                                                       MutableBytes datagram) {
                       core_.handle_peer_datagram(now, source, datagram);
                     });
    if (!has_client_input && !has_peer_input) {
      backlog_start_ = now;
      is_backlog_stale_ = false;
      return true;
    }
  }
  return false;
}

void RelayWorker::update_backlog(TimePoint now, bool has_full_batch) {
  if (now > planned_read_time_ + kStalePauseDuration) is_backlog_stale_ = true;
  planned_read_time_ = now;
  const double buffer_fill = has_full_batch ? std::max(client_socket_.read_receive_buffer().fill,
                                                       peer_socket_.read_receive_buffer().fill)
                                            : 0;
  core_.set_backlog(now, {now - backlog_start_, buffer_fill, is_backlog_stale_});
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
