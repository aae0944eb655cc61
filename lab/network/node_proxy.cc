#include "lab/network/node_proxy.h"

#include "lab/network/loss_detector.h"

namespace listcast::lab {
namespace {

// The delay inside a site is typically 0.25 ms.
constexpr Duration kPollInterval = 250us;
// The smallest relay-to-relay datagram with an audio packet is larger; a feedback frame is smaller.
constexpr size_t kMinMediaDatagramSize = 96;

}  // namespace

class NodeProxy::Worker final : public EmulatorThread {
 public:
  Worker(Platform& platform, NodeProxy& proxy, emulation::FastRandom random)
      : EmulatorThread(platform, kPollInterval, /*uses_gro=*/true, random), proxy_(proxy) {}

  LossDetector loss_detector;

 private:
  void handle_received_datagram(const ReceivedDatagram& datagram) override {
    proxy_.forward_datagram(*this, datagram);
  }

  NodeProxy& proxy_;
};

NodeProxy::NodeProxy(Platform& platform, const ClusterLayout& layout, size_t thread_count,
                     uint64_t seed)
    : layout_(layout), counters_(layout.nodes.size() * layout.nodes.size()) {
  for (size_t i = 0; i < thread_count; ++i) {
    threads_.push_back(std::make_unique<Worker>(platform, *this, emulation::FastRandom(~seed, i)));
  }
  for (EndpointIndex index = 0; index < layout.nodes.size(); ++index) {
    const NodeLayout& node = layout.nodes[index];
    // All links to one node belong to one thread, which is the only writer of their counters.
    Sockets& sockets = threads_[index % thread_count]->get_sockets();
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
  const auto entry = port_by_source_.find(received.source);
  if (entry == port_by_source_.end()) return;
  const Port& source = ports_[entry->second];
  const Port& destination = ports_[received.socket_tag];
  const bool fits_mtu = received.bytes.size() <= kMaxDatagramSize;

  // The sender's machine emulates the link. The receiver's machine adds only its polling delay.
  TimePoint due_time = received.arrival_time + kPollInterval;
  const size_t link_index = destination.node * layout_.nodes.size() + source.node;
  LinkCounters& counters = counters_[link_index];
  if (source.is_local) {
    counters.packet_count.increment();
    counters.byte_count.increment(received.bytes.size() + emulation::kIpAndUdpHeaderSize);
    if (received.bytes.size() >= kMinMediaDatagramSize) counters.media_count.increment();
    LinkFaults& faults = thread.get_link_faults();
    const std::optional<TimePoint> departure_time = faults.apply_bottleneck(
        received.arrival_time, source.node, destination.node, received.bytes);
    const std::optional<Duration> added_delay =
        faults.apply_rules(source.node, destination.node, received.bytes.size());
    if (!departure_time || !added_delay || !fits_mtu) {
      counters.dropped_count.increment();
      return;
    }
    due_time =
        *departure_time + *added_delay +
        layout_.site_delays[layout_.nodes[source.node].site][layout_.nodes[destination.node].site];
  } else if (!destination.is_local || !fits_mtu) {
    return;
  } else if (thread.loss_detector.detect_loss(link_index, received.bytes)) {
    counters.gap_count.increment();
  }

  Datagram& datagram = thread.get_delay_line().add_datagram(due_time, received.bytes);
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
