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
  if (std::exchange(reporting_track_id_, track_id) != track_id ||
      std::chrono::abs(offset - sender_offset_.value_or(offset)) > kMaxReportJitter) {
    reported_offsets_.clear();
  }
  if (reported_offsets_.size() == kMaxReportCount) reported_offsets_.pop_front();
  reported_offsets_.push_back(offset);
  std::vector<Duration> offsets(reported_offsets_.begin(), reported_offsets_.end());
  std::ranges::sort(offsets);
  sender_offset_ = offsets[offsets.size() / 2];
}

void StreamClock::add_arrival(TimePoint arrival_time, Duration offset) {
  if (!arrivals_.empty() && arrival_time - arrivals_.back().time > kMinPauseDuration)
    arrivals_.clear();
  while (!arrivals_.empty() && arrivals_.back().offset >= offset) arrivals_.pop_back();
  arrivals_.push_back({arrival_time, offset});
  while (arrival_time - arrivals_.front().time > kArrivalWindow) arrivals_.pop_front();
}

}  // namespace listcast::record
