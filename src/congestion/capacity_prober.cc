#include "congestion/capacity_prober.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace listcast::congestion {
namespace {

// A probe lasts one measurement interval, so the first queues for 20 ms at most.
constexpr double kFirstGain = 1.2;
// A difference of rates that exceeds the error of their measurement.
constexpr double kSignificantRatio = 1.05;
constexpr Duration kMinQueueGrowth = 5ms;
constexpr Duration kConclusiveQueueGrowth = kMeasurementInterval / 4;
constexpr int kMinPolicedLossCount = 5;

// The pacer may be remote, so the probe is found as the interval with the most bytes.
Samples find_probe_samples(Samples samples, Duration duration) {
  Samples best;
  size_t best_size = 0, size = 0, start = 0;
  for (size_t end = 0; end < samples.size(); ++end) {
    size += samples[end].size;
    while (samples[end].entry_time - samples[start].entry_time > duration) {
      size -= samples[start++].size;
    }
    if (size <= best_size) continue;
    best_size = size;
    best = samples.subspan(start, end + 1 - start);
  }
  return best;
}

// Returns the longest suffix that was queued throughout.
Samples find_queued_suffix(Samples samples, Duration initial_queue_delay) {
  size_t queued_count = 0;
  for (size_t count = 1; count <= samples.size(); ++count) {
    const Sample& sample = samples[samples.size() - count];
    if (sample.is_lost) continue;
    if (sample.get_queue_delay() <= initial_queue_delay + kMinQueueGrowth) break;
    queued_count = count;
  }
  return samples.last(queued_count);
}

// Returns the suffix whose loss exceeds `random_loss_ratio` most significantly, if any does. A
// longer one may start with a random loss, when the token bucket was not yet empty.
Samples find_lossy_suffix(Samples samples, double random_loss_ratio) {
  size_t best_count = 0, lost_count = 0;
  double best_score = 0;
  for (size_t count = 1; count <= samples.size(); ++count) {
    if (!samples[samples.size() - count].is_lost) continue;
    const double expected_count = random_loss_ratio * count;
    const double excess_count = lost_count++ - expected_count;
    const double score = excess_count / std::sqrt(count);
    if (excess_count <= 2 * std::sqrt(expected_count) || score < best_score) continue;
    best_score = score;
    best_count = count;
  }
  return samples.last(best_count);
}

// Jitter also delays many datagrams in a row, but by far less than sending at `load_ratio` would.
bool is_queue_from_probe(Samples queued, Duration initial_queue_delay, double load_ratio) {
  const Duration duration = get_send_duration(queued);
  if (duration < kMeasurementInterval / 2) return false;
  const Duration expected_growth = from_seconds(to_seconds(duration) * (load_ratio - 1));
  return queued.back().get_queue_delay() - initial_queue_delay >=
         std::min(expected_growth * 3 / 4, kConclusiveQueueGrowth);
}

// Returns the largest amount by which the departures ran ahead of `capacity`.
Duration compute_bucket_duration(Samples samples, double capacity) {
  Duration longest{};
  TimePoint refill_time = TimePoint::min();
  for (const Sample& sample : samples) {
    if (sample.is_lost) continue;
    refill_time =
        std::max(refill_time, sample.departure_time) + from_seconds(8.0 * sample.size / capacity);
    // A datagram that waited was not paid for by tokens, and jitter bunches the ones after it.
    longest = std::max(longest, refill_time - sample.departure_time - sample.get_queue_delay());
  }
  return longest;
}

}  // namespace

void CapacityProber::start_search(const Observation& observation, double bits_per_second,
                                  double max_bits_per_second) {
  search_ = {bits_per_second, max_bits_per_second, observation.queue_delay,
             observation.excess_jitter};
  const Duration bucket_duration = bucket_duration_ * 5 / 4;
  // Emptying a deep bucket must not take longer than waiting for another search.
  const double gain =
      std::max(kFirstGain, 1 + to_seconds(bucket_duration) / to_seconds(kMinSearchInterval));
  const double expected_rate =
      std::min(std::exchange(first_probe_bits_per_second_, 0), observation.carried_bits_per_second);
  request_probe(observation.time, *search_,
                std::max({bits_per_second * gain, kMinProbeBitsPerSecond, expected_rate}),
                bucket_duration);
}

void CapacityProber::request_probe(TimePoint now, Search& search, double bits_per_second,
                                   Duration bucket_duration) {
  // A probe just below the last one would only add padding.
  if (bits_per_second * kFirstGain >= search.max_bits_per_second) {
    bits_per_second =
        std::max(search.max_bits_per_second, kSignificantRatio * search.initial_bits_per_second);
    bucket_duration = kMaxBucketDuration;
  }
  const double excess_ratio = bits_per_second / search.initial_bits_per_second - 1;
  const Duration drain_time = from_seconds(to_seconds(bucket_duration) / excess_ratio);
  request_ = search.probe = {bits_per_second, kMeasurementInterval + drain_time};
  search.probe_request_time = now;
}

void CapacityProber::cancel_search(TimePoint now) {
  first_probe_bits_per_second_ = 0;
  if (!search_) return;
  if (now < search_->probe_request_time + search_->probe.duration) request_ = ProbeRequest{};
  search_.reset();
  search_end_time_ = now;
  search_interval_ = kMinSearchInterval;
}

