#include "client/rate/capacity_estimator.h"

#include <algorithm>

namespace listcast::client {
namespace {

// Covers a round trip of 340 ms and the burst before it.
constexpr Duration kMaxProofDuration = 700ms;
// Covers an overload whose feedback is mostly lost.
constexpr Duration kLogDuration = 1500ms;
// Margins that keep a measured rate below the true one despite jitter and a datagram in transit.
constexpr Duration kTimingMargin = 3ms;
constexpr double kSizeMargin = 1000;
// Wire timestamps are truncated to microseconds.
constexpr Duration kTimestampResolution = 2us;
constexpr double kMinBitsPerSecond = 200e3;
// On such a link an unpaced keyframe delays audio by 40 ms or more.
constexpr double kSlowLinkBitsPerSecond = 10e6;
// On such a link a keyframe queues for less than the pacer would delay it.
constexpr double kFastLinkBitsPerSecond = 15e6;
constexpr double kFastLinkDemandRatio = 3;

// A probe fills the queue for this long if the estimate is right, and delays audio by as much.
constexpr Duration kProbeDuration = 30ms;
// This many datagrams lost together, this soon after a probe, mean that it overflowed the queue.
constexpr int64_t kMinOverflowCount = 4;
constexpr Duration kProbeResultDelay = 250ms;
constexpr Duration kShallowProbeDuration = 20ms;
constexpr size_t kMinProbeSize = 4000;
constexpr size_t kMaxProbeSize = 60000;
// While probes raise the estimate, they follow each other closely and are longer, because the
// margins above keep a short probe from proving more than about 90% of the capacity.
constexpr double kProbeSuccessRatio = 1.03;
constexpr int kMaxFailedLongProbeCount = 2;
constexpr Duration kRisingProbeInterval = 200ms;
// Close to the capacity, probes at that interval would fill the link completely.
constexpr double kSteepRiseRatio = 1.2;
constexpr Duration kSettlingProbeInterval = 500ms;
constexpr Duration kUrgentProbeInterval = 900ms;
constexpr Duration kRoutineProbeInterval = 5s;

}  // namespace

void CapacityEstimator::add_arrival(TimePoint time, uint64_t byte_total) {
  // Trimming in halves keeps the cost per entry constant.
  if (!arrivals_.empty() && time - arrivals_.front().time > 2 * kLogDuration) {
    std::erase_if(arrivals_, [&](const Arrival& old) { return time - old.time > kLogDuration; });
  }
  arrivals_.push_back({time, byte_total});
}

uint64_t CapacityEstimator::find_total_before(TimePoint time, uint64_t current_total) const {
  const auto later =
      std::ranges::lower_bound(arrivals_, time - kTimestampResolution, {}, &Arrival::time);
  if (later == arrivals_.begin()) return 0;
  return later == arrivals_.end() ? current_total : later->byte_total;
}

Duration CapacityEstimator::compute_max_queue_delay(TimePoint time, uint64_t byte_total,
                                                    double rate_ratio) const {
  Duration queue_delay{};
  for (const Arrival& arrival : arrivals_) {
    if (arrival.byte_total >= byte_total) break;
    const Duration duration =
        from_seconds((byte_total - arrival.byte_total) * 8 / (bits_per_second_ * rate_ratio));
    queue_delay = std::max(queue_delay, arrival.time + duration - time);
  }
  return queue_delay;
}

void CapacityEstimator::add_departure(TimePoint time, uint64_t byte_total) {
  for (auto arrival = arrivals_.rbegin(); arrival != arrivals_.rend(); ++arrival) {
    if (time - arrival->time > kMaxProofDuration || arrival->time < saturation_time_) break;
    if (arrival->byte_total >= byte_total || arrival->time > time) continue;
    const double byte_count =
        static_cast<double>(byte_total - arrival->byte_total) - arrival->lost_bytes;
    const Duration duration = time - arrival->time;
    const double cautious_rate =
        8 * (byte_count - kSizeMargin) / to_seconds(duration + kTimingMargin);
    // A rate measured at saturation is exact, so only certain evidence may replace it.
    if (cautious_rate <= saturated_bits_per_second_ ||
        cautious_rate * options_.max_margin_refund <= bits_per_second_) {
      continue;
    }
    const double rate = 8 * byte_count / to_seconds(duration + kTimestampResolution);
    bits_per_second_ =
        std::max(bits_per_second_, std::min(rate, cautious_rate * options_.max_margin_refund));
  }
}

void CapacityEstimator::add_lost_bytes(uint64_t byte_count) {
  for (Arrival& arrival : arrivals_) arrival.lost_bytes += byte_count;
}

void CapacityEstimator::handle_saturation(TimePoint now, double bits_per_second) {
  is_limited_ = true;
  saturated_bits_per_second_ = bits_per_second_ = std::max(bits_per_second, kMinBitsPerSecond);
  saturation_time_ = now;
  // The first probe checks the measurement soon, in case a transient caused it.
  probe_time_ = now;
  probed_bits_per_second_ = 0;
}

void CapacityEstimator::handle_burst(TimePoint now) {
  if (is_limited_ || bits_per_second_ > kSlowLinkBitsPerSecond) return;
  is_limited_ = true;
  probe_time_ = now;
}

bool CapacityEstimator::is_fast(double demand) const {
  return bits_per_second_ > std::max(kFastLinkBitsPerSecond, demand * kFastLinkDemandRatio);
}

void CapacityEstimator::handle_loss(TimePoint now, int64_t datagram_count) {
  has_shallow_queue_ |= datagram_count >= kMinOverflowCount && now < probe_result_time_;
}

std::optional<Probe> CapacityEstimator::poll_probe(TimePoint now, bool is_urgent) {
  const bool has_risen = bits_per_second_ > probed_bits_per_second_ * kProbeSuccessRatio;
  // One probe can fail by chance, and only long ones can close the last tenth.
  const bool is_rising =
      has_risen ||
      (is_urgent && bits_per_second_ > saturated_bits_per_second_ * kProbeSuccessRatio &&
       failed_probe_count_ < kMaxFailedLongProbeCount);
  Duration interval = is_urgent ? kUrgentProbeInterval : kRoutineProbeInterval;
  if (is_rising) {
    const bool is_steep = bits_per_second_ > probed_bits_per_second_ * kSteepRiseRatio;
    interval = is_steep ? kRisingProbeInterval : kSettlingProbeInterval;
  }
  if (now < probe_time_ + interval) return std::nullopt;
  probe_time_ = now;
  probed_bits_per_second_ = bits_per_second_;
  failed_probe_count_ = has_risen ? 0 : std::min(failed_probe_count_ + 1, kMaxFailedLongProbeCount);
  probe_result_time_ = now + kProbeResultDelay;
  Duration duration = is_rising ? options_.rising_burst_duration : kProbeDuration;
  if (has_shallow_queue_) duration = kShallowProbeDuration;
  const auto size = static_cast<size_t>(bits_per_second_ / 8 * to_seconds(duration));
  return Probe{std::clamp(size, kMinProbeSize, kMaxProbeSize), bits_per_second_,
               is_rising ? options_.rising_probe_duration : 0ns};
}

}  // namespace listcast::client
