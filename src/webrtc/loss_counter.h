#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <optional>

#include "base/reorder_allowance.h"
#include "webrtc/counters.h"

namespace listcast::webrtc {

// Counts the loss of one direction by transport-wide sequence numbers. A missing packet counts only
// once it can no longer be a reordered one.
class LossCounter {
 public:
  static constexpr Duration kReorderAllowance = ReorderAllowance::kMinDuration;

  // Takes the first result of each packet, in the order of `sequence`. A browser also misses the
  // packets of a stream that it has not negotiated, so `ssrc` counts from its first arrival.
  void add_result(TimePoint now, uint16_t sequence, bool is_missing, uint32_t ssrc = 0);
  // For a receiver that reports only totals.
  void add_totals(LossCount loss);
  // Forgets the stream's missing packets: the browser stopped receiving before it said so.
  void remove_stream(uint32_t ssrc);
  // Takes a packet that may have been missing at first.
  void add_late_arrival(TimePoint now, uint16_t sequence);
  // Call it before the results of each feedback. A lost feedback may have reported late arrivals,
  // so the missing packets that can have arrived in its time are forgotten.
  void add_feedback(TimePoint now, uint8_t feedback_count);
  const LossCount& get_count() const { return count_; }
  // The share of about the last 1,000 packets that were lost or at least kReorderAllowance late,
  // without those of a stream's first second.
  double get_recent_ratio() const { return recent_ratio_; }

 private:
  struct MissingPacket {
    TimePoint time;
    uint16_t sequence = 0;
    uint32_t ssrc = 0;
    bool is_stream_starting = false;
    bool is_counted = false;
  };

  void count_lost_packets(TimePoint now);
  void raise_recent_ratio(const MissingPacket& packet);

  // By SSRC.
  absl::flat_hash_map<uint32_t, TimePoint> first_arrival_times_;
  // Some of its keys, by half their value, which spares most packets its two cache misses.
  std::array<std::optional<uint32_t>, 16> known_ssrcs_;
  // The counted ones come first. They stay for a while, because their arrival raises `allowance_`.
  std::deque<MissingPacket> missing_packets_;
  ReorderAllowance allowance_;
  LossCount count_;
  double recent_ratio_ = 0;
  // The longest time from a packet's first result until its late arrival.
  Duration max_reorder_delay_{};
  TimePoint feedback_time_;
  uint8_t feedback_count_ = 0;
};

}  // namespace listcast::webrtc
