#include "telemetry/gap_log.h"

#include <utility>

#include "link/timing.h"

namespace listcast::telemetry {
namespace {

// A gap settles, and a datagram is reported, within this many samples with traffic.
constexpr size_t kMaxEntryCount = link::kMaxResultAge / kSampleInterval + 2;

// Subtracts the smaller of the two from both, and returns it.
uint64_t subtract_common_count(uint64_t& left, uint64_t& right) {
  const uint64_t count = std::min(left, right);
  left -= count;
  right -= count;
  return count;
}

}  // namespace

uint64_t GapLog::count_new_gaps(const Gaps& gaps) {
  // Abandoned gaps that are no longer open have settled, or else were filled.
  const uint64_t closed_count = abandoned_count_ - std::min(abandoned_count_, gaps.unsettled_count);
  abandoned_count_ -= closed_count;
  settling_abandoned_count_ = std::min(closed_count, gaps.settled_count);
  uint64_t remaining_count =
      gaps.settled_count + gaps.unsettled_count - abandoned_count_ - settling_abandoned_count_;
  // A datagram is seldom overtaken for long, so the filled gaps are taken to be the newest.
  for (Range& range : ranges_) {
    const uint64_t open_count = range.discarded_count + range.gap_count;
    if (remaining_count > 0 && remaining_count < open_count) {
      range.drop_time = range.earlier_drop_times.find_time(remaining_count, range.drop_time);
      range.period = {std::min(range.period.start, range.drop_time - kSampleInterval),
                      std::min(range.period.end, range.drop_time)};
    }
    for (uint64_t* count : {&range.discarded_count, &range.gap_count}) {
      *count = std::min(*count, remaining_count);
      remaining_count -= *count;
    }
  }
  return remaining_count;
}

void GapLog::add_range(const Range& range) {
  if (!ranges_.empty() && range.datagram_count + range.gap_count + range.discarded_count == 0) {
    ranges_.back().residual += range.residual;
  } else {
    ranges_.push_back(range);
  }
}

void GapLog::discard_gaps() {
  for (Range& range : ranges_) range.discarded_count += std::exchange(range.gap_count, 0);
}

uint64_t GapLog::settle_gaps(uint64_t settled_count, uint64_t max_lost_count, RawLoss& loss) {
  subtract_common_count(settling_abandoned_count_, settled_count);
  uint64_t total_count = 0;
  auto range = ranges_.begin();
  for (; range != ranges_.end(); ++range) {
    subtract_common_count(range->discarded_count, settled_count);
    uint64_t gap_count = subtract_common_count(range->gap_count, settled_count);
    const uint64_t lost_count = subtract_common_count(gap_count, max_lost_count);
    const bool is_open = range->gap_count + range->discarded_count > 0;
    if (is_open && lost_count == 0) break;
    total_count += lost_count;
    if (lost_count > 0) loss.raw.add_settled_loss(range->drop_time, lost_count);
    loss.periods.add_sample(range->period, {std::exchange(range->datagram_count, 0), lost_count},
                            std::exchange(range->residual, {}));
    if (is_open) break;
  }
  ranges_.erase(ranges_.begin(), range);
  // Most sessions have no open gap.
  if (ranges_.empty()) ranges_ = std::vector<Range>();
  if (ranges_.size() > kMaxEntryCount) {
    abandoned_count_ +=
        std::exchange(ranges_[0].gap_count, 0) + std::exchange(ranges_[0].discarded_count, 0);
  }
  return total_count;
}

void SendTimeLog::add_sample(TimePoint time, uint64_t sent_count) {
  if (samples_.size() == kMaxEntryCount) samples_.erase(samples_.begin());
  samples_.emplace_back(time, sent_count);
}

TimePoint SendTimeLog::find_time(uint64_t sent_count, TimePoint fallback) const {
  const auto sample = std::ranges::find_if(
      samples_, [&](const auto& candidate) { return candidate.second >= sent_count; });
  return sample != samples_.end() ? sample->first : fallback;
}

SendTimeLog SendTimeLog::copy_range(uint64_t begin, uint64_t count) const {
  SendTimeLog log;
  for (const auto& [time, sent_count] : samples_) {
    if (sent_count > begin && sent_count < begin + count) log.add_sample(time, sent_count - begin);
  }
  return log;
}

void SendTimeLog::remove_reported_samples(uint64_t expected_count) {
  std::erase_if(samples_, [&](const auto& sample) { return sample.second <= expected_count; });
}

}  // namespace listcast::telemetry
