#include "webrtc/loss_counter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace listcast::webrtc {
namespace {

constexpr size_t kMaxMissingCount = 4096;
constexpr double kAveragingCount = 1000;
// Until it has applied the answer, Firefox can accept a new stream's first packets and discard the
// next ones.
constexpr Duration kStreamStartDuration = 1s;

}  // namespace

void LossCounter::add_result(TimePoint now, uint16_t sequence, bool is_missing, uint32_t ssrc) {
  if (is_missing) {
    const auto first = first_arrival_times_.find(ssrc);
    if (first == first_arrival_times_.end()) return;
    missing_packets_.push_back({now, sequence, ssrc, now < first->second + kStreamStartDuration});
  } else if (std::exchange(known_ssrcs_[ssrc / 2 % known_ssrcs_.size()], ssrc) != ssrc) {
    first_arrival_times_.try_emplace(ssrc, now);
  }
  ++count_.packet_count;
  recent_ratio_ -= recent_ratio_ / kAveragingCount;
  count_.extra_delay = allowance_.get_duration(now) - kReorderAllowance;
  if (!missing_packets_.empty()) count_lost_packets(now);
}

void LossCounter::count_lost_packets(TimePoint now) {
  const auto is_due = [&](const MissingPacket& packet, Duration age) {
    return now - packet.time >= age ||
           (&packet == &missing_packets_.front() && missing_packets_.size() > kMaxMissingCount);
  };
  for (auto packet = std::ranges::partition_point(missing_packets_, &MissingPacket::is_counted);
       packet != missing_packets_.end() && is_due(*packet, allowance_.get_duration(now));
       ++packet) {
    packet->is_counted = true;
    raise_recent_ratio(*packet);
    ++count_.lost_count;
  }
  while (!missing_packets_.empty() &&
         is_due(missing_packets_.front(), ReorderAllowance::kMaxDuration)) {
    missing_packets_.pop_front();
  }
}

void LossCounter::raise_recent_ratio(const MissingPacket& packet) {
  if (!packet.is_stream_starting) recent_ratio_ += 1 / kAveragingCount;
}

void LossCounter::add_totals(LossCount loss) {
  if (loss.packet_count == 0) return;
  count_.packet_count += loss.packet_count;
  count_.lost_count += loss.lost_count;
  recent_ratio_ = std::lerp(recent_ratio_, 1.0 * loss.lost_count / loss.packet_count,
                            std::min(loss.packet_count / kAveragingCount, 1.0));
}

void LossCounter::remove_stream(uint32_t ssrc) {
  first_arrival_times_.erase(ssrc);
  known_ssrcs_ = {};
  std::erase_if(missing_packets_, [&](const auto& missing) { return missing.ssrc == ssrc; });
}

void LossCounter::add_late_arrival(TimePoint now, uint16_t sequence) {
  const auto packet = std::ranges::partition_point(missing_packets_, [&](const auto& missing) {
    return static_cast<int16_t>(missing.sequence - sequence) < 0;
  });
  if (packet == missing_packets_.end() || packet->sequence != sequence) return;
  const Duration delay = now - packet->time;
  allowance_.handle_reordering(now, delay);
  if (!packet->is_counted) {
    max_reorder_delay_ = std::max(max_reorder_delay_, delay);
    if (delay >= kReorderAllowance) raise_recent_ratio(*packet);
  }
  missing_packets_.erase(packet);
}

void LossCounter::add_feedback(TimePoint now, uint8_t feedback_count) {
  const TimePoint previous_time = std::exchange(feedback_time_, now);
  const uint8_t step = feedback_count - std::exchange(feedback_count_, feedback_count);
  if (static_cast<int8_t>(step) <= 1) return;
  const Duration reorder_delay = std::min(max_reorder_delay_, allowance_.get_duration(now));
  while (!missing_packets_.empty() && !missing_packets_.back().is_counted &&
         missing_packets_.back().time + reorder_delay >= previous_time) {
    missing_packets_.pop_back();
  }
}

}  // namespace listcast::webrtc
