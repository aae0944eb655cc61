#include "tests/sim/relay_process.h"

#include <nlohmann/json.hpp>

#include "telemetry/api_format.h"

namespace listcast::sim {
namespace {

constexpr Duration kDrainPollInterval = 10ms;
// Received or sent. With it, one core carries about 300 participants of the reference workload.
constexpr Duration kCpuTimePerDatagram = 2500ns;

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
      read_clock(), relay::RelayOptions{id_, 0, [this] { return read_wall_clock(); }}, config_,
      client_socket_, peer_socket_, get_world().get_random());
}

void RelayProcess::handle_datagram(Datagram& datagram) {
  cpu_time_ += kCpuTimePerDatagram;
  if (datagram.destination_port == client_socket_.get_port()) {
    core_->handle_client_datagram(read_clock(), datagram.source, datagram.bytes);
  } else if (datagram.destination_port == peer_socket_.get_port()) {
    core_->handle_peer_datagram(read_clock(), datagram.source, datagram.bytes);
  }
  if (!has_backlog_) handle_timeout();
}

void RelayProcess::handle_resume(Duration pause_duration) {
  has_backlog_ = pause_duration > 0s;
  core_->set_backlog(read_clock(), {.age = pause_duration});
  if (!has_backlog_) handle_timeout();
}

void RelayProcess::send_datagram(uint16_t port, const SocketAddress& destination, ByteView bytes) {
  cpu_time_ += kCpuTimePerDatagram;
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
