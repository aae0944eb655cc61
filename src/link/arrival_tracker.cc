#include "link/arrival_tracker.h"

#include <algorithm>

#include "link/timing.h"

namespace listcast::link {

ArrivalTracker::ArrivalTracker(size_t max_gap_count, bool records_times, bool collects_results)
    : counters_(max_gap_count),
      arrival_times_(records_times ? std::make_unique<ArrivalTimes>() : nullptr),
      collects_results_(collects_results) {}

void ArrivalTracker::record_times(TimePoint end_time) {
  if (!arrival_times_) {
    arrival_times_ = std::make_unique<ArrivalTimes>();
    first_timed_counter_ = counters_.get_end();
  }
  recording_end_time_ = end_time;
}

bool ArrivalTracker::add_arrival(TimePoint now, const Arrival& arrival) {
  if (arrival.counter >= counters_.get_end()) {
    if (tail_deadline_ != kNever && arrival.counter == counters_.get_end()) {
      successor_interval_ = std::max(std::min(now - newest_time_, kMaxFeedbackInterval),
                                     successor_interval_ - successor_interval_ / 512);
    }
    if (collects_results_ && arrival.counter > counters_.get_end() &&
        arrival.result.send_time - kActiveSilenceTimeout > loss_result_.send_time) {
      outage_end_ = arrival.counter;
    }
    newest_time_ = now;
    tail_deadline_ = arrival.has_successor ? now + successor_interval_ + kTimerGranularity : kNever;
  } else if (const SequenceSet::Gap* gap = counters_.find_gap(arrival.counter)) {
    reorder_window_ =
        std::clamp((now - gap->open_time) * 5 / 4, reorder_window_, kMaxFeedbackInterval);
  } else {
    return false;
  }
  counters_.insert(now, arrival.counter);
  if (arrival_times_ && counters_.get_end() - arrival.counter <= arrival_times_->size()) {
    (*arrival_times_)[arrival.counter % arrival_times_->size()] =
        to_wire_time(arrival.result.arrival_time.value_or(now));
  }
  if (collects_results_ && arrival.counter >= settled_end_) {
    results_.push_back(arrival.result);
    loss_result_ = {
        arrival.result.send_time, {}, arrival.result.wire_size, arrival.result.is_padding};
  }
  return true;
}

std::span<const SequenceSet::Gap> ArrivalTracker::get_unsettled_gaps() const {
  const auto gaps = counters_.get_gaps();
  size_t index = gaps.size();
  while (index > 0 && gaps[index - 1].end > settled_end_) --index;
  return gaps.subspan(index);
}

TimePoint ArrivalTracker::get_unconfirmed_gap_time() const {
  const auto gaps = counters_.get_gaps();
  const auto gap = std::ranges::upper_bound(gaps, first_unresolved_, {}, &SequenceSet::Gap::end);
  return gap != gaps.end() ? gap->open_time : kNever;
}

TimePoint ArrivalTracker::compute_report_time(bool is_lossy, bool has_queue) const {
  const auto gaps = get_unsettled_gaps();
  // Neither the lost ranges, the arrival times nor the results may overflow.
  const bool is_full =
      gaps.size() >= Acknowledgement::kMaxRangeCount / 2 ||
      ((arrival_times_ || collects_results_) &&
       counters_.get_end() - settled_end_ >= Acknowledgement::kMaxArrivalCount * 3 / 4);
  if (has_queue && has_unconfirmed_loss() && !is_full) return kNever;
  if (!gaps.empty()) return gaps[0].open_time + reorder_window_;
  if (is_full) return newest_time_;
  return is_lossy ? tail_deadline_ : kNever;
}

void ArrivalTracker::settle_gaps(TimePoint now) {
  // The limit keeps a peer that skips counters from using up memory.
  uint64_t max_lost_count = collects_results_ ? counters_.get_max_gap_count() : 0;
  for (const SequenceSet::Gap& gap : get_unsettled_gaps()) {
    if (now < gap.open_time + reorder_window_) {
      settled_end_ = gap.begin;
      return;
    }
    reorder_window_ -= reorder_window_ / 16;
    lost_end_ = gap.end;
    if (gap.end == outage_end_) continue;
    const uint64_t lost_count = std::min(gap.end - gap.begin, max_lost_count);
    max_lost_count -= lost_count;
    results_.insert(results_.end(), lost_count, loss_result_);
  }
  settled_end_ = counters_.get_end();
}

bool ArrivalTracker::build_acknowledgement(TimePoint now, bool is_lossy,
                                           Acknowledgement& acknowledgement) {
  const uint64_t first_timed = std::exchange(previous_settled_end_, settled_end_);
  const uint64_t previous_lost_end = lost_end_;
  settle_gaps(now);
  counters_.forget_gaps_before(now - kMaxResultAge);

  acknowledgement.end = settled_end_;
  acknowledgement.begin =
      std::min(settled_end_, std::max(first_unresolved_, counters_.get_forgotten_end()));
  if (is_lossy && now >= tail_deadline_ && settled_end_ == counters_.get_end()) {
    acknowledgement.is_tail_missing = true;
    // The report is not repeated, but a late successor is still measured.
    tail_deadline_ = kNever - 1ns;
  }
  const bool is_new_loss = lost_end_ != previous_lost_end || acknowledgement.is_tail_missing;
  repetition_time_ = kNever;
  const auto gaps = counters_.get_gaps();
  for (auto gap = gaps.rbegin(); gap != gaps.rend() && gap->end > acknowledgement.begin; ++gap) {
    if (gap->end > settled_end_) continue;
    if (acknowledgement.lost_ranges.size() == Acknowledgement::kMaxRangeCount) {
      acknowledgement.begin = gap->end;
      break;
    }
    acknowledgement.lost_ranges.push_back({std::max(gap->begin, acknowledgement.begin), gap->end});
  }
  if (now >= recording_end_time_) arrival_times_.reset();
  if (arrival_times_)
    add_arrival_ages(now, std::max(first_timed, first_timed_counter_), acknowledgement);
  return is_new_loss;
}

void ArrivalTracker::add_arrival_ages(TimePoint now, uint64_t first_timed,
                                      Acknowledgement& acknowledgement) const {
  const uint32_t wire_now = to_wire_time(now);
  for (uint64_t end = settled_end_; end > std::max(first_timed, acknowledgement.begin) &&
                                    counters_.get_end() - end < arrival_times_->size();
       --end) {
    if (!acknowledgement.is_received(end - 1)) continue;
    acknowledgement.arrival_ages.push_back(
        subtract_wire_times(wire_now, (*arrival_times_)[(end - 1) % arrival_times_->size()]));
  }
}

}  // namespace listcast::link
