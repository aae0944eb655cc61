#include "congestion/queue_analysis.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace listcast::congestion {
namespace {

// A queue is this flow's own if other traffic fills less than this share of the link.
constexpr double kMaxCrossTrafficShare = 0.25;
// Repair covers a smaller overflow.
constexpr int kMinOverflowLossCount = 8;
constexpr double kMinOverflowLossRatio = 0.3;

Duration find_longest_departure_gap(Samples samples) {
  Duration longest{};
  TimePoint previous_time = samples.front().departure_time;
  for (const Sample& sample : samples) {
    if (sample.is_lost) continue;
    longest = std::max(longest, sample.departure_time - previous_time);
    previous_time = sample.departure_time;
  }
  return longest;
}

}  // namespace

Samples find_last_queued_samples(Samples samples, Duration min_delay) {
  size_t begin = 0, end = 0;
  for (size_t index = samples.size(); index-- > 0;) {
    if (samples[index].is_lost) continue;
    if (samples[index].get_queue_delay() >= min_delay) {
      begin = index;
      end = std::max(end, index + 1);
    } else if (end > 0) {
      break;
    }
  }
  return samples.subspan(begin, end - begin);
}

std::optional<CrossTrafficShare> estimate_cross_traffic_share(Samples samples) {
  // Sums of the products of size (s), entry gap (e) and departure gap (d).
  double ss = 0, se = 0, sd = 0, ee = 0, ed = 0, dd = 0;
  int degrees_of_freedom = -2;
  const Sample* previous = nullptr;
  for (const Sample& sample : samples) {
    if (sample.is_lost) continue;
    if (previous != nullptr) {
      const double size = sample.size;
      const double entry_gap = to_seconds(sample.entry_time - previous->entry_time);
      const double departure_gap = to_seconds(sample.departure_time - previous->departure_time);
      ss += size * size;
      se += size * entry_gap;
      sd += size * departure_gap;
      ee += entry_gap * entry_gap;
      ed += entry_gap * departure_gap;
      dd += departure_gap * departure_gap;
      ++degrees_of_freedom;
    }
    previous = &sample;
  }
  const double determinant = ss * ee - se * se;
  if (degrees_of_freedom < 3 || determinant <= 1e-6 * ss * ee) return std::nullopt;
  const double seconds_per_byte = (sd * ee - ed * se) / determinant;
  const double share = (ed * ss - sd * se) / determinant;
  const double variance =
      std::max(0.0, dd - seconds_per_byte * sd - share * ed) / degrees_of_freedom;
  return CrossTrafficShare{share, std::sqrt(variance * ss / determinant)};
}

bool is_own_queue(Samples queued, Duration min_duration) {
  if (queued.empty()) return false;
  const Duration duration = queued.back().departure_time - queued.front().departure_time;
  // A long gap is a stall, or another flow's burst.
  if (duration < min_duration || 3 * find_longest_departure_gap(queued) > duration) return false;
  const double entry_seconds = to_seconds(queued.back().entry_time - queued.front().entry_time);
  const double delivered_share =
      entry_seconds / to_seconds(duration) * (1 - compute_loss_ratio(queued));
  // In doubt, the queue is this flow's if the flow sends much faster than the link delivers.
  const bool is_overloaded = delivered_share < 1 - kMaxCrossTrafficShare;
  const std::optional<CrossTrafficShare> share = estimate_cross_traffic_share(queued);
  if (!share) return is_overloaded;
  return share->value + (is_overloaded ? -2 : 1) * share->standard_error < kMaxCrossTrafficShare;
}

std::optional<BurstOverflow> find_burst_overflow(Samples samples) {
  // Delivered in the measurement interval before `first_loss` and since any earlier loss.
  double head_bit_count = 0, earlier_bit_count = 0;
  auto head = samples.begin(), first_loss = head;
  for (; first_loss != samples.end(); ++first_loss) {
    for (; head->entry_time + kMeasurementInterval < first_loss->entry_time; ++head) {
      head_bit_count -= 8.0 * head->size;
      earlier_bit_count += 8.0 * head->size;
    }
    if (!first_loss->is_lost) {
      head_bit_count += 8.0 * first_loss->size;
      continue;
    }
    if (head_bit_count > std::max(earlier_bit_count, kMinOverflowLossCount * kMaxDatagramBitCount))
      break;
    earlier_bit_count += std::exchange(head_bit_count, 0);
    head = first_loss + 1;
  }
  if (first_loss == samples.end() ||
      samples.back().entry_time < first_loss->entry_time + kMeasurementInterval) {
    return std::nullopt;
  }
  Samples lossy(first_loss, samples.end());
  while (!lossy.back().is_lost) lossy = lossy.first(lossy.size() - 1);
  const double lost_count = std::ranges::count(lossy, true, &Sample::is_lost);
  if (lost_count < kMinOverflowLossCount || compute_loss_ratio(lossy) < kMinOverflowLossRatio)
    return std::nullopt;
  // The samples before an older burst are gone, and the later ones show the flow's rate instead.
  // Behind a small bucket most of the burst follows its first loss.
  double burst_bit_count = head_bit_count, later_bit_count = 0;
  for (const Sample& sample : Samples(first_loss, samples.end())) {
    const Duration age = sample.entry_time - first_loss->entry_time;
    if (sample.is_lost && age < kMeasurementInterval / 2) burst_bit_count += kMaxDatagramBitCount;
    if (!sample.is_lost && age > kMeasurementInterval) later_bit_count += 8.0 * sample.size;
  }
  if (burst_bit_count <= earlier_bit_count + later_bit_count) return std::nullopt;
  int run_count = 1;
  for (size_t index = 1; index < lossy.size(); ++index)
    run_count += lossy[index].is_lost && !lossy[index - 1].is_lost ? 1 : 0;
  // A receiver does not know the size of a lost datagram.
  return BurstOverflow{head_bit_count + lost_count * kMaxDatagramBitCount, lossy, run_count};
}

}  // namespace listcast::congestion
