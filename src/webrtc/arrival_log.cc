#include "webrtc/arrival_log.h"

#include <algorithm>
#include <utility>

namespace listcast::webrtc {

void ArrivalLog::add_packet(TimePoint arrival_time, uint16_t transport_sequence) {
  int index = static_cast<int16_t>(transport_sequence - feedback_.base_sequence);
  auto& times = feedback_.arrival_times;
  if (!std::exchange(has_started_, true) || std::abs(index) >= kMaxPacketCount) {
    feedback_.base_sequence = transport_sequence;
    times.clear();
    index = 0;
  }
  last_arrival_time_ = arrival_time;
  if (index < 0) return loss_.add_late_arrival(transport_sequence);
  times.resize(std::max<size_t>(times.size(), index + 1));
  times[index] = arrival_time.time_since_epoch();
}

rtp::TransportFeedback ArrivalLog::take_feedback() {
  const auto& times = feedback_.arrival_times;
  uint16_t sequence = feedback_.base_sequence;
  for (const auto& time : times) loss_.add_result(last_arrival_time_, sequence++, !time);
  return std::exchange(feedback_, {static_cast<uint16_t>(feedback_.base_sequence + times.size()),
                                   static_cast<uint8_t>(feedback_.feedback_count + 1)});
}

}  // namespace listcast::webrtc
