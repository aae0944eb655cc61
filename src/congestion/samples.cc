#include "congestion/samples.h"

#include <algorithm>
#include <cmath>

namespace listcast::congestion {
namespace {

Samples trim_lost_samples(Samples samples) {
  while (!samples.empty() && samples.front().is_lost) samples = samples.subspan(1);
  while (!samples.empty() && samples.back().is_lost) samples = samples.first(samples.size() - 1);
  return samples;
}

double divide_by_duration(double bit_count, Duration duration) {
  return duration > 0ns ? bit_count / to_seconds(duration) : 0;
}

}  // namespace

Samples get_recent_samples(Samples samples, Duration duration) {
  if (samples.empty()) return samples;
  const TimePoint start_time = samples.back().departure_time - duration;
  return {std::ranges::lower_bound(samples, start_time, {}, &Sample::departure_time),
          samples.end()};
}

Duration get_send_duration(Samples samples) {
  return samples.empty() ? 0ns : samples.back().entry_time - samples.front().entry_time;
}

double sum_delivered_bits(Samples samples) {
  double bit_count = 0;
  for (const Sample& sample : samples) bit_count += sample.is_lost ? 0 : 8.0 * sample.size;
  return bit_count;
}

double compute_loss_ratio(Samples samples) {
  const double lost_count = std::ranges::count(samples, true, &Sample::is_lost);
  return samples.empty() ? 0 : lost_count / samples.size();
}

double compute_send_rate(Samples samples) {
  if (samples.empty()) return 0;
  double bit_count = 0;
  for (const Sample& sample : samples.first(samples.size() - 1)) bit_count += 8.0 * sample.size;
  return divide_by_duration(bit_count, samples.back().entry_time - samples.front().entry_time);
}

double compute_delivery_rate(Samples samples) {
  if (samples.empty()) return 0;
  // A policer that dropped the first datagram may have had almost its size in tokens.
  const double token_bit_count = samples.front().is_lost ? 8.0 * samples.front().size : 0;
  return divide_by_duration(std::max(0.0, sum_delivered_bits(samples.subspan(1)) - token_bit_count),
                            samples.back().departure_time - samples.front().departure_time);
}

double compute_carried_rate(Samples samples, Duration initial_queue_delay) {
  samples = trim_lost_samples(samples);
  double bit_count = sum_delivered_bits(samples), highest_rate = 0;
  // Each start gives a lower bound, and the link may have been idle after the first samples.
  for (const Sample& sample : samples.first((samples.size() + 3) / 4)) {
    if (sample.is_lost) continue;
    bit_count -= 8.0 * sample.size;
    const TimePoint start_time =
        std::min(sample.departure_time, sample.entry_time + initial_queue_delay);
    const Duration duration =
        std::max(samples.back().departure_time - start_time, kMeasurementInterval * 3 / 4);
    highest_rate = std::max(highest_rate, bit_count / to_seconds(duration));
  }
  return highest_rate;
}

}  // namespace listcast::congestion
