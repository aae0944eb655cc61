#pragma once

#include <atomic>
#include <mutex>

#include "emulation/link.h"

namespace listcast::lab {

// A drop-tail FIFO that several relay links share. Thread-safe.
class Bottleneck {
 public:
  Bottleneck(double bits_per_second, Duration queue_limit)
      : link_({.bits_per_second = bits_per_second, .queue_limit = queue_limit}, /*seed=*/0) {}

  // Returns when the datagram leaves the queue, or nothing if the queue is full.
  std::optional<TimePoint> enqueue_datagram(TimePoint now, ByteView bytes) {
    const emulation::Packet packet{.bytes = bytes};
    offered_bytes_ += packet.get_wire_size();
    std::optional<TimePoint> departure_time;
    const std::lock_guard lock(mutex_);
    link_.send_packet(now, packet, [&](const auto& /*packet*/, std::optional<TimePoint> time) {
      departure_time = time;
    });
    return departure_time;
  }

  double get_bits_per_second() const { return link_.get_config().bits_per_second; }
  // Returns the wire size of the datagrams since the previous call, dropped ones included.
  uint64_t take_offered_bytes() { return offered_bytes_.exchange(0); }

 private:
  std::mutex mutex_;
  emulation::Link link_;
  std::atomic<uint64_t> offered_bytes_ = 0;
};

}  // namespace listcast::lab
