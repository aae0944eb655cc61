#include "congestion/competition_mode.h"

#include <algorithm>

namespace listcast::congestion {
namespace {

// Delay-based flows drain their queue within this time.
constexpr Duration kDrainTimeout = 2s;
// Smaller steps than TCP's, for the encoder's sake. The increase per round trip gives the same mean
// rate as Reno's (RFC 9438, section 4.3).
constexpr double kDecreaseFactor = 0.85;
constexpr double kIncreaseBitCount = 3 * (1 - kDecreaseFactor) / (1 + kDecreaseFactor) * 1500 * 8;

}  // namespace

std::optional<double> CompetitionMode::update_rate(const Observation& observation,
                                                   double bits_per_second, bool has_overflowed) {
  if (std::holds_alternative<Inactive>(state_)) {
    state_ = Draining{observation.time + kDrainTimeout, bits_per_second};
    smoothed_queue_delay_ = observation.queue_delay;
  }
  const Duration round_trip_time =
      std::max(observation.round_trip_time + observation.queue_delay, kMeasurementInterval);
  const double round_trip_count =
      std::min(1.0, to_seconds(observation.interval) / to_seconds(round_trip_time));
  const Duration queue_growth = observation.queue_delay - smoothed_queue_delay_;
  smoothed_queue_delay_ += from_seconds(to_seconds(queue_growth) * round_trip_count);
  const bool is_queue_draining = queue_growth < 0ns;

  if (const auto* draining = std::get_if<Draining>(&state_)) {
    if (!has_overflowed) {
      const bool has_backed_off =
          bits_per_second < kDecreaseFactor * draining->initial_bits_per_second;
      if (observation.time < draining->deadline || !has_backed_off || is_queue_draining) {
        return std::nullopt;
      }
      bits_per_second = draining->initial_bits_per_second;
    }
    state_ = Competing{observation.time};
  }
  TimePoint& next_decrease_time = std::get<Competing>(state_).next_decrease_time;
  if (has_overflowed && observation.time >= next_decrease_time) {
    // One round trip until the other flow reacts, and one until that shows in the feedback.
    next_decrease_time = observation.time + 2 * round_trip_time;
    return kDecreaseFactor *
           std::min(bits_per_second, kMaxUnusedRateRatio * observation.sent_bits_per_second);
  }
  // Flows that compete only with their own kind thus empty the queue, and all leave this mode.
  if (is_queue_draining) return bits_per_second;
  return bits_per_second + round_trip_count * kIncreaseBitCount / to_seconds(round_trip_time);
}

}  // namespace listcast::congestion
