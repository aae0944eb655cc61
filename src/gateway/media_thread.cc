#include "gateway/media_thread.h"

#include "base/assert.h"
#include "gateway/media_addresses.h"
#include "gateway/media_thread_pool.h"
#include "gateway/video_scheduler.h"
#include "io/clock.h"
#include "link/format.h"
#include "webrtc/stun.h"

namespace listcast::gateway {
namespace {

// Without input for this long, the thread waits for it instead. Video has shorter gaps.
constexpr Duration kMaxPollingGap = 2500us;
// Of the browsers' socket, within a round.
constexpr Duration kMinReadInterval = 500us;
// Of the posted tasks in one round. A busy thread gives them as long as the steps of its last
// round.
constexpr Duration kMinTaskTimeout = 10ms;
constexpr Duration kStatusInterval = 100ms;
// Holds what the browsers of a full core send in 400 ms. An overflow costs retransmissions, and
// often keyframes, just when the thread is behind.
constexpr int kBrowserBufferSize = 16 * 1024 * 1024;
// As much as a usual socket's receive buffer.
constexpr size_t kMaxWaitingTransferSize = io::UdpSocketOptions{}.buffer_size;

}  // namespace

class MediaThread::SystemPort final : public ClusterPort {
 public:
  SystemPort(MediaThread& thread, const SocketAddress& address, Handler handler)
      : thread_(thread),
        socket_(address, {.receives_batches = true, .records_arrival_time = true}) {
    thread.configure_socket(socket_);
    thread.loop_.add_reader(socket_.get_descriptor(), [this, handler = std::move(handler)] {
      const auto batches = socket_.receive_batch();
      if (batches.size() == io::UdpSocket::kReceiveBatchSize) count_overflows();
      handler(io::read_clock(), batches);
    });
    thread.port_sockets_.insert(&socket_);
  }
  ~SystemPort() override {
    thread_.port_sockets_.erase(&socket_);
    thread_.loop_.remove_reader(socket_.get_descriptor());
  }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    socket_.split_batch(batch, datagram_size, SIZE_MAX, [&](ByteView part) {
      if (socket_.try_send_batch(destination, part, datagram_size) != io::SendResult::kSent)
        count_send_drop(destination, part, datagram_size);
    });
  }
  uint16_t get_local_port() const override { return socket_.get_local_address().port; }
  TimePoint find_receive_drop_time() override { return socket_.find_receive_drop_time(); }
  uint64_t get_drop_count() const override { return overflow_count_; }

 private:
  // An MTU probe is expected to fail, and nobody judges the links to the directory.
  void count_send_drop(const SocketAddress& destination, ByteView batch, size_t datagram_size) {
    if (!link::is_session_datagram(batch) || link::get_channel(batch) != link::Channel::kMedia)
      return;
    thread_.port_send_failure_count_ += count_datagrams(batch, datagram_size);
    thread_.send_drops_.add_batch(io::read_clock(), destination, batch, datagram_size);
  }

  void count_overflows() {
    const uint32_t count = socket_.read_receive_buffer().overflow_count;
    thread_.port_overflow_count_ += count - std::exchange(overflow_count_, count);
  }

  MediaThread& thread_;
  io::UdpSocket socket_;
  uint32_t overflow_count_ = 0;
};

MediaThread::MediaThread(MediaThreadPool& pool, size_t index, const CoreOptions& options,
                         io::PortSharing sharing)
    : pool_(pool),
      index_(index),
      worker_(std::bind_front(&io::EventLoop::post, &loop_)),
      alternative_addresses_(list_alternative_addresses(options.config->node.media_address)),
      socket_(options.config->node.media_address.get_listen_address(),
              {.buffer_size = kBrowserBufferSize,
               .records_arrival_time = true,
               .advertised_address = options.config->node.media_address.advertised,
               .sharing = sharing}),
      tcp_connections_(
          loop_,
          [this](const SocketAddress& source, ByteView datagram) {
            return core_->handle_browser_datagram(io::read_clock(), {source, true}, datagram);
          }),
      routes_(pool.get_routes()),
      core_(std::make_unique<GatewayCore>(options, static_cast<Host&>(*this), random_)) {
  update_status();
}

MediaThread::~MediaThread() {
  stop();
  loop_.remove_reader(socket_.get_descriptor());
}

void MediaThread::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "media");
    const std::stop_callback wake_loop(stop, [this] { loop_.post([] {}); });
    while (!stop.stop_requested()) run_round();
    core_.reset();
  });
}

void MediaThread::stop() {
  thread_ = {};
}

void MediaThread::post_task(std::function<void(GatewayCore&)> task) {
  loop_.post(
      [this, task = std::move(task)]() mutable { waiting_tasks_.push_back(std::move(task)); });
}

