#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

#include "base/time.h"
#include "wire/records.h"

namespace listcast::telemetry {

// Counts one stream's packets on its sender's uplink by their sequence numbers. The counts wrap.
class UplinkCounter {
 public:
  // See wire::MediaHeader for `counts` and `is_late`.
  void add_packet(TimePoint arrival_time, uint64_t sequence, wire::IngressCounts counts,
                  bool is_late, wire::MediaClass media_class) {
    if (arrival_time >= waiting_gap_.deadline) {
      abandoned_end_sequence_ =
          (arrival_time >= latest_gap_.deadline ? latest_gap_ : waiting_gap_).end_sequence;
      waiting_gap_ = latest_gap_.end_sequence > abandoned_end_sequence_ ? latest_gap_ : Gap{};
    }
    if (sequence < end_sequence_) {
      const uint64_t index = end_sequence_ - 1 - sequence;
      if (index < arrivals_.size()) {
        if (arrivals_[index]) return;
        arrivals_[index] = true;
      }
      ++(sequence >= abandoned_end_sequence_ ? received_count_ : overdue_count_);
      return;
    }
    const bool has_failed = counts.failure_count != counts_.failure_count;
    if (has_failed && arrival_time - arrival_time_ >= kMaxReceiverWait) {
      // The sender repeats a blackout's packets on any other path, so only its OutageLoss counts
      // them.
      waiting_gap_ = latest_gap_ = {sequence, arrival_time};
    } else if (const uint64_t gap_size = measure_gap(sequence, counts); gap_size > 0) {
      const bool is_concealed = media_class == wire::MediaClass::kAudio &&
                                sequence - end_sequence_ <= kMaxConcealedGapSize && !has_failed;
      latest_gap_ = {
          sequence, std::max(latest_gap_.deadline, is_concealed ? arrival_time + kAudioReceiverWait
                                                                : arrival_time + kMaxReceiverWait)};
      if (waiting_gap_.deadline == kNever) waiting_gap_ = latest_gap_;
      expected_count_ += gap_size;
      gap_time_ = arrival_time_;
    }
    // The count of a late record may already include the stream's next packets.
    if (!is_late) counts_.skipped_record_count = counts.skipped_record_count;
    counts_.failure_count = counts.failure_count;
    ++expected_count_;
    ++received_count_;
    arrivals_ <<= sequence + 1 - end_sequence_;
    arrivals_[0] = true;
    end_sequence_ = sequence + 1;
    arrival_time_ = arrival_time;
  }

  uint32_t get_expected_count() const { return expected_count_; }
  // Includes the duplicates of old packets, but no overdue packet.
  uint32_t get_received_count() const { return received_count_; }
  // The repairs that came too late for the receivers.
  uint32_t get_overdue_count() const { return overdue_count_; }
  // When the packet before the latest gap arrived.
  TimePoint get_gap_time() const { return gap_time_; }

 private:
  // Receivers wait for the packets below `end_sequence` until `deadline`.
  struct Gap {
    uint64_t end_sequence = 0;
    TimePoint deadline = kNever;
  };

  // How long a receiver waits for a repair (docs/client-protocol.md).
  static constexpr Duration kMaxReceiverWait = 800ms;
  static constexpr Duration kAudioReceiverWait = 140ms;
  static constexpr uint64_t kMaxConcealedGapSize = 3;
  // A longer jump begins a new epoch of the sender.
  static constexpr uint64_t kMaxGapSize = UINT16_MAX;

  // A sender also skips the numbers of packets that nobody gets, or that take another path. Only
  // those that it sent to this relay leave a gap in the record ids too.
  uint64_t measure_gap(uint64_t sequence, wire::IngressCounts counts) const {
    if (end_sequence_ == 0 || sequence - end_sequence_ > kMaxGapSize) return 0;
    return std::min<uint64_t>(
        sequence - end_sequence_,
        static_cast<uint16_t>(counts.skipped_record_count - counts_.skipped_record_count));
  }

  uint64_t end_sequence_ = 0;
  // The latest sequence numbers, newest first.
  std::bitset<64> arrivals_;
  uint64_t abandoned_end_sequence_ = 0;
  // The gaps between these two share the deadline of the latest.
  Gap waiting_gap_;
  Gap latest_gap_{.deadline = TimePoint::min()};
  TimePoint arrival_time_;
  TimePoint gap_time_ = TimePoint::min();
  uint32_t expected_count_ = 0;
  uint32_t received_count_ = 0;
  uint32_t overdue_count_ = 0;
  wire::IngressCounts counts_;
};

}  // namespace listcast::telemetry
