#pragma once

#include <memory>

#include "link/acknowledgement.h"
#include "link/sequence_set.h"

namespace listcast::link {

// The receiving half of loss detection, for one epoch. The receiver alone decides that a datagram
// is lost, because only it can measure the path's reordering and the spacing within a burst. The
// sender then needs no loss timer, and never retransmits because a queue has grown.
class ArrivalTracker {
 public:
  struct Arrival {
    uint64_t counter = 0;
    // The sender has announced another datagram.
    bool has_successor = false;
    PacketResult result;
  };

  // `records_times`: the peer asked for arrival times. `collects_results`: for get_results.
  ArrivalTracker(size_t max_gap_count, bool records_times, bool collects_results);

  uint64_t expand_counter(uint32_t truncated) const { return counters_.expand_number(truncated); }
  // The time since the gap opened that `counter` would fill, or 0.
  Duration get_gap_age(TimePoint now, uint64_t counter) const {
    const SequenceSet::Gap* gap = counters_.find_gap(counter);
    return gap != nullptr ? now - gap->open_time : 0ns;
  }
  // Returns false, and does nothing, if the authentic datagram is a duplicate or too old.
  bool add_arrival(TimePoint now, const Arrival& arrival);

  // Acknowledgements have the times of the arrivals from now on, until `end_time`.
  void record_times(TimePoint end_time);
  void set_collects_results(bool collects_results) { collects_results_ = collects_results; }

  // The peer needs no result for counters below `counter`.
  void set_first_unresolved(uint64_t counter) { first_unresolved_ = counter; }

  // Returns when an acknowledgement is due that must not wait for the feedback interval. A missing
  // tail counts only on a lossy link, since on any other it is a delay. With `has_queue`, one
  // report at a time is urgent, because a datagram per loss would add to the queue.
  TimePoint get_report_time(bool is_lossy, bool has_queue) const {
    const bool is_settled = settled_end_ == counters_.get_end() && tail_deadline_ == kNever;
    return is_settled ? repetition_time_
                      : std::min(repetition_time_, compute_report_time(is_lossy, has_queue));
  }
  // Whether the peer may not know of a reported loss yet.
  bool has_unconfirmed_loss() const { return first_unresolved_ < lost_end_; }
  // When the oldest gap opened that the peer has not acted on, or kNever.
  TimePoint get_unconfirmed_gap_time() const;

  // Declares the overdue gaps lost, and fills the empty `acknowledgement`. Returns whether it
  // reports a new loss.
  bool build_acknowledgement(TimePoint now, bool is_lossy, Acknowledgement& acknowledgement);
  // Makes another acknowledgement due at `time`, unless one is built earlier.
  void repeat_report(TimePoint time) { repetition_time_ = time; }

  // The arrivals and losses since the caller last cleared them. It omits the losses of an outage,
  // which say nothing about the capacity.
  std::vector<PacketResult>& get_results() { return results_; }

 private:
  using ArrivalTimes = std::array<uint32_t, Acknowledgement::kMaxArrivalCount>;

  TimePoint compute_report_time(bool is_lossy, bool has_queue) const;
  std::span<const SequenceSet::Gap> get_unsettled_gaps() const;
  void settle_gaps(TimePoint now);
  void add_arrival_ages(TimePoint now, uint64_t first_timed,
                        Acknowledgement& acknowledgement) const;

  SequenceSet counters_;
  // Every counter below this one is either received or declared lost.
  uint64_t settled_end_ = 0;
  // Its value one acknowledgement earlier. Each arrival time is sent twice.
  uint64_t previous_settled_end_ = 0;
  uint64_t lost_end_ = 0;
  uint64_t first_unresolved_ = 0;
  // How long a gap may be reordering. It grows when one was, and shrinks with each loss.
  Duration reorder_window_{};
  // A decaying maximum of the time between a datagram and its announced successor.
  Duration successor_interval_{};
  TimePoint newest_time_;
  TimePoint repetition_time_ = kNever;
  TimePoint tail_deadline_ = kNever;
  std::unique_ptr<ArrivalTimes> arrival_times_;
  // `arrival_times_` has those from this counter on, and is freed at this time.
  uint64_t first_timed_counter_ = 0;
  TimePoint recording_end_time_ = kNever;
  bool collects_results_;
  std::vector<PacketResult> results_;
  PacketResult loss_result_;
  // The counter that followed the last outage.
  uint64_t outage_end_ = 0;
};

}  // namespace listcast::link
