// The functions through which tools/harness/link.py uses a FIFO emulation::Link.
#include <array>

#include "emulation/link.h"

namespace listcast::emulation {

#pragma GCC visibility push(default)
extern "C" {

Link* create_link(uint64_t seed) {
  // The caller applies its own MTU.
  return new Link({.burst_bytes = LinkConfig().mtu_bytes, .mtu_bytes = UINT16_MAX}, seed);
}

void destroy_link(Link* link) {
  delete link;
}

// Returns how many seconds after `now_seconds` an IP packet of `wire_size` bytes leaves the link,
// or a negative number if it is dropped.
double send_link_packet(Link* link, double now_seconds, size_t wire_size, double bits_per_second,
                        double loss_percent) {
  static const std::array<uint8_t, UINT16_MAX> kPayload{};
  const TimePoint now(from_seconds(now_seconds));
  if (bits_per_second != link->get_config().bits_per_second) link->set_rate(now, bits_per_second);
  if (loss_percent != link->get_config().loss_percent) link->set_loss(loss_percent);
  const size_t size = std::clamp(wire_size, kIpAndUdpHeaderSize, kPayload.size());
  double delay_seconds = -1;
  link->send_packet(now, {.bytes = ByteView(kPayload).first(size - kIpAndUdpHeaderSize)},
                    [&](const Packet&, std::optional<TimePoint> arrival_time) {
                      if (arrival_time) delay_seconds = to_seconds(*arrival_time - now);
                    });
  return delay_seconds;
}
}
#pragma GCC visibility pop

}  // namespace listcast::emulation
