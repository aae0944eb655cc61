#include "tests/sim/relay_process.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "telemetry/api_format.h"

namespace listcast::sim {
namespace {

constexpr Duration kDrainPollInterval = 10ms;
// Received or sent. With it, one core carries about 300 participants of the reference workload.
constexpr Duration kCpuTimePerDatagram = 2500ns;
// About those of the real driver.
constexpr size_t kReceiveBufferDatagramCount = 16384;
constexpr size_t kMaxRoundDatagramCount = 1024;
constexpr Duration kLoadPeriod = 100ms;

}  // namespace

RelayProcess::RelayProcess(World& world, Network& network, const cluster::RelayNode& node,
                           size_t site, relay::RelayConfig config)
    : Process(world, network, node.name, site),
      id_(node.id),
      config_(std::move(config)),
      client_socket_(*this, node.client_address.advertised.port),
      peer_socket_(*this, node.peer_address.advertised.port) {}

void RelayProcess::create_core() {
  core_ = std::make_unique<relay::RelayCore>(
      read_clock(), relay::RelayOptions{id_, [this] { return read_wall_clock(); }}, config_,
      client_socket_, peer_socket_, get_world().get_random());
  receive_buffer_.clear();
  unreported_overflow_counts_ = {};
  busy_end_time_ = load_period_start_ = read_clock();
  busy_duration_ = {};
}

void RelayProcess::handle_datagram(Datagram& datagram) {
  charge_datagram();
  if (datagram.destination_port == client_socket_.get_port()) {
    core_->handle_client_datagram(read_clock(), datagram.source, datagram.bytes);
  } else if (datagram.destination_port == peer_socket_.get_port()) {
    core_->handle_peer_datagram(read_clock(), datagram.source, datagram.bytes);
  }
}

void RelayProcess::receive_datagram(Datagram datagram) {
  if (!core_) return;
  if (receive_buffer_.size() == kReceiveBufferDatagramCount) {
    ++overflow_count_;
    ++unreported_overflow_counts_[datagram.destination_port == peer_socket_.get_port()];
    return;
  }
  receive_buffer_.emplace_back(read_clock(), std::move(datagram));
  if (receive_buffer_.size() == 1) update_timer();
}

void RelayProcess::handle_timeout() {
  const TimePoint now = read_clock();
  if (now >= load_period_start_ + kLoadPeriod) report_load();
  if (receive_buffer_.empty()) core_->set_backlog(now, {});
  for (size_t count = 0; count < kMaxRoundDatagramCount && !receive_buffer_.empty(); ++count) {
    auto& [arrival_time, datagram] = receive_buffer_.front();
    core_->set_backlog(now, {now - arrival_time, static_cast<double>(receive_buffer_.size()) /
                                                     kReceiveBufferDatagramCount});
    handle_datagram(datagram);
    receive_buffer_.pop_front();
  }
  for (const bool is_peer : {false, true}) {
    using enum telemetry::DropReason;
    if (const uint64_t count = std::exchange(unreported_overflow_counts_[is_peer], 0)) {
      core_->get_telemetry().count_dropped(is_peer ? kPeerSocketOverflow : kClientSocketOverflow,
                                           count);
    }
  }
  core_->handle_timeout(now);
}

TimePoint RelayProcess::get_next_deadline() const {
  if (!receive_buffer_.empty() || core_->has_waiting_video()) return busy_end_time_;
  return std::max(busy_end_time_,
                  std::min(core_->get_next_deadline(), load_period_start_ + kLoadPeriod));
}

void RelayProcess::charge_datagram() {
  const Duration duration = from_seconds(to_seconds(kCpuTimePerDatagram) / core_count_);
  cpu_time_ += kCpuTimePerDatagram;
  busy_duration_ += duration;
  busy_end_time_ = std::max(busy_end_time_, read_clock()) + duration;
  record_progress();
}

void RelayProcess::report_load() {
  const TimePoint now = read_clock();
  const double utilization = std::min(
      1.0, background_utilization_ + to_seconds(std::exchange(busy_duration_, {})) /
                                         to_seconds(now - std::exchange(load_period_start_, now)));
  core_->set_load(now, {utilization, utilization});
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
  const telemetry::ApiFormat format(*config_.topology, read_clock(), read_wall_clock());
  auto verdicts = nlohmann::json::array();
  for (const telemetry::Verdict& verdict : get_telemetry().list_verdicts(read_clock())) {
    verdicts.push_back(format.format_event(verdict));
  }
  return telemetry::parse_verdicts({{"verdicts", std::move(verdicts)}});
}

void RelayProcess::start_drain(std::function<void()> handle_exit) {
  get_world().print_trace("{} drains", get_name());
  post_input(0s, [this, handle_exit = std::move(handle_exit)] {
    core_->start_drain(read_clock());
    poll_drain(handle_exit);
  });
}

void RelayProcess::poll_drain(const std::function<void()>& handle_exit) {
  if (!core_->is_drained(read_clock())) {
    return post_input(kDrainPollInterval, [this, handle_exit] { poll_drain(handle_exit); });
  }
  core_->close_sessions(read_clock());
  handle_exit();
}

}  // namespace listcast::sim
