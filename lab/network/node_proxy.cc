#include "lab/network/node_proxy.h"

#include "lab/network/loss_detector.h"

namespace listcast::lab {

class NodeProxy::Worker final : public EmulatorThread {
 public:
  Worker(Platform& platform, NodeProxy& proxy, Duration poll_interval, emulation::FastRandom random)
      : EmulatorThread(platform, poll_interval, /*uses_gro=*/true, random), proxy_(proxy) {}

  LossDetector loss_detector;

 private:
  void handle_received_datagram(const ReceivedDatagram& datagram) override {
    proxy_.forward_datagram(*this, datagram);
  }

  NodeProxy& proxy_;
};

NodeProxy::NodeProxy(Platform& platform, const ClusterLayout& layout, size_t thread_count,
                     uint64_t seed)
    : links_(layout), gateways_by_port_(UINT16_MAX + 1), gateway_nats_(layout.nodes.size()) {
  const Duration poll_interval =
      count_local_nodes(layout) > 0 ? kProxyPollInterval : kUnusedPollInterval;
  for (size_t i = 0; i < thread_count; ++i) {
    threads_.push_back(
        std::make_unique<Worker>(platform, *this, poll_interval, emulation::FastRandom(~seed, i)));
  }
  for (EndpointIndex index = 0; index < layout.nodes.size(); ++index) {
    const NodeLayout& node = layout.nodes[index];
    // All links to one node belong to one thread, which is the only writer of their counters.
    EmulatorThread& thread = *threads_[index % thread_count];
    if (node.role == NodeRole::kGateway) {
      if (layout.is_local(node)) {
        gateway_nats_[index] =
            std::make_unique<GatewayNat>(layout, index, thread, links_, gateways_by_port_);
      }
      ports_.emplace_back();
      continue;
    }
    Sockets& sockets = thread.get_sockets();
    Port port{index, layout.is_local(node), node.peer_listen_address, node.peer_advertised_address,
              node.peer_tunnel_address};
    const uint32_t tag = ports_.size();
    port.advertised_descriptor = sockets.open_socket(port.advertised_address, tag).descriptor;
    if (port.is_local && layout.machines.is_distributed()) {
      port.tunnel_descriptor = sockets.open_socket(port.tunnel_address, tag).descriptor;
    }
    port_by_source_[port.is_local ? port.listen_address : port.tunnel_address] = tag;
    ports_.push_back(port);
  }
  for (const auto& thread : threads_) thread->start_thread("proxy");
}

NodeProxy::~NodeProxy() {
  for (const auto& thread : threads_) thread->stop_thread();
}

std::vector<EmulatorThread*> NodeProxy::list_threads() const {
  std::vector<EmulatorThread*> threads;
  threads.reserve(threads_.size());
  for (const auto& thread : threads_) threads.push_back(thread.get());
  return threads;
}

void NodeProxy::forward_datagram(Worker& thread, const ReceivedDatagram& received) {
  if (const auto& nat = gateway_nats_[received.socket_tag]) return nat->forward_datagram(received);
  const auto entry = port_by_source_.find(received.source);
  if (entry == port_by_source_.end()) return;
  const Port& source = ports_[entry->second];
  const Port& destination = ports_[received.socket_tag];
  // The sender's machine emulates the link. The receiver's machine adds only its polling delay.
  std::optional<TimePoint> due_time = received.arrival_time + kProxyPollInterval;
  const size_t link_index = links_.get_link_index(source.node, destination.node);
  if (source.is_local) {
    due_time =
        links_.pass_datagram(thread.get_link_faults(), source.node, destination.node, received);
  } else if (!destination.is_local || received.bytes.size() > kMaxDatagramSize) {
    return;
  } else if (thread.loss_detector.detect_loss(link_index, received.bytes)) {
    links_.get_counters(link_index).gap_count.increment();
  }
  if (!due_time) return;

  Datagram& datagram = thread.get_delay_line().add_datagram(*due_time, received.bytes);
  datagram.stage = Datagram::Stage::kBeforeSocket;
  if (destination.is_local) {
    datagram.descriptor = source.advertised_descriptor;
    datagram.source = source.advertised_address;
    datagram.destination = destination.listen_address;
  } else {
    datagram.descriptor = source.tunnel_descriptor;
    datagram.source = source.tunnel_address;
    datagram.destination = destination.tunnel_address;
  }
}

}  // namespace listcast::lab
