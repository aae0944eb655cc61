// The drops that the emulator and the kernel counted, and the loss on a real network, by hop.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "lab/check/run_model.h"

namespace listcast::lab::check {

// Loss has to be attributed when it exceeds this ratio for this long. The period is 10 s less a
// tolerance, because a fault and its heal are applied a little after their nominal times.
inline constexpr double kSustainedLossRatio = 0.01;
inline constexpr int64_t kSustainedLossNs = 10 * kSecond - 100 * kMillisecond;
// A verdict is justified by a drop at most this long before it.
inline constexpr int64_t kBlameMemoryNs = 20 * kSecond;
// Half of one audio flow. A link with less carries only keepalives.
inline constexpr uint64_t kMinMediaPacketsPerSecond = 25;

class DropIndex {
 public:
  explicit DropIndex(const RunModel& model);

  // Adds what RelayLosses has found. Only has_certain_drop uses it.
  void set_relay_loss_times(std::map<std::string, IntervalSet> times) {
    relay_loss_times_ = std::move(times);
  }

  // A relay also drops while it is dead or paused, and when it loses packets inside its process.
  bool has_certain_drop(const history::Hop& hop, const Interval& interval) const;
  // A relay counts as dropping while it is dead, paused, stalled or capped.
  bool has_drop(const history::Hop& hop, const Interval& interval) const;
  // In the samples that end in `interval`.
  uint64_t count_drops(const history::Hop& hop, const Interval& interval) const;
  // On any link from or to `relay`.
  bool has_relay_link_drop(const std::string& relay, const Interval& interval) const;
  // Whether `link` dropped something while it carried media.
  bool has_media_drop(const history::Hop& link, const Interval& interval) const;
  // The start of the first sample in `interval` that has a drop. kNever if there is none.
  int64_t find_first_drop(const history::Hop& hop, const Interval& interval) const;
  // Whether a recent sample lost over half, so that "unreachable" names the hop correctly.
  bool is_mostly_dropping(const history::Hop& hop, int64_t time_ns) const;
  // The highest loss ratio of any kSustainedLossNs in `interval` with at least `min_packet_count`.
  double get_sustained_loss(const history::Hop& hop, Interval interval,
                            uint64_t min_packet_count) const;

 private:
  struct HopDrops {
    std::vector<const history::HopSample*> samples;
    IntervalSet drop_time;
    IntervalSet media_drop_time;
    IntervalSet heavy_drop_time;
    // When a relay's own counters rose while it was capped or starved. Only has_certain_drop uses
    // it.
    IntervalSet discard_time;
  };

  void add_starvation_discards();
  const HopDrops& get_drops(const history::Hop& hop) const;

  const RunModel& model_;
  std::map<history::Hop, HopDrops> drops_;
  std::map<std::string, IntervalSet> relay_link_drop_times_;
  std::map<std::string, IntervalSet> relay_loss_times_;
};

}  // namespace listcast::lab::check
