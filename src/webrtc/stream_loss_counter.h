#pragma once

#include <map>

#include "webrtc/arrival_log.h"

namespace listcast::webrtc {

// Counts the loss of a sender without transport-wide sequence numbers, by those of each stream.
class StreamLossCounter {
 public:
  void add_packet(TimePoint arrival_time, uint32_t ssrc, uint16_t sequence) {
    ArrivalLog& log = logs_[ssrc];
    const LossCount previous = log.get_loss();
    log.add_packet(arrival_time, sequence);
    // The log counts a packet when it reports it.
    while (!log.is_empty()) log.take_feedback();
    count_.packet_count += log.get_loss().packet_count - previous.packet_count;
    count_.lost_count += log.get_loss().lost_count - previous.lost_count;
    count_.extra_delay = log.get_loss().extra_delay;
  }
  // See ArrivalLog::restart_log.
  void restart_logs(TimePoint arrival_time) {
    for (auto& [ssrc, log] : logs_) log.restart_log(arrival_time);
  }
  void remove_streams(const std::function<bool(uint32_t ssrc)>& has_ended) {
    std::erase_if(logs_, [&](const auto& entry) { return has_ended(entry.first); });
  }
  const LossCount& get_count() const { return count_; }

 private:
  std::map<uint32_t, ArrivalLog> logs_;  // By SSRC
  LossCount count_;
};

}  // namespace listcast::webrtc