std::optional<double> CapacityProber::update_search(const Observation& observation,
                                                    double random_loss_ratio) {
  if (!search_) return std::nullopt;
  Search& search = *search_;
  std::vector<Sample>& samples = search.samples;
  samples.insert(samples.end(), observation.new_samples.begin(), observation.new_samples.end());
  const Samples probe = find_probe_samples(
      {std::ranges::lower_bound(samples, search.probe_request_time, {}, &Sample::entry_time),
       samples.end()},
      search.probe.duration);
  if (probe.empty()) return std::nullopt;
  const bool is_complete = samples.back().entry_time >= search.probe_request_time +
                                                            observation.control_delay +
                                                            search.probe.duration;

  const Samples queued =
      find_queued_suffix(probe, search.initial_queue_delay + search.excess_jitter);
  const Samples lossy = find_lossy_suffix(probe, random_loss_ratio);
  // Jitter can pass for a queue, and a loss burst for a policer, but each only for a short time.
  const bool is_policed =
      get_send_duration(lossy) >= kMeasurementInterval / 2 ||
      (std::ranges::count(lossy, true, &Sample::is_lost) >= kMinPolicedLossCount &&
       compute_delivery_rate(lossy) > 0);
  const Samples saturated = is_policed ? lossy : queued;
  const double saturated_rate = compute_delivery_rate(saturated) / (1 - random_loss_ratio);
  const double carried_rate =
      compute_carried_rate(probe, search.initial_queue_delay) / (1 - random_loss_ratio);
  // A fair scheduler delays the paths unevenly, which can inflate `saturated_rate`.
  const bool has_long_queue =
      !queued.empty() && queued.back().get_queue_delay() >= search.initial_queue_delay +
                                                                search.excess_jitter +
                                                                kConclusiveQueueGrowth;
  const bool is_saturated =
      saturated_rate > 0 &&
      (has_long_queue || saturated_rate * kSignificantRatio < search.probe.bits_per_second) &&
      (is_policed || is_queue_from_probe(queued, search.initial_queue_delay,
                                         search.probe.bits_per_second / saturated_rate));
  const bool is_measured =
      is_saturated &&
      saturated.back().departure_time - saturated.front().departure_time >= kMeasurementInterval;
  if (!is_measured && !is_complete) return std::nullopt;

  const double measured_rate =
      is_saturated ? std::min(saturated_rate, carried_rate) : search.unconfirmed_bits_per_second;
  // A brief saturation may be jitter, a loss burst or the last tokens of a deep bucket.
  const bool is_conclusive = is_measured && (is_policed || has_long_queue);
  if (!is_conclusive && search.unconfirmed_bits_per_second == 0 &&
      measured_rate > search.initial_bits_per_second * kFirstGain) {
    search.unconfirmed_bits_per_second = measured_rate;
    request_ = search.probe = {measured_rate, 3 * kMeasurementInterval};
    search.probe_request_time = observation.time;
    return std::nullopt;
  }
  if (measured_rate == 0 && carried_rate * kProbeGain * kProbeGain > search.probe.bits_per_second) {
    if (search.probe.bits_per_second >= search.max_bits_per_second) {
      *this = {};
      return std::numeric_limits<double>::infinity();
    }
    proven_bits_per_second_ = carried_rate * to_seconds(search.probe.duration) /
                              to_seconds(search.probe.duration + kMaxBucketDuration);
    search.can_repeat_probe = true;
    // A probe that has begun to queue is near the capacity.
    double gain = get_send_duration(queued) >= kMeasurementInterval / 4 ? kFirstGain : kProbeGain;
    // The link has changed, probably back to what it was.
    if (queued.empty() &&
        search.probe.bits_per_second > kProbeGain * search.initial_bits_per_second &&
        search.probe.bits_per_second * gain * gain < observation.carried_bits_per_second) {
      gain *= gain;
    }
    request_probe(observation.time, search, search.probe.bits_per_second * gain,
                  bucket_duration_ / 4);
    return std::nullopt;
  }

  // A probe that was neither saturated nor carried has not been sent in full, or hit an outage.
  // It is repeated once rather than losing the progress of the search, as in a change of relay.
  if (measured_rate == 0 && std::exchange(search.can_repeat_probe, false)) {
    request_ = search.probe;
    search.probe_request_time = observation.time;
    return std::nullopt;
  }
  const double capacity = std::max(search.initial_bits_per_second, measured_rate);
  const bool has_risen = capacity > search.initial_bits_per_second * kSignificantRatio;
  // The bucket may not have been full. Without saturation `capacity` is only a lower bound.
  bucket_duration_ = std::clamp(is_saturated ? compute_bucket_duration(samples, capacity) : 0ns,
                                bucket_duration_ * 9 / 10, kMaxBucketDuration);
  cancel_search(observation.time);
  // A search empties the bucket, and the unused tenth of the capacity refills it.
  if (has_risen && (!is_saturated || bucket_duration_ < kMeasurementInterval)) {
    search_interval_ = 0s;
  } else if (is_saturated) {
    search_interval_ =
        std::clamp(10 * bucket_duration_, kMinSearchInterval, 5 * kMaxBucketDuration);
  }
  return measured_rate;
}

}  // namespace listcast::congestion
