#pragma once

#include <optional>
#include <vector>

#include "lab/network/bottleneck.h"
#include "tests/sim/world.h"

namespace listcast::sim {

// One FIFO that all datagrams of a simulation share, like a shaper on the loopback interface of a
// run on real processes.
class SharedNetwork {
 public:
  // From a time on the scenario's clock in seconds, the rate is a multiple of the traffic in the
  // 2 s before the first change.
  using RateChange = std::pair<double, double>;

  static constexpr Duration kMeasurementDuration = 2s;

  explicit SharedNetwork(World& world) : world_(world) {}

  // `origin` is the time 0 of the scenario's clock, and `changes` are in order.
  void schedule_rates(SimTime origin, const std::vector<RateChange>& changes) {
    if (changes.empty()) return;
    const SimTime start_time = origin + from_seconds(changes.front().first);
    world_.schedule_at(start_time - kMeasurementDuration, [this] { steady_byte_count_ = 0; });
    for (const auto& [time_s, multiple] : changes) {
      world_.schedule_at(origin + from_seconds(time_s), [this, rate_multiple = multiple] {
        queue_.emplace(rate_multiple * 8 * steady_byte_count_ / to_seconds(kMeasurementDuration),
                       kQueueLimit);
      });
    }
  }

  // Returns how long `datagram` waits, or nothing if it is dropped.
  std::optional<Duration> enqueue_datagram(TimePoint now, ByteView datagram) {
    if (!queue_) {
      steady_byte_count_ += static_cast<double>(datagram.size() + emulation::kIpAndUdpHeaderSize);
      return 0ns;
    }
    const std::optional<TimePoint> time = queue_->enqueue_datagram(now, datagram);
    if (!time) return std::nullopt;
    // A new rate does not reorder datagrams.
    departure_time_ = std::max(departure_time_, *time);
    return departure_time_ - now;
  }

 private:
  static constexpr Duration kQueueLimit = 50ms;

  World& world_;
  double steady_byte_count_ = 0;
  std::optional<lab::Bottleneck> queue_;
  TimePoint departure_time_;
};

}  // namespace listcast::sim
