#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace listcast::node {

// Decides how many threads run a relay's workers. Fewer threads use less CPU, because they wake
// less often and keep their caches warm, so the count rises only when all threads near saturation.
class ThreadScaler {
 public:
  explicit ThreadScaler(size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  size_t get_thread_count() const { return loads_.size(); }
  // Whether the thread has spent little of the last few hundred milliseconds asleep.
  bool is_busy(size_t thread_index) const {
    return thread_index < loads_.size() && loads_[thread_index].average > kMergedFraction;
  }

  // Takes the fraction of the last kReportInterval in which thread `thread_index` did not sleep.
  void report_load(TimePoint now, size_t thread_index, double busy_fraction) {
    if (thread_index >= loads_.size()) return;
    loads_[thread_index].latest = busy_fraction;
    loads_[thread_index].average += kAverageGain * (busy_fraction - loads_[thread_index].average);
    Load total;
    for (const Load& load : loads_) {
      total.latest += load.latest;
      total.average += load.average;
    }
    const auto thread_count = static_cast<double>(loads_.size());
    if (total.latest > kSaturatedFraction * thread_count && loads_.size() < max_thread_count_) {
      // The next thread can follow once this one has reported.
      loads_.emplace_back();
      change_time_ = now;
    } else if (total.average < kMergedFraction * (thread_count - 1) &&
               now >= change_time_ + kMinDwellTime) {
      loads_.pop_back();
      change_time_ = now;
    }
  }

  // Longer than a video frame, and shorter than the load shedder needs to react.
  static constexpr Duration kReportInterval = 40ms;

 private:
  // A thread's busy fraction.
  struct Load {
    double latest = 0;
    double average = 0;
  };

  static constexpr double kSaturatedFraction = 0.92;
  static constexpr double kMergedFraction = 0.75;
  static constexpr double kAverageGain = 0.1;
  // Lets the averages settle.
  static constexpr Duration kMinDwellTime = 1s;

  size_t max_thread_count_;
  // One per thread in use.
  std::vector<Load> loads_{1};
  TimePoint change_time_;
};

}  // namespace listcast::node
