#include "client/saturation_detector.h"

#include <algorithm>

namespace listcast::client {
namespace {

// With feedback about every 35 ms, a link cannot have been idle for long between two samples that
// both waited this long.
constexpr Duration kBusyQueueDelay = 25ms;
// Above the 20 to 40 ms for which a keyframe occupies a 20 Mbps link, and above a probe's queue.
constexpr Duration kSaturatedQueueDelay = 70ms;
// A busy relay or host delays datagrams by up to this much, which is likelier than a link that has
// suddenly lost a third of its capacity.
constexpr double kSuspiciousRateRatio = 0.7;
constexpr Duration kSuspiciousQueueDelay = 140ms;
// A real queue grows or drains by at least this much, unless it is full and drops.
constexpr Duration kMinQueueDelayRange = 30ms;
constexpr double kMinCongestionLossRatio = 0.15;
constexpr uint64_t kMinLossSampleSize = 20;
// The shortest and longest time over which the rate is measured.
constexpr Duration kMinBusyDuration = 80ms;
constexpr Duration kMaxBusyDuration = 500ms;
constexpr double kBurstAllowanceBytes = 3000;

}  // namespace

std::optional<double> SaturationDetector::add_sample(const DeliverySample& sample,
                                                     double proven_bits_per_second) {
  if (sample.queue_delay < kBusyQueueDelay) {
    busy_samples_.clear();
    return std::nullopt;
  }
  std::erase_if(busy_samples_, [&](const DeliverySample& old) {
    return sample.time - old.time > kMaxBusyDuration || old.time > sample.time;
  });
  busy_samples_.push_back(sample);
  const DeliverySample& first = busy_samples_.front();
  if (sample.time - first.time < kMinBusyDuration) return std::nullopt;

  const double byte_count = sample.received_bytes - first.received_bytes;
  const double bytes_per_second = byte_count / to_seconds(sample.time - first.time);
  const uint64_t expected_count = sample.expected_count - first.expected_count;
  const uint64_t received_count = sample.received_count - first.received_count;
  const bool is_dropping = expected_count >= kMinLossSampleSize &&
                           received_count < expected_count * (1 - kMinCongestionLossRatio);
  const auto [shortest, longest] =
      std::ranges::minmax(busy_samples_, {}, &DeliverySample::queue_delay);
  const bool is_suspicious = bytes_per_second * 8 < proven_bits_per_second * kSuspiciousRateRatio;
  const Duration threshold = is_suspicious ? kSuspiciousQueueDelay : kSaturatedQueueDelay;
  if (!is_dropping && (longest.queue_delay < threshold ||
                       longest.queue_delay - shortest.queue_delay < kMinQueueDelayRange)) {
    return std::nullopt;
  }
  // A bottleneck delivers evenly. A stalled process delivers its backlog at once.
  double burst_size = 0;
  for (size_t index = 1; index < busy_samples_.size() && !is_dropping; ++index) {
    const DeliverySample& before = busy_samples_[index - 1];
    const DeliverySample& after = busy_samples_[index];
    const double even_share = bytes_per_second * to_seconds(after.time - before.time);
    burst_size =
        std::max(0.0, burst_size + (after.received_bytes - before.received_bytes) - 2 * even_share);
    if (burst_size > kBurstAllowanceBytes + byte_count / 10) return std::nullopt;
  }
  return bytes_per_second * 8;
}

}  // namespace listcast::client
