#include "record/stream_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace listcast::record {
namespace {

constexpr size_t kMaxReportCount = 15;
// A larger change is a step of the sender's clock or of its timestamps.
constexpr Duration kMaxReportJitter = 300ms;
// A delay that lasts longer cannot be told from a drift of the sender's clock.
constexpr Duration kArrivalWindow = 10s;
// A source may stop its timestamps during a pause, so earlier arrivals say nothing about it.
constexpr Duration kMinPauseDuration = 250ms;

}  // namespace

void StreamClock::add_report(uint8_t track_id, Duration offset) {
  const Duration change = offset - reported_offset_.value_or(offset);
  const bool is_step = std::chrono::abs(change) > kMaxReportJitter;
  if (is_step && report_arrival_offset_) {
    past_steps_ = sum_clock_steps();
    last_step_ = {change, *report_arrival_offset_};
  }
  report_arrival_offset_ = get_arrival_offset();
  if (std::exchange(reporting_track_id_, track_id) != track_id || is_step)
    reported_offsets_.clear();
  if (reported_offsets_.size() == kMaxReportCount) reported_offsets_.pop_front();
  reported_offsets_.push_back(offset);
  std::vector<Duration> offsets(reported_offsets_.begin(), reported_offsets_.end());
  std::ranges::sort(offsets);
  reported_offset_ = offsets[offsets.size() / 2];
}

void StreamClock::add_arrival(TimePoint arrival_time, Duration offset) {
  if (!arrivals_.empty() && arrival_time - arrivals_.back().time > kMinPauseDuration)
    arrivals_.clear();
  while (!arrivals_.empty() && arrivals_.back().offset >= offset) arrivals_.pop_back();
  arrivals_.push_back({arrival_time, offset});
  while (arrival_time - arrivals_.front().time > kArrivalWindow) arrivals_.pop_front();
  if (!report_arrival_offset_) report_arrival_offset_ = get_arrival_offset();
}

Duration StreamClock::sum_clock_steps() const {
  const Duration arrival_change = get_arrival_offset().value_or(0s) - last_step_.arrival_offset;
  const bool is_followed =
      std::chrono::abs(arrival_change - last_step_.size) < std::chrono::abs(arrival_change);
  return past_steps_ + (is_followed ? 0s : last_step_.size);
}

}  // namespace listcast::record
