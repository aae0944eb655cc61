#include "webrtc/arrival_log.h"

#include <algorithm>
#include <utility>

namespace listcast::webrtc {

void ArrivalLog::add_packet(TimePoint arrival_time, uint16_t transport_sequence) {
  int index = static_cast<int16_t>(transport_sequence - base_sequence_);
  const int distance = index - static_cast<int>(counted_index_);
  if (distance < 0 || arrival_time < counting_start_time_)
    loss_.add_late_arrival(arrival_time, transport_sequence);
  if (!std::exchange(has_started_, true) || distance >= kMaxPacketCount ||
      distance < -kMaxReorderCount) {
    base_sequence_ = transport_sequence;
    times_.clear();
    index = report_index_ = counted_index_ = 0;
  }
  last_arrival_time_ = arrival_time;
  if (index < 0) return;
  if (index >= std::ssize(times_)) times_.resize(index + 1, kMissing);
  if (times_[index] != kMissing) return;
  times_[index] = arrival_time.time_since_epoch();
  report_index_ = std::min<size_t>(report_index_, index);
}

rtp::TransportFeedback ArrivalLog::take_feedback() {
  rtp::TransportFeedback feedback{static_cast<uint16_t>(base_sequence_ + report_index_),
                                  feedback_count_++};
  const size_t end_index = std::min(times_.size(), report_index_ + kMaxPacketCount);
  feedback.arrival_times.reserve(end_index - report_index_);
  for (size_t index = report_index_; index < end_index; ++index) {
    const bool is_missing = times_[index] == kMissing;
    feedback.arrival_times.push_back(is_missing ? std::nullopt : std::optional(times_[index]));
    if (index < counted_index_) continue;
    if (!is_missing) counted_arrival_time_ = TimePoint(times_[index]);
    if (counted_arrival_time_ >= counting_start_time_)
      loss_.add_result(last_arrival_time_, base_sequence_ + index, is_missing);
  }
  report_index_ = end_index;
  counted_index_ = std::max(counted_index_, end_index);
  if (!is_empty()) return feedback;
  // Only a missing packet can make a feedback start earlier.
  const auto first_kept = std::find(
      times_.end() - std::min<size_t>(times_.size(), kMaxReorderCount), times_.end(), kMissing);
  base_sequence_ += first_kept - times_.begin();
  times_.erase(times_.begin(), first_kept);
  report_index_ = counted_index_ = times_.size();
  return feedback;
}

}  // namespace listcast::webrtc
