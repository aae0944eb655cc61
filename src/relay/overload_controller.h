#pragma once

#include <array>

#include "base/time.h"
#include "wire/records.h"

namespace listcast::relay {

// Decides which senders an overloaded core sheds (journal/overload-controller.md).
//
// Each packet has a rank: the weight that its ingress relay gave it, and then a hash of its sender.
// The core drops the ranks from a cutoff upwards, so the heaviest senders go first, tracks are shed
// whole, and there is no state per sender. After each period with a standing queue or with spare
// time, the cutoff moves to where the offered work equals the measured capacity. Work is counted in
// records received and copies sent.
class OverloadController {
 public:
  // `is_full` means that a queue is about to drop packets of every sender.
  void set_queue_state(TimePoint now, Duration delay, bool is_full);
  void set_utilization(double utilization) {
    utilization_sum_ += utilization;
    ++utilization_count_;
  }

  // Counts `packet_count` packets with `header`, each of which would cause `copy_count` copies.
  // Returns false if they are to be shed.
  bool admit_packets(const wire::MediaHeader& header, size_t packet_count, size_t copy_count) {
    return !is_overloaded() || count_packets(header, packet_count, copy_count);
  }

  // Returns whether a notice of shed packets may have `copy_count` copies. Notices get a fixed
  // share of the work, so that they cannot sustain the overload.
  bool admit_drop_notice(size_t copy_count);

  // Counts copies that were dropped because the queue was full.
  void count_overflow(size_t copy_count) { overflow_work_ += copy_count; }

  // Whether admit_packets would refuse the sheddable `header`, whose packets need not be queued.
  bool is_above_cutoff(const wire::MediaHeader& header) const {
    return is_shedding() && compute_rank(header) >= cutoff_rank_;
  }
  // Whether video should not be repaired. This begins before the shedding.
  bool suspends_repair(TimePoint now) const;
  // Whether the core sheds, or packets wait for longer than the target.
  bool is_overloaded() const { return period_start_ != kNever; }
  // The same, but false as soon as the queue of a stall or burst has drained.
  bool is_behind() const;
  // The work that the last period offered over the part of it that the cutoff admits.
  double get_demand_ratio() const { return demand_ratio_; }
  bool is_shedding() const { return cutoff_rank_ < kRankCount; }

 private:
  static constexpr size_t kRanksPerWeight = 64;
  static constexpr size_t kRankCount = (wire::kMaxWeight + 1) * kRanksPerWeight;

  static size_t compute_rank(const wire::MediaHeader& header);
  bool count_packets(const wire::MediaHeader& header, size_t packet_count, size_t copy_count);
  // Returns the rate at which packets left the queue over the rate at which they entered it.
  double compute_service_ratio(TimePoint now, Duration delay) const;
  // Returns the work that the period would have had with `cutoff_rank`.
  double compute_work(size_t cutoff_rank) const;
  // Returns the cutoff that would have scaled the period's work by `work_ratio`.
  size_t compute_cutoff_rank(double work_ratio) const;
  void begin_period(TimePoint now, Duration delay);

  size_t cutoff_rank_ = kRankCount;
  // The work per second of the last period in which the core was saturated.
  double capacity_ = 1;
  double demand_ratio_ = 1;
  // kNever while nothing is shed and the queue is short.
  TimePoint period_start_ = kNever;
  Duration initial_delay_{};
  Duration min_delay_{};
  Duration max_delay_{};
  double utilization_sum_ = 0;
  int utilization_count_ = 0;
  uint64_t admitted_copy_count_ = 0;
  uint64_t overflow_work_ = 0;
  uint64_t notice_copy_count_ = 0;
  // The work that no cutoff avoids.
  uint64_t protected_work_ = 0;
  std::array<uint32_t, kRankCount> offered_work_{};
};

}  // namespace listcast::relay
