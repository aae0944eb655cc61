#include "lab/network/home_link.h"

#include <algorithm>

namespace listcast::lab {
namespace {

// The scenario format's extra delay of a reordered packet.
constexpr Duration kReorderDelay = 10ms;

}  // namespace

HomeLink::HomeLink(const HomeLinkClass& link_class, Direction direction, double queue_limit_ms,
                   uint64_t seed)
    : mtu_bytes_(link_class.mtu_bytes),
      nanoseconds_per_byte_(
          8000 / (direction == Direction::kUp ? link_class.up_mbps : link_class.down_mbps)),
      reorder_probability_(link_class.reorder_percent / 100),
      queue_limit_(from_seconds(queue_limit_ms / 1000)),
      delay_(from_seconds(link_class.delay_ms / 1000)),
      jitter_(from_seconds(link_class.jitter_ms / 1000)),
      loss_(link_class.loss_percent, link_class.mean_burst_packets),
      random_(seed, static_cast<uint64_t>(direction)) {}

std::optional<TimePoint> HomeLink::transmit_datagram(TimePoint entry_time,
                                                     size_t udp_payload_size) {
  const size_t packet_size = udp_payload_size + kIpAndUdpHeaderSize;
  if (exceeds_mtu(udp_payload_size) || queue_empty_time_ - entry_time > queue_limit_) return {};
  queue_empty_time_ = std::max(queue_empty_time_, entry_time) +
                      Duration(static_cast<int64_t>(packet_size * nanoseconds_per_byte_));
  if (loss_.draw_loss(random_)) return {};

  TimePoint exit_time = queue_empty_time_ + delay_;
  if (jitter_ > 0ns) exit_time += Duration(random_.draw_below(jitter_.count()));
  last_exit_time_ = std::max(last_exit_time_, exit_time);
  const bool is_reordered =
      reorder_probability_ > 0 && random_.draw_fraction() < reorder_probability_;
  return is_reordered ? last_exit_time_ + kReorderDelay : last_exit_time_;
}

}  // namespace listcast::lab
