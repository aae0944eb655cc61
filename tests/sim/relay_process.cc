#include "tests/sim/relay_process.h"

namespace listcast::sim {
namespace {

constexpr Duration kDrainPollInterval = 10ms;

}  // namespace

RelayProcess::RelayProcess(World& world, Network& network, const cluster::RelayNode& node,
                           size_t site, relay::RelayConfig config)
    : Process(world, network, node.name, site, 0s),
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
