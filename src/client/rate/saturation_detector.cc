#include "client/rate/saturation_detector.h"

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
// A capacity below this multiple of the load stops video until the next keyframe. Without repeated
// loss, that needs a longer or longer-lasting queue than a transient overload of a host or path
// causes.
constexpr double kDisruptiveRateRatio = 1.3;
constexpr Duration kMaxTransientQueueDelay = 350ms;
constexpr Duration kMaxTransientDuration = 1200ms;
constexpr double kMaxTransientLossRatio = 0.05;
constexpr Duration kLoadInterval = 1s;
// A real queue grows or drains by at least this much, unless it is full and drops.
constexpr Duration kMinQueueDelayRange = 30ms;
constexpr double kMinCongestionLossRatio = 0.15;
constexpr uint64_t kMinLossSampleSize = 20;
// The shortest and longest time over which the rate is measured.
constexpr Duration kMinBusyDuration = 80ms;
constexpr Duration kMaxBusyDuration = 500ms;
constexpr double kBurstAllowanceBytes = 3000;

double count_lost_datagrams(const DeliverySample& before, const DeliverySample& after) {
  return static_cast<double>(after.expected_count - before.expected_count) -
         (after.received_count - before.received_count);
}

}  // namespace

std::optional<double> SaturationDetector::add_sample(const DeliverySample& sample,
                                                     double proven_bits_per_second) {
  if (sample.queue_delay < kBusyQueueDelay) {
    busy_samples_.clear();
    measure_load(sample);
    return std::nullopt;
  }
  if (busy_samples_.empty()) busy_start_time_ = sample.time;
  std::erase_if(busy_samples_, [&](const DeliverySample& old) {
    return sample.time - old.time > kMaxBusyDuration || old.time > sample.time;
  });
  busy_samples_.push_back(sample);
  const DeliverySample& first = busy_samples_.front();
  if (sample.time - first.time < kMinBusyDuration) return std::nullopt;

  const double byte_count = sample.received_bytes - first.received_bytes;
  const double bytes_per_second = byte_count / to_seconds(sample.time - first.time);

  const auto [shortest, longest] =
      std::ranges::minmax(busy_samples_, {}, &DeliverySample::queue_delay);
  const bool is_suspicious = bytes_per_second * 8 < proven_bits_per_second * kSuspiciousRateRatio;
  const Duration threshold = is_suspicious ? kSuspiciousQueueDelay : kSaturatedQueueDelay;
  const bool may_be_transient =
      bytes_per_second * 8 < load_bits_per_second_ * kDisruptiveRateRatio &&
      compute_loss_ratio(find_largest_loss_burst()) <= kMaxTransientLossRatio &&
      longest.queue_delay < kMaxTransientQueueDelay &&
      sample.time - busy_start_time_ < kMaxTransientDuration;
  if (may_be_transient) return std::nullopt;
  if (compute_loss_ratio(0) > kMinCongestionLossRatio) return bytes_per_second * 8;
  if (longest.queue_delay < threshold ||
      longest.queue_delay - shortest.queue_delay < kMinQueueDelayRange ||
      !is_delivery_even(bytes_per_second)) {
    return std::nullopt;
  }
  return bytes_per_second * 8;
}

void SaturationDetector::discard_samples() {
  busy_samples_.clear();
  load_sample_.reset();
}

void SaturationDetector::measure_load(const DeliverySample& sample) {
  // The clock and the counters restart with a new session.
  if (load_sample_ && sample.time >= load_sample_->time &&
      sample.received_bytes >= load_sample_->received_bytes) {
    const Duration interval = sample.time - load_sample_->time;
    if (interval < kLoadInterval) return;
    load_bits_per_second_ =
        (sample.received_bytes - load_sample_->received_bytes) * 8 / to_seconds(interval);
  }
  load_sample_ = sample;
}

double SaturationDetector::compute_loss_ratio(double ignored_loss_count) const {
  const DeliverySample& first = busy_samples_.front();
  const DeliverySample& last = busy_samples_.back();
  const double expected_count = last.expected_count - first.expected_count - ignored_loss_count;
  if (expected_count < kMinLossSampleSize) return 0;
  return (count_lost_datagrams(first, last) - ignored_loss_count) / expected_count;
}

double SaturationDetector::find_largest_loss_burst() const {
  double lost_count = 0;
  for (size_t index = 1; index < busy_samples_.size(); ++index) {
    lost_count =
        std::max(lost_count, count_lost_datagrams(busy_samples_[index - 1], busy_samples_[index]));
  }
  return lost_count;
}

// A bottleneck delivers evenly. A stalled process delivers its backlog at once.
bool SaturationDetector::is_delivery_even(double bytes_per_second) const {
  const double byte_count =
      busy_samples_.back().received_bytes - busy_samples_.front().received_bytes;
  double burst_size = 0;
  for (size_t index = 1; index < busy_samples_.size(); ++index) {
    const DeliverySample& before = busy_samples_[index - 1];
    const DeliverySample& after = busy_samples_[index];
    const double even_share = bytes_per_second * to_seconds(after.time - before.time);
    burst_size =
        std::max(0.0, burst_size + (after.received_bytes - before.received_bytes) - 2 * even_share);
    if (burst_size > kBurstAllowanceBytes + byte_count / 10) return false;
  }
  return true;
}

}  // namespace listcast::client
