#include "gateway/media_thread.h"

#include "gateway/video_scheduler.h"
#include "io/clock.h"

namespace listcast::gateway {
namespace {

// Datagrams gather between rounds, so that a frame is read and sent on as one batch, and their
// senders wake no thread (journal/gateway-cost.md). Half of the burst of a browser's pacer.
constexpr Duration kMinRoundInterval = 1ms;

}  // namespace

class MediaThread::SystemPort final : public ClusterPort {
 public:
  SystemPort(MediaThread& thread, const SocketAddress& address, Handler handler)
      : thread_(thread),
        socket_(address, {.receives_batches = true, .records_arrival_time = true}) {
    thread.loop_.add_reader(socket_.get_descriptor(), [this, handler = std::move(handler)] {
      const auto batches = socket_.receive_batch();
      if (batches.size() == io::UdpSocket::kReceiveBatchSize) count_overflows();
      handler(io::read_clock(), batches);
    });
  }
  ~SystemPort() override { thread_.loop_.remove_reader(socket_.get_descriptor()); }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    socket_.send_datagram_batch(destination, batch, datagram_size);
  }
  TimePoint find_receive_drop_time() override { return socket_.find_receive_drop_time(); }
  uint64_t get_drop_count() const override {
    return overflow_count_ + socket_.get_statistics().send_overflow_count;
  }

 private:
  void count_overflows() {
    const uint32_t count = socket_.read_receive_buffer().overflow_count;
    thread_.port_overflow_count_ += count - std::exchange(overflow_count_, count);
  }

  MediaThread& thread_;
  io::UdpSocket socket_;
  uint32_t overflow_count_ = 0;
};

MediaThread::MediaThread(const CoreOptions& options)
    : worker_(std::bind_front(&io::EventLoop::post, &loop_)),
      socket_(options.config->node.media_address.get_listen_address(),
              {.records_arrival_time = true,
               .advertised_address = options.config->node.media_address.advertised}),
      tcp_listener_(
          loop_, options.config->node.media_address.get_listen_address(),
          [this](const SocketAddress& source, ByteView datagram) {
            return core_.handle_browser_datagram(io::read_clock(), {source, true}, datagram);
          }),
      core_(options, *this, random_) {
  loop_.add_reader(socket_.get_descriptor(), [this] { read_socket(); });
}

void MediaThread::run_round(TimePoint deadline) {
  const TimePoint sleep_time = io::read_clock();
  std::this_thread::sleep_for(round_time_ + kMinRoundInterval - sleep_time);
  round_time_ = io::read_clock();
  sleep_duration_ += round_time_ - sleep_time;
  loop_.run_once(std::min(deadline, core_.get_next_deadline()));

  const TimePoint now = io::read_clock();
  const TimePoint busy_time = now - get_idle_duration();
  const Duration previous_duration = busy_time - std::exchange(busy_time_, busy_time);
  const bool is_behind = previous_duration > VideoScheduler::kMaxRoundDuration;
  if (std::exchange(is_behind_, is_behind) != is_behind) worker_.set_media_behind(is_behind);
  core_.start_round(now, previous_duration);
  while (core_.run_round_step(io::read_clock())) {
  }
}

// Each session also has a socket of its own, so this one gets a read for each. What arrives
// meanwhile waits for the next round, as it does in those.
void MediaThread::read_socket() {
  const TimePoint start_time = io::read_clock();
  for (size_t index = 0; index <= core_.count_sessions(); ++index) {
    const auto datagrams = socket_.receive_batch();
    const TimePoint now = io::read_clock();
    for (const ReceivedBatch& datagram : datagrams)
      core_.handle_browser_datagram(now, {datagram.source}, datagram.bytes, datagram.read_delay);
    if (datagrams.size() < io::UdpSocket::kReceiveBatchSize ||
        now - datagrams.back().read_delay > start_time) {
      return;
    }
  }
}

GatewayStatus MediaThread::read_status() {
  GatewayStatus status = core_.get_status();
  status.socket_overflow_count = socket_.read_drop_counts().overflow_count + port_overflow_count_;
  status.update_time = io::read_clock();
  return status;
}

WallTime MediaThread::get_wall_time() const {
  return io::read_wall_clock();
}

std::unique_ptr<ClusterPort> MediaThread::open_cluster_port(bool is_dual_stack,
                                                            ClusterPort::Handler handler) {
  return std::make_unique<SystemPort>(
      *this, is_dual_stack ? SocketAddress{} : SocketAddress::from_ipv4(0, 0), std::move(handler));
}

DatagramSink& MediaThread::get_browser_sink(bool is_tcp) {
  return is_tcp ? static_cast<DatagramSink&>(tcp_listener_) : socket_;
}

void MediaThread::remove_route(const IceRoute& route) {
  if (route.is_tcp) tcp_listener_.close_connection(route.address);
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