// After a site's loss, hundreds of browsers resume at once. If the thread's other browsers got no
// datagram meanwhile, they would leave it too.
void MediaThread::run_tasks(Duration timeout) {
  if (waiting_tasks_.empty()) return;
  const TimePoint start_time = io::read_clock();
  do {
    const auto task = std::move(waiting_tasks_.front());
    waiting_tasks_.pop_front();
    task(*core_);
  } while (!waiting_tasks_.empty() && io::read_clock() < start_time + timeout);
  // The next round must not wait for input.
  if (!waiting_tasks_.empty()) loop_.post([] {});
}

void MediaThread::post_connection(IceTcpConnection connection) {
  loop_.post([this, shared = std::make_shared<IceTcpConnection>(std::move(connection))] {
    tcp_connections_.add_connection(std::move(*shared));
  });
}

// Linux calls into epoll for every batch that a registered socket sends or receives.
void MediaThread::set_polling(bool is_polling) {
  if (std::exchange(is_polling_, is_polling) == is_polling) return;
  is_polling ? loop_.remove_reader(socket_.get_descriptor())
             : loop_.add_reader(socket_.get_descriptor(), [this] { read_socket(); });
}

// A sleep before sparse input would only add a wakeup, so the thread polls while input is dense.
void MediaThread::read_input() {
  const TimePoint start_time = io::read_clock();
  const Duration interval = core_->get_round_interval(start_time);
  if (!is_polling_ || interval == 0ns) {
    set_polling(false);
    const Duration wait_duration = loop_.get_wait_duration();
    loop_.run_once(std::min(status_time_, core_->get_next_deadline()));
    round_time_ = io::read_clock();
    return set_polling(loop_.get_wait_duration() - wait_duration < interval);
  }
  // Holds end at multiples of the interval, so a round that starts there is not late for them.
  std::this_thread::sleep_for(round_time_ + interval - round_time_.time_since_epoch() % interval -
                              start_time);
  round_time_ = io::read_clock();
  sleep_duration_ += round_time_ - start_time;
  loop_.run_once(round_time_);
  read_socket();
  set_polling(round_time_ - input_time_ < kMaxPollingGap);
}

void MediaThread::run_round() {
  read_input();
  run_tasks(std::max(kMinTaskTimeout, step_duration_));
  const TimePoint now = io::read_clock();
  const TimePoint busy_time = now - get_idle_duration();
  const Duration previous_duration = busy_time - std::exchange(busy_time_, busy_time);
  const bool is_behind = previous_duration > VideoScheduler::kMaxRoundDuration;
  if (std::exchange(is_behind_, is_behind) != is_behind) worker_.set_media_behind(is_behind);
  core_->start_round(now, previous_duration);
  run_round_steps(now);
  if (now >= status_time_) update_status();
}

// What arrives for a call before its turn leaves in that turn. Otherwise a packet would wait for
// two rounds. The socket's buffer bounds the input of an overloaded thread.
void MediaThread::run_round_steps(TimePoint start_time) {
  TimePoint read_time = start_time;
  for (TimePoint now = start_time; core_->run_round_step(now);) {
    now = io::read_clock();
    step_duration_ = now - start_time;
    if (now < read_time + kMinReadInterval || !core_->is_between_calls() ||
        now > start_time + VideoScheduler::kMaxRoundDuration) {
      continue;
    }
    read_socket();
    now = read_time = io::read_clock();
  }
}

// Each session also has a socket of its own, so this one gets a read for each. What arrives
// meanwhile waits for the next round, as it does in those.
void MediaThread::read_socket() {
  const TimePoint start_time = io::read_clock();
  if (pool_.get_size() > 1) transfers_.emplace();
  for (size_t index = 0; index <= core_->count_sessions(); ++index) {
    const auto datagrams = socket_.receive_batch();
    const TimePoint now = io::read_clock();
    if (!datagrams.empty()) input_time_ = now;
    for (const ReceivedBatch& datagram : datagrams)
      core_->handle_browser_datagram(now, {datagram.source}, datagram.bytes, datagram.read_delay);
    if (datagrams.size() < io::UdpSocket::kReceiveBatchSize ||
        now - datagrams.back().read_delay > start_time) {
      break;
    }
  }
  if (!transfers_) return;
  for (auto& [thread, transfer] : *transfers_) thread->post_transfer(std::move(transfer));
  transfers_.reset();
}

bool MediaThread::transfer_datagram(TimePoint arrival_time, const IceRoute& route,
                                    ByteView datagram) {
  if (!transfers_ || datagram.empty()) return false;
  MediaThread* thread = nullptr;
  if (webrtc::is_stun(datagram)) {
    thread = pool_.find_stun_thread(datagram);
  } else if (const std::optional<size_t> index = routes_.find_thread(route.address)) {
    thread = &pool_.get_thread(*index);
  }
  if (thread == nullptr || thread == this) return false;
  (*transfers_)[thread].add_datagram(arrival_time, route, datagram);
  ++transferred_datagram_count_;
  return true;
}

