#include "lab/network/node_links.h"

namespace listcast::lab {
namespace {

// The smallest relay-to-relay datagram with an audio packet is larger; a feedback frame is smaller.
constexpr size_t kMinMediaDatagramSize = 96;

}  // namespace

std::optional<TimePoint> NodeLinks::pass_datagram(LinkFaults& faults, EndpointIndex source,
                                                  EndpointIndex destination,
                                                  const ReceivedDatagram& datagram) {
  const size_t size = datagram.bytes.size();
  LinkCounters& counters = counters_[get_link_index(source, destination)];
  counters.packet_count.increment();
  counters.byte_count.increment(size + emulation::kIpAndUdpHeaderSize);
  if (size >= kMinMediaDatagramSize) counters.media_count.increment();
  const std::optional<TimePoint> departure_time =
      faults.apply_bottleneck(datagram.arrival_time, source, destination, datagram.bytes);
  const std::optional<Duration> added_delay = faults.apply_rules(source, destination, size);
  if (!departure_time || !added_delay || size > kMaxDatagramSize) {
    // A gateway's clients probe their MTU, so counting these drops would excuse any blame.
    const bool is_probe =
        size > kMaxDatagramSize && (layout_.nodes[source].role == NodeRole::kGateway ||
                                    layout_.nodes[destination].role == NodeRole::kGateway);
    if (!is_probe) counters.dropped_count.increment();
    return {};
  }
  return *departure_time + *added_delay +
         layout_.site_delays[layout_.nodes[source].site][layout_.nodes[destination].site];
}

}  // namespace listcast::lab
