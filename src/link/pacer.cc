#include "link/pacer.h"

#include <limits>

#include "link/path_mtu.h"
#include "link/timing.h"

namespace listcast::link {
namespace {

// Priority records may exceed the rate. The excess delays the other records by this much at most,
// since the path has dropped or drained anything older.
constexpr Duration kMaxDeficitDuration = 100ms;

}  // namespace

void Pacer::set_rate(TimePoint now, double bits_per_second, Duration burst_duration) {
  bits_per_second_ = bits_per_second;
  burst_duration_ = burst_duration;
  update_bucket(now);
}

void Pacer::start_capacity_probe(TimePoint now, double bits_per_second, TimePoint end) {
  probe_bits_per_second_ = bits_per_second;
  probe_end_ = end;
  update_bucket(now);
}

void Pacer::set_mean_limit(TimePoint now, double bits_per_second, double reserved_bits_per_second) {
  if (!mean_) mean_ = std::make_unique<MeanRateLimiter>();
  mean_->set_limit(now, bits_per_second, reserved_bits_per_second);
}

void Pacer::update_bucket(TimePoint now) {
  if (now >= probe_end_) probe_end_ = kNever;
  const bool is_probing = probe_end_ != kNever;
  const double rate = (is_probing ? probe_bits_per_second_ : bits_per_second_) / 8;
  if (rate <= 0) {
    bucket_.reset();
    return;
  }
  // A shorter burst would lose tokens to late timers.
  const double burst_size =
      rate * to_seconds(std::max(is_probing ? 0ns : burst_duration_, 4 * kTimerGranularity));
  if (!bucket_) bucket_.emplace(rate, burst_size);
  bucket_->set_rate(now, rate, burst_size);
  max_deficit_ = std::max(rate * to_seconds(kMaxDeficitDuration), 3.0 * PathMtu::kMaxMtu);
  charge_bytes(now, 0);
}

double Pacer::get_allowance(TimePoint now) {
  if (now >= probe_end_) update_bucket(now);
  const double allowance =
      bucket_ ? bucket_->get_tokens(now) : std::numeric_limits<double>::infinity();
  return std::min(allowance, get_mean_allowance(now));
}

double Pacer::get_mean_allowance(TimePoint now) {
  return limits_mean() ? mean_->get_allowance(now) : std::numeric_limits<double>::infinity();
}

void Pacer::charge_bytes(TimePoint now, size_t wire_size) {
  if (mean_) mean_->count_bytes(now, wire_size);
  if (!bucket_) return;
  bucket_->consume(
      now, std::min(static_cast<double>(wire_size), bucket_->get_tokens(now) + max_deficit_));
}

TimePoint Pacer::get_release_time() const {
  // The extra time lets a fast pacer release several records per wakeup.
  const TimePoint time =
      bucket_ ? std::min(probe_end_, bucket_->get_available_time(0) + kTimerGranularity)
              : TimePoint::min();
  return limits_mean() ? std::max(time, mean_->get_release_time()) : time;
}

}  // namespace listcast::link