void MediaThread::post_transfer(DatagramList transfer) {
  if (waiting_transfer_size_ >= kMaxWaitingTransferSize) {
    transfer_overflow_count_ += transfer.get_count();
    return;
  }
  waiting_transfer_size_ += transfer.get_memory_size();
  loop_.post([this, transfer = std::move(transfer)] { handle_transfer(transfer); });
}

void MediaThread::handle_transfer(const DatagramList& transfer) {
  LISTCAST_ASSERT(waiting_transfer_size_ >= transfer.get_memory_size());
  waiting_transfer_size_ -= transfer.get_memory_size();
  const TimePoint now = io::read_clock();
  transfer.visit_datagrams([&](TimePoint arrival_time, const IceRoute& route, ByteView datagram) {
    core_->handle_browser_datagram(now, route, datagram, now - arrival_time);
  });
}

uint64_t MediaThread::read_overflow_count() {
  return socket_.read_drop_counts().overflow_count + transfer_overflow_count_;
}

void MediaThread::update_status() {
  GatewayStatus status = core_->get_status();
  status.socket_overflow_count = read_overflow_count() + port_overflow_count_;
  status.transferred_datagram_count = transferred_datagram_count_;
  status.update_time = io::read_clock();
  status_time_ = get_next_tick(status.update_time, kStatusInterval);
  pool_.get_placement().set_load(index_, status.load.utilization.total, status.admits_joins);
  const std::lock_guard lock(status_mutex_);
  status_ = std::move(status);
}

GatewayStatus MediaThread::get_status() const {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

ThreadSample MediaThread::take_sample(TimePoint now) {
  CoreSample sample = core_->take_sample(now);
  uint64_t unconfirmed_batch_count = socket_.take_unconfirmed_batch_count(now);
  for (io::UdpSocket* socket : port_sockets_)
    unconfirmed_batch_count += socket->take_unconfirmed_batch_count(now);
  return {std::move(sample.browsers),
          std::move(sample.relay_sessions),
          {.packet_count = sample.packet_count,
           .overflow_count = read_overflow_count(),
           .send_failure_count = socket_.get_statistics().send_overflow_count,
           .relay_send_failure_count = port_send_failure_count_,
           .max_delay = sample.max_delay,
           .limits_video = sample.limits_video,
           .connectivity = std::move(sample.connectivity)},
          unconfirmed_batch_count};
}

void MediaThread::set_batch_sizes(size_t confirmed_batch_size, size_t reported_batch_size) {
  confirmed_batch_size_ = confirmed_batch_size;
  reported_batch_size_ = reported_batch_size;
  configure_socket(socket_);
  for (io::UdpSocket* socket : port_sockets_) configure_socket(*socket);
}

void MediaThread::configure_socket(io::UdpSocket& socket) const {
  socket.set_transmit_confirmation(confirmed_batch_size_);
  socket.set_queue_drop_reporting(reported_batch_size_);
}

WallTime MediaThread::get_wall_time() const {
  return io::read_wall_clock();
}

std::unique_ptr<ClusterPort> MediaThread::open_cluster_port(bool is_dual_stack,
                                                            ClusterPort::Handler handler) {
  return std::make_unique<SystemPort>(
      *this, is_dual_stack ? io::get_wildcard_address() : SocketAddress::from_ipv4(0, 0),
      std::move(handler));
}

DatagramSink& MediaThread::get_browser_sink(bool is_tcp) {
  return is_tcp ? static_cast<DatagramSink&>(tcp_connections_) : socket_;
}

bool MediaThread::add_route(const IceRoute& route) {
  return route.is_tcp || pool_.get_routes().add_route(route.address, index_);
}

void MediaThread::remove_route(const IceRoute& route) {
  route.is_tcp ? tcp_connections_.close_connection(route.address)
               : pool_.get_routes().remove_route(route.address);
}

void MediaThread::handle_finished_session(uint64_t session_id) {
  pool_.get_placement().remove_session(session_id);
}

std::unique_ptr<JobQueue> MediaThread::create_job_queue() {
  return std::make_unique<HandshakeWorker::Strand>(worker_);
}

size_t MediaThread::count_waiting_jobs(RequestClass request_class) const {
  return worker_.count_waiting_jobs(request_class);
}

ThreadTimes MediaThread::read_thread_times() const {
  return {io::read_thread_cpu_time(), get_idle_duration(), worker_.get_cpu_time()};
}

}  // namespace listcast::gateway
