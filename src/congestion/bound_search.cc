#include "congestion/bound_search.h"

#include <algorithm>

namespace listcast::congestion {
namespace {

// A policer drops too few datagrams of a slower probe to tell them from random loss.
constexpr double kGain = 1.3;
// As many as double one measurement interval to kMaxBucketDuration.
constexpr int kMaxIneffectiveProbeCount = 4;

// Returns a probe that queues for 67 ms at `capacity`, which gives a bound within about 4% of it.
// A policer shows only from its fourth drop on, but delays nothing, so its probe is twice as long.
ProbeRequest make_measuring_probe(double capacity, const CapacityBound& bound) {
  return {std::max(kGain * capacity, kMinProbeBitsPerSecond),
          from_seconds(to_seconds(kMeasurementInterval * 2 / 3) / (kGain - 1)) *
              (bound.get_saturation().has_drops ? 2 : 1)};
}

}  // namespace

std::optional<ProbeRequest> BoundSearch::update_search(TimePoint now, const CapacityBound& bound,
                                                       const Input& input) {
  if (!search_) {
    if (now < end_time_ + interval_ || bound.get_rate() >= input.sufficient_bits_per_second) {
      return std::nullopt;
    }
    start_search(now, bound, input);
  }
  Search& search = *search_;
  // A probe that passes at this rate reaches the target despite the deepest bucket.
  const double max_rate = input.target_bits_per_second / kFillRatio +
                          CapacityBound::kMaxBucketBitCount / to_seconds(kMeasurementInterval);
  const bool has_result =
      search.is_running && bound.get_last_entry_time() >= search.time + search.probe.duration;
  if (bound.get_rate() >= input.target_bits_per_second ||
      now > search.time + 2 * kMinSearchInterval ||
      (has_result && !select_next_probe(now, bound, max_rate, input.is_load_yielding, search))) {
    const bool has_risen = kFillRatio * bound.get_rate() > search.initial_bits_per_second;
    // The interval grows only while consecutive searches find the same capacity.
    const bool has_fallen =
        input.is_load_yielding && bound.get_rate() < kFillRatio * end_bits_per_second_;
    interval_ = std::clamp(has_risen || has_fallen ? 0ns : 2 * interval_, 2 * kMinSearchInterval,
                           kRateMemory);
    end_bits_per_second_ = bound.get_rate();
    end_time_ = now;
    search_.reset();
    return std::nullopt;
  }
  if (search.is_running) return std::nullopt;

  ProbeRequest& probe = search.probe;
  probe.bits_per_second = std::min(probe.bits_per_second, max_rate);
  const double added_rate =
      std::max(probe.bits_per_second - input.sent_bits_per_second, kMinBitsPerSecond);
  const Duration max_duration = from_seconds(input.spare_bit_count / added_rate);
  Duration min_duration = std::min(probe.duration, 2 * kMeasurementInterval);
  // A shortened probe may saturate the link too briefly to raise the bound, so the last one of a
  // search first waits for the budget of a whole window.
  if (search.saturation_count < 2 || now >= search.time + kMinSearchInterval)
    min_duration = min_duration * 2 / 3;
  // Another probe that fits the bucket would use the budget and prove nothing. That also holds for
  // a fast probe that has waited for the budget, because the bucket has refilled meanwhile.
  const Duration proof_duration =
      from_seconds(kProbeGain * bound.get_bucket_bit_count() / probe.bits_per_second);
  const bool has_waited = is_first_search() && !bound.get_estimate() &&
                          search.saturation_count == 0 && now > search.time &&
                          now <= search.time + kMinSearchInterval + kMeasurementInterval;
  if (search.has_passed_max_rate || (has_waited && proof_duration <= 2 * kMeasurementInterval)) {
    min_duration = proof_duration;
    probe.duration = std::max(probe.duration, min_duration);
  }
  // The budget grows for one window, and a shorter probe may still exceed the bucket.
  if (search.has_passed_max_rate && now > search.time + kMinSearchInterval)
    min_duration = from_seconds(to_seconds(proof_duration) / kProbeGain);
  // A link that is saturated far above the bound needs a whole probe, or the budget of a window.
  if (input.is_load_yielding && search.saturation_count > 0 &&
      probe.bits_per_second > kGain * kGain * bound.get_rate()) {
    min_duration =
        now > search.time + kMinSearchInterval * 5 / 4 ? kMeasurementInterval / 2 : probe.duration;
  }
  if (max_duration < min_duration) {
    search.budget_wait = std::max(search.budget_wait, now - search.time);
    return std::nullopt;
  }
  probe.duration = std::min(probe.duration, max_duration);
  search.is_running = true;
  search.previous_bits_per_second = bound.get_rate();
  search.time = now;
  return probe;
}

void BoundSearch::start_search(TimePoint now, const CapacityBound& bound, const Input& input) {
  const double known_rate = std::max(bound.get_rate(), input.sent_bits_per_second);
  ProbeRequest probe;
  if (const auto estimate = bound.get_estimate()) {
    probe = make_measuring_probe(std::max(*estimate, known_rate), bound);
  } else {
    // Earlier probes have raised the carried rate, perhaps only by emptying a bucket.
    const double rate = std::max(known_rate, interval_ == 0ns ? input.carried_bits_per_second : 0);
    probe = {std::max(kProbeGain * rate, kMinProbeBitsPerSecond), kMeasurementInterval};
  }
  search_ = {.probe = probe, .time = now, .initial_bits_per_second = bound.get_rate()};
}

bool BoundSearch::select_next_probe(TimePoint now, const CapacityBound& bound, double max_rate,
                                    bool is_load_yielding, Search& search) const {
  const CapacityBound::Saturation& saturation = bound.get_saturation();
  const bool is_saturated = saturation.end_time >= search.time;
  const bool is_queued = bound.get_queue_time() >= search.time;
  search.has_passed_max_rate = !is_saturated && search.probe.bits_per_second >= max_rate;
  search.is_running = false;
  search.time = now;
  if (!is_saturated) {
    ProbeRequest& probe = search.probe;
    if (search.has_passed_max_rate) {
      // The budget may shorten every probe to the same duration.
      if (kFillRatio * bound.get_rate() <= search.previous_bits_per_second &&
          ++search.ineffective_probe_count == kMaxIneffectiveProbeCount) {
        return false;
      }
      probe.duration *= 2;
    } else if (search.saturation_count == 0 || is_queued) {
      // Otherwise the bucket has refilled, and the next probe needs this duration to empty it.
      probe.duration = kMeasurementInterval;
    }
    probe.bits_per_second *= is_queued ? kGain : 2;
    return probe.duration < kMaxBucketDuration;
  }
  const bool is_measuring_probe = search.probe.duration > kMeasurementInterval;
  if (saturation.get_duration() >= (is_measuring_probe ? 2 : 3) * kMeasurementInterval ||
      ++search.saturation_count > (interval_ == 0ns ? 2 : 1)) {
    return false;
  }
  // A brief saturation shows no rate, but the probe was then only a little too fast.
  double rate =
      saturation.get_rate() > 0 ? saturation.get_rate() : search.probe.bits_per_second / kGain;
  // The samples of a path that has only just begun to report are missing, so the probe is repeated.
  // A link that was really far slower than the probe would have stayed saturated for longer.
  const bool is_rate_refuted = is_measuring_probe &&
                               saturation.get_duration() < search.probe.duration &&
                               kGain * rate < kFillRatio * search.probe.bits_per_second;
  if ((rate < kFillRatio * bound.get_rate() || is_rate_refuted) && !saturation.has_drops)
    return true;
  if (is_measuring_probe && 2 * saturation.get_duration() < search.probe.duration) {
    rate = std::max(rate, kFillRatio * search.probe.bits_per_second);
  }
  // Far above the bound, the budget ends a probe soon after the bucket is empty. A slower one
  // delivers more of that budget.
  if (is_load_yielding && saturation.has_drops &&
      saturation.get_duration() < kMeasurementInterval / 2 && rate > 4 * bound.get_rate()) {
    rate = std::min(rate, search.probe.bits_per_second / kGain / kProbeGain);
  }
  if (is_measuring_probe && kPacingRatio * rate < bound.get_rate()) return false;
  search.probe = make_measuring_probe(rate, bound);
  return true;
}

}  // namespace listcast::congestion
