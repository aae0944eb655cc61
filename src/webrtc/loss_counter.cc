#include "webrtc/loss_counter.h"

#include <algorithm>

namespace listcast::webrtc {
namespace {

// Far above the reordering of real paths, and short against the time to attribute loss.
constexpr Duration kReorderAllowance = 500ms;
constexpr size_t kMaxMissingCount = 4096;

}  // namespace

void LossCounter::add_result(TimePoint now, uint16_t sequence, bool is_missing, uint32_t ssrc) {
  if (is_missing && !received_ssrcs_.contains(ssrc)) return;
  ++count_.packet_count;
  if (is_missing) {
    missing_packets_.push_back({now, sequence, ssrc});
  } else {
    received_ssrcs_.insert(ssrc);
  }
  while (!missing_packets_.empty() && (now - missing_packets_.front().time >= kReorderAllowance ||
                                       missing_packets_.size() > kMaxMissingCount)) {
    missing_packets_.pop_front();
    ++count_.lost_count;
  }
}

void LossCounter::remove_stream(uint32_t ssrc) {
  received_ssrcs_.erase(ssrc);
  std::erase_if(missing_packets_, [&](const auto& missing) { return missing.ssrc == ssrc; });
}

void LossCounter::add_late_arrival(uint16_t sequence) {
  const auto packet = std::ranges::partition_point(missing_packets_, [&](const auto& missing) {
    return static_cast<int16_t>(missing.sequence - sequence) < 0;
  });
  if (packet != missing_packets_.end() && packet->sequence == sequence) {
    missing_packets_.erase(packet);
  }
}

}  // namespace listcast::webrtc
