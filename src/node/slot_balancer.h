#pragma once

#include <array>
#include <optional>
#include <vector>

#include "relay/core_group.h"

namespace listcast::node {

// Work in arbitrary units, indexed by slot.
using SlotWork = std::array<uint32_t, relay::kSlotCount>;

// A thread's load since its previous report.
struct ThreadLoad {
  // Its CPU time over the elapsed time. Waiting for a CPU is no load that more threads could carry.
  double utilization = 0;
  // It has hardly slept, so it may be falling behind.
  bool is_saturated = false;
  // Its input waits for longer than a round, or it sheds video.
  bool is_behind = false;
  // If its backlog has grown, the result of estimate_demand. Otherwise 0.
  double demand = 0;

  // Whether its demand may be much more than `utilization`.
  bool hides_demand() const { return is_saturated || is_behind; }
};

// Returns the number of busy threads that would keep up with what a thread has read. It has used
// `cpu_time` to read the arrivals of `arrival_span`, and to forward one in `demand_ratio` of them.
double estimate_demand(Duration cpu_time, Duration arrival_span, double demand_ratio);

struct SlotMove {
  size_t source = 0;
  size_t target = 0;
  relay::SlotSet slots;
};

// Decides which thread of a relay owns each slot. Fewer threads use less CPU, because they wake
// less often and send longer batches to neighbors, so slots spread only as far as the load
// requires.
class SlotBalancer {
 public:
  // Longer than a video frame, and shorter than load shedding needs to react.
  static constexpr Duration kReportInterval = 50ms;
  // A thread that stays saturated reports more often, so that a sudden load spreads before its
  // backlog is large.
  static constexpr Duration kSaturatedReportInterval = 15ms;

  // Thread 0 starts with all slots.
  explicit SlotBalancer(size_t max_thread_count)
      : threads_(max_thread_count), thread_limit_(max_thread_count) {}

  // Takes the load of a thread and its work since its previous report. Returns the slots
  // that it should give away. Threads become targets for the first time in the order of index.
  std::vector<SlotMove> report_load(TimePoint now, size_t thread_index, const ThreadLoad& load,
                                    const SlotWork& work);
  void apply_move(TimePoint now, const SlotMove& move);
  // Threads beyond this number give all their slots away.
  void set_thread_limit(size_t thread_limit) { thread_limit_ = thread_limit; }
  // A backlog that the CPU time does not explain spreads slots only while this is true.
  void set_has_idle_cpu(bool has_idle_cpu) { has_idle_cpu_ = has_idle_cpu; }

  const std::array<uint8_t, relay::kSlotCount>& get_owners() const { return owners_; }
  // The threads that own slots.
  size_t count_used_threads() const;
  // The used fraction of `processor_count` processors, from the threads' latest reports. It is 1
  // if a thread falls behind because it gets too little CPU time, as under a quota or on a busy
  // host.
  double get_relay_utilization(double processor_count) const;

 private:
  struct ThreadState {
    ThreadLoad report;
    TimePoint report_time;
    TimePoint move_time;
    // The sums over its slots, as of sum_thread_loads.
    double load = 0;
    size_t slot_count = 0;
  };

  void sum_thread_loads();
  // The least loaded thread with slots, other than `excluded_index`.
  std::optional<size_t> find_least_loaded_thread(size_t excluded_index) const;
  // Those that may take slots.
  std::vector<size_t> list_unused_threads() const;
  // Shares the slots of `source` with as many unused threads as its demand needs.
  std::vector<SlotMove> plan_split(size_t source) const;
  std::optional<SlotMove> plan_move(TimePoint now, size_t source) const;
  // The slots of `source` that may move, heaviest first.
  std::vector<uint8_t> list_movable_slots(size_t source) const;
  // Selects those that carry about `share` of its load.
  relay::SlotSet select_slots(size_t source, double share) const;

  std::vector<ThreadState> threads_;
  size_t thread_limit_;
  bool has_idle_cpu_ = false;
  std::array<uint8_t, relay::kSlotCount> owners_{};
  // Smoothed, as fractions of a thread.
  std::array<double, relay::kSlotCount> slot_loads_{};
};

}  // namespace listcast::node
