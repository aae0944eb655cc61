#include "gateway/directory_port.h"

namespace listcast::gateway {

// The socket outlasts a reload that adds IPv6 nodes.
DirectoryPort::DirectoryPort(Host& host, TimerQueue& timers, Random& random)
    : port_(host.open_cluster_port(/*is_dual_stack=*/true,
                                   std::bind_front(&DirectoryPort::handle_batches, this))),
      timer_(timers, std::bind_front(&DirectoryPort::handle_timeout, this)),
      sessions_(*port_, random, [this] { timer_.wake(); }) {}

void DirectoryPort::apply_config(TimePoint now, const GatewayConfig& config) {
  if (config.keys.gateway.empty()) return;
  sessions_.set_cluster(now, config.topology->get_config(), config.keys.gateway.front());
  timer_.wake();
}

void DirectoryPort::handle_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  for (const ReceivedBatch& batch : batches) {
    split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
      sessions_.handle_datagram(now, batch.source, datagram, batch.read_delay);
    });
  }
  timer_.advance_deadline(now, sessions_.get_next_deadline());
}

TimePoint DirectoryPort::handle_timeout(TimePoint now) {
  sessions_.handle_timeout(now);
  return sessions_.get_next_deadline();
}

}  // namespace listcast::gateway
